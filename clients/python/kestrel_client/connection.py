"""One non-blocking TCP connection with an output queue."""

import selectors
import socket
import time

Address = tuple[str, int]

_READ_SIZE = 64 << 10
_MAX_READ_COUNT = 64  # With one poll a second, a single read allows only 1,700 reports a second.
_MAX_BATCH_SECONDS = 2.0  # An application that was away for longer gets a single read.


def resolve_address(text: str) -> Address:
    """Resolve "host:port" to its first IPv4 address."""
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 2**16:
        raise ValueError(f"gateway address {text!r} is not host:port with a port from 1 to 65535")
    return socket.gethostbyname(host), int(port)


class Connection:
    """Reports every failure from `read_input`, after the input that preceded it."""

    def __init__(self, address: Address) -> None:
        self.output = bytearray()
        self.has_written = False
        self._read_count = 0  # The reads of the previous batch that returned data.
        self._read_time = 0.0
        self._error: OSError | None = None
        self._socket = socket.socket()
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._selector = selectors.DefaultSelector()
        self._selector.register(self._socket, selectors.EVENT_READ)
        try:
            self._socket.connect(address)
        except OSError as error:
            self._record_error(error)

    def fileno(self) -> int:
        return self._socket.fileno()

    def flush(self) -> None:
        if not self.output:
            return
        try:
            del self.output[:self._socket.send(self.output)]
            self.has_written = True
        except OSError as error:
            self._record_error(error)

    def wait_for_io(self, timeout: float) -> None:
        """Wait at most `timeout` seconds until `read_input` or `flush` can make progress."""
        if self._error is None:
            write_event = selectors.EVENT_WRITE if self.output else 0
            self._selector.modify(self._socket, selectors.EVENT_READ | write_event)
            self._selector.select(timeout)

    def read_input(self) -> bytes:
        """Return the available input, or raise OSError."""
        # A batch grows gradually, because no heartbeat is sent while the application handles it.
        is_prompt = time.monotonic() - self._read_time < _MAX_BATCH_SECONDS
        max_read_count = min(2 * self._read_count, _MAX_READ_COUNT) if is_prompt else 0
        chunks = []
        try:
            for _ in range(max(max_read_count, 1)):
                if not (data := self._socket.recv(_READ_SIZE)):
                    raise ConnectionError("the gateway closed the connection")
                chunks.append(data)
                if len(data) < _READ_SIZE:
                    break
        except OSError as error:
            self._record_error(error)
        self._read_count, self._read_time = len(chunks), time.monotonic()
        if self._error is not None and not chunks:
            raise self._error
        return b"".join(chunks)

    def close(self) -> None:
        self._selector.close()
        self._socket.close()

    def _record_error(self, error: OSError) -> None:
        if self._error is None and not isinstance(error, BlockingIOError):
            self._error = error
