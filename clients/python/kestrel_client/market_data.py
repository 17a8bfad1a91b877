"""The application's interface to the market data feeds."""

import contextlib
import ipaddress
import select
import socket
import struct
import time
from collections.abc import Mapping, Sequence
from typing import Any

from .connection import Connection, resolve_address
from .errors import NotReadyError
from .feed_receiver import FeedEvent, FeedReceiver
from .market_book import BookInstrument, MarketBook
from .signals import defer_signals

_RECEIVE_BUFFER_BYTES = 16 << 20  # The kernel reduces it to net.core.rmem_max.
_MAX_READ_COUNT = 4096  # Of one socket in one poll.
_MAX_SNAPSHOT_READ_COUNT = 16
_MAX_PACKET_SIZE = 1 << 16
_IP_MULTICAST_ALL = 49
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")


def _open_udp_socket() -> socket.socket:
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.setblocking(False)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
    udp_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
    return udp_socket


def _find_local_address(host: str, port: int) -> bytes:
    """Return the source address of the route to `host`, which may be local. Sends nothing."""
    address = socket.inet_aton(host)
    if not any(address):  # The kernel selects the interface.
        return address
    with socket.socket(type=socket.SOCK_DGRAM) as route_socket:
        route_socket.connect((host, port))
        return socket.inet_aton(route_socket.getsockname()[0])


def _bind_destination(live_socket: socket.socket, destination: str, interface: str) -> None:
    host, port = resolve_address(destination)
    is_multicast = ipaddress.ip_address(host).is_multicast
    live_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_multicast)
    live_socket.setsockopt(socket.IPPROTO_IP, _IP_MULTICAST_ALL, 0)
    live_socket.bind((host, port))
    if is_multicast:
        live_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                               socket.inet_aton(host) + _find_local_address(interface, port))


class _Feed:
    """One engine's sockets."""

    def __init__(self, row: Mapping[str, Any], events: list[FeedEvent], uses_snapshots: bool,
                 resources: contextlib.ExitStack) -> None:
        self._request_addresses = [resolve_address(text) for text in row["request_addresses"]]
        self._snapshot_addresses = [resolve_address(text) for text in row["snapshot_addresses"]]
        if not self._request_addresses or not self._snapshot_addresses:
            raise ValueError(f"feed {row!r} needs request_addresses and snapshot_addresses")
        self._live_socket = resources.enter_context(_open_udp_socket())
        self._request_socket = resources.enter_context(_open_udp_socket())
        self._snapshot: Connection | None = None
        resources.callback(self.close_snapshot)
        if destinations := row.get("destinations"):
            _bind_destination(self._live_socket, destinations[0], row["interface_address"])
        self.receiver = FeedReceiver(self, events, uses_snapshots)

    def send_request(self, server_index: int, request: bytes) -> None:
        address = self._request_addresses[server_index % len(self._request_addresses)]
        with contextlib.suppress(OSError):  # As if it were lost.
            self._request_socket.sendto(request, address)

    def open_snapshot(self, server_index: int, login: bytes) -> None:
        self._snapshot = Connection(
            self._snapshot_addresses[server_index % len(self._snapshot_addresses)])
        self._snapshot.output += login

    def close_snapshot(self) -> None:
        if self._snapshot:
            self._snapshot.close()
            self._snapshot = None

    def register_sockets(self, poller: select.poll) -> None:
        poller.register(self._live_socket, select.POLLIN)
        poller.register(self._request_socket, select.POLLIN)
        if self._snapshot:
            poller.register(self._snapshot,
                            select.POLLIN | (select.POLLOUT if self._snapshot.output else 0))

    def read_input(self) -> None:
        now = time.monotonic()
        wall_time = time.time()
        for udp_socket in (self._live_socket, self._request_socket):
            with contextlib.suppress(BlockingIOError):
                for _ in range(_MAX_READ_COUNT):
                    packet, controls = udp_socket.recvmsg(_MAX_PACKET_SIZE, 64)[:2]
                    seconds, nanoseconds = _TIMESPEC.unpack(controls[0][2])
                    self.receiver.on_packet(packet, udp_socket is self._request_socket, now,
                                            max(0, wall_time - seconds - nanoseconds / 1e9))
        if self._snapshot:
            self._snapshot.flush()
            try:
                for _ in range(_MAX_SNAPSHOT_READ_COUNT):
                    if not self._snapshot or not (data := self._snapshot.read_input()):
                        break
                    self.receiver.on_snapshot_data(data, time.monotonic())
            except OSError:
                self.receiver.on_snapshot_closed(now)
        self.receiver.poll(now)


class MarketDataClient:
    """Keeps the books of `feeds`, which are rows of `kestrel market feeds --json`.

    It listens at a row's first destination, and polls the replicas if there is none. With
    `uses_snapshots` false, it delivers every message from the day's first. It has no thread and is
    not thread-safe: call `poll_events` often. As a context manager it waits until every feed is
    current, and closes its sockets on exit. Timeouts are in seconds.
    """

    def __init__(self, feeds: Sequence[Mapping[str, Any]], *, uses_snapshots: bool = True) -> None:
        self._events: list[FeedEvent] = []
        with contextlib.ExitStack() as resources:
            self._feeds = [_Feed(row, self._events, uses_snapshots, resources) for row in feeds]
            self._resources = resources.pop_all()

    def __enter__(self) -> "MarketDataClient":
        try:
            self.wait_until_current()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._resources.close()

    def poll_events(self, timeout: float = 0) -> list[FeedEvent]:
        """Wait at most `timeout` for events, and return those that the books have applied."""
        deadline = time.monotonic() + timeout
        self._poll_feeds(-1 if self._events else deadline)
        while not self._events and time.monotonic() < deadline:
            self._poll_feeds(deadline)
        events = self._events.copy()
        self._events.clear()
        return events

    def wait_until_current(self, timeout: float = 30) -> None:
        """Raise TimeoutError if it takes longer. The next `poll_events` returns the events."""
        deadline = time.monotonic() + timeout
        self._poll_feeds(-1)
        while not self.is_current():
            if time.monotonic() >= deadline:
                raise TimeoutError(f"a feed is not current after {timeout} s")
            self._poll_feeds(deadline)

    def is_current(self) -> bool:
        """Return whether no feed is silent, or known to lack a message."""
        return all(feed.receiver.is_current(time.monotonic()) for feed in self._feeds)

    def get_instrument(self, symbol: str) -> BookInstrument:
        """Raise NotReadyError unless its feed is current, and KeyError if no feed lists it."""
        receivers = [feed.receiver for feed in self._feeds
                     if symbol in feed.receiver.book.instruments]
        # A moved instrument's previous engine lists it until that engine starts the next day.
        if receivers:
            receiver = max(receivers, key=lambda receiver: receiver.session)
            if receiver.is_current(time.monotonic()):
                return receiver.book.instruments[symbol]
        if receivers or not self.is_current():
            raise NotReadyError(f"the feed of {symbol!r} is not current")
        raise KeyError(symbol)

    def get_books(self) -> list[MarketBook]:
        """Return the book of each feed, current or not. A FeedReset replaces one."""
        return [feed.receiver.book for feed in self._feeds]

    def _poll_feeds(self, deadline: float) -> None:
        poller = select.poll()
        for feed in self._feeds:
            feed.register_sockets(poller)
            deadline = min(deadline, feed.receiver.deadline)
        poller.poll(1000 * min(max(0, deadline - time.monotonic()), 60))
        with defer_signals():
            for feed in self._feeds:
                feed.read_input()
