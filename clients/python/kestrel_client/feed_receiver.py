"""Keeps one engine's book from its MoldUDP64 packets and GLIMPSE snapshots. It performs no I/O."""

import math
import struct
from typing import NamedTuple, Protocol

from . import itch, soup
from .errors import DecodeError
from .market_book import MarketBook

MOLD_HEADER = struct.Struct(">10sQH")  # Session, message number, count. Also a whole request.
_END_OF_SESSION = 0xFFFF

SILENCE_TIMEOUT = 3.0
_REQUEST_TIMEOUT = 0.03
_PROBE_DELAY = 1.5  # Exceeds the interval of the feed's heartbeats.
_POLL_INTERVAL = 0.1  # Between probes while no live packet arrives.
_MAX_END_AGE = 0.5  # Of the known end, when a reply reaches it without live packets.
_END_REQUEST_NUMBER = 2**63 - 1  # No feed reaches it, so the reply is a heartbeat.
_GAP_TIMEOUT = 1.0
_DAY_END_TIMEOUT = 3.0  # For a day's last messages, once the next has started.
_SNAPSHOT_TIMEOUT = 3.0  # Without input.
_SNAPSHOT_RETRY_INTERVAL = 0.05
_REPLY_CAPACITY = 26  # So many messages always fit one reply.
_MAX_REQUESTED_COUNT = 32 * _REPLY_CAPACITY
_MAX_GAP_SIZE = 200_000
_MAX_BUFFERED_PACKET_COUNT = 16_384


class FeedMessage(NamedTuple):
    """Messages arrive in order and once, after the book has applied them."""

    session: str
    number: int
    symbol: str  # Empty if no instrument applies.
    message: itch.Message


class FeedReset(NamedTuple):
    """A snapshot or a new session has replaced a book. The messages in between are skipped."""

    session: str
    next_number: int


FeedEvent = FeedMessage | FeedReset


class FeedTransport(Protocol):
    """`server_index` counts up without bound, so take it modulo the number of replicas."""

    def send_request(self, server_index: int, request: bytes) -> None: ...

    def open_snapshot(self, server_index: int, login: bytes) -> None: ...

    def close_snapshot(self) -> None: ...


def split_blocks(data: bytes) -> list[bytes] | None:
    """Return the messages of a packet's blocks, or None if one is incomplete or empty."""
    messages, offset = [], 0
    while offset < len(data):
        end = offset + 2 + int.from_bytes(data[offset:offset + 2], "big")
        if not offset + 2 < end <= len(data):
            return None
        messages.append(data[offset + 2:end])
        offset = end
    return messages


def _is_next_day(session: str, later_session: str) -> bool:
    """A name has the generation, the day and the engine, in 3, 5 and 2 digits."""
    return later_session.isdigit() and f"{int(later_session) - 100:010}" == session


class _Download:
    def __init__(self) -> None:
        self.session = ""
        self.book = MarketBook()
        self._reader = soup.PacketReader()

    def add_data(self, data: bytes) -> int | None:
        """Return the first message number to apply once it is complete. Raise DecodeError."""
        for packet_type, payload in self._reader.read_packets(data):
            if packet_type == soup.LOGIN_ACCEPTED:
                self.session = soup.decode_login_accepted(payload).session_name
            elif packet_type in (soup.SERVER_HEARTBEAT, soup.DEBUG):
                continue
            elif packet_type != soup.SEQUENCED_DATA:
                raise DecodeError(f"the snapshot has packet type {packet_type!r}")
            elif payload[:1] == b"G" and payload[1:].strip().isdigit():
                return int(payload[1:])
            elif message := itch.decode_message(payload):
                self.book.apply_message(message)
        return None


class FeedReceiver:
    """Orders the packets and requests what is missing.

    It takes a snapshot at the start, and when requests do not catch up. Without `uses_snapshots`
    it delivers every message from the day's first instead. Times are those of time.monotonic.
    """

    def __init__(self, transport: FeedTransport, events: list[FeedEvent],
                 uses_snapshots: bool) -> None:
        self.book = MarketBook()
        self.session = ""
        self.next_number = 1
        self.deadline = -math.inf  # Call `poll` then, and after each batch of input.
        self._transport = transport
        self._events = events
        self._uses_snapshots = self._needs_snapshot = uses_snapshots
        self._end_number = 1  # Follows the newest known message.
        self._buffered_packets: dict[int, list[bytes]] = {}  # By the first number.
        self._download: _Download | None = None
        self._server_index = 0
        self._requested_end = 0  # 0 unless a request is outstanding.
        self._should_probe = True  # The feed's end is unknown.
        self._retry_time = self._progress_time = self._hear_time = self._live_time = -math.inf
        self._arrival_time = -math.inf  # When the last packet that told the feed's end arrived.
        # When a later session became known. The end of this one is delivered first.
        self._later_session_time = math.inf
        self._probe_number = 1  # `next_number` at the last probe.
        self._has_caught_up = False  # Since the last snapshot.

    def is_current(self, now: float) -> bool:
        """Return whether no message or instrument is missing, and the feed is not silent."""
        has_directory = self.next_number > 1 and self.book.system_code != "O"
        return (not self._needs_snapshot and self.next_number >= self._end_number
                and has_directory and self._is_end_known()
                and now < self._arrival_time + SILENCE_TIMEOUT)

    def on_packet(self, packet: bytes, is_reply: bool, now: float, age: float = 0) -> None:
        """`age` is how long the packet has waited in its socket."""
        if len(packet) < MOLD_HEADER.size:
            return
        name, first_number, count = MOLD_HEADER.unpack_from(packet)
        session, count = soup.decode_text(name), 0 if count == _END_OF_SESSION else count
        messages = split_blocks(packet[MOLD_HEADER.size:])
        if session < self.session or messages is None or len(messages) != count:
            return
        if session != self.session:
            if ((is_reply or not self._uses_snapshots) and self.book.system_code != "C"
                    and _is_next_day(self.session, session)):
                self._later_session_time = min(self._later_session_time, now)
                return
            self._start_session(session, now)
        end_number = first_number + count
        if end_number < self.next_number:
            return
        self._hear_time = now
        if not is_reply or count == 0:
            self._arrival_time = max(self._arrival_time, now - age)
        if not is_reply:
            self._live_time = now
        if self.next_number >= self._end_number:
            self._progress_time, self._requested_end = now, 0
        if end_number >= self._end_number:
            # A reply's messages do not show whether more follow.
            self._should_probe = (not self._is_live(now)
                                  and now - age >= self._arrival_time + _MAX_END_AGE)
            self._end_number = end_number
        if first_number <= self.next_number and not self._needs_snapshot:
            self._apply_messages(first_number, messages, now)
            self._apply_buffered_packets(first_number, now)
        elif messages and len(self._buffered_packets) < _MAX_BUFFERED_PACKET_COUNT:
            self._buffered_packets[first_number] = messages

    def on_snapshot_data(self, data: bytes, now: float) -> None:
        if (download := self._download) is None:
            return
        self._retry_time = now + _SNAPSHOT_TIMEOUT
        try:
            first_number = download.add_data(data)
        except DecodeError:
            return self.on_snapshot_closed(now)
        if first_number is None:
            return
        if download.session != self.session:
            self._start_session(download.session, now)
        self._download = None
        self._transport.close_snapshot()
        self.book = download.book
        self.next_number = self._probe_number = first_number
        self._needs_snapshot, self._should_probe, self._has_caught_up = False, True, False
        self._progress_time, self._requested_end = now, 0
        self._events.append(FeedReset(self.session, first_number))
        for number in sorted(self._buffered_packets):
            if number <= self.next_number and not self._needs_snapshot:
                self._apply_messages(number, self._buffered_packets.pop(number), now)

    def on_snapshot_closed(self, now: float) -> None:
        if self._download is not None:
            self._download = None
            self._transport.close_snapshot()
            self._server_index += 1
            self._retry_time = now + _SNAPSHOT_RETRY_INTERVAL

    def poll(self, now: float) -> None:
        # The gap that opens during a download would open again during the next.
        self._has_caught_up = self._has_caught_up or self.is_current(now)
        timeout = _GAP_TIMEOUT if self.next_number < self._end_number else SILENCE_TIMEOUT
        if self._uses_snapshots and not self._needs_snapshot and (
                now >= self._progress_time + timeout
                or now >= self._later_session_time + _DAY_END_TIMEOUT
                or self._has_caught_up and self._end_number > self.next_number + _MAX_GAP_SIZE):
            self._require_snapshot()
        if not self._needs_snapshot:
            return self._request_messages(now)
        if now >= self._retry_time and self._download:
            self.on_snapshot_closed(now)
        elif now >= self._retry_time:
            self._download = _Download()
            self._retry_time = now + _SNAPSHOT_TIMEOUT
            self._transport.open_snapshot(self._server_index, soup.encode_login_request("", ""))
        self.deadline = self._retry_time

    def _is_end_known(self) -> bool:
        return not self._should_probe and self._later_session_time == math.inf

    def _is_polling(self, now: float) -> bool:
        return self._hear_time > self._live_time and not self._is_live(now)

    def _is_live(self, now: float) -> bool:
        return now < self._live_time + _PROBE_DELAY

    def _start_session(self, session: str, now: float) -> None:
        self.session, self._later_session_time = session, math.inf
        self._arrival_time = -math.inf
        self.next_number = self._end_number = self._probe_number = 1
        self._progress_time, self._requested_end = now, 0
        self._buffered_packets.clear()
        if not self._needs_snapshot:
            self.book = MarketBook()
            self._events.append(FeedReset(session, 1))

    def _require_snapshot(self) -> None:
        """Forget the packets so far, so that no single bad one outlasts the snapshot."""
        self._needs_snapshot, self._retry_time = True, -math.inf
        self._arrival_time, self._later_session_time = -math.inf, math.inf
        self.next_number = self._end_number = 1
        self._buffered_packets.clear()

    def _apply_messages(self, first_number: int, messages: list[bytes], now: float) -> None:
        for data in messages[self.next_number - first_number:]:
            try:
                if message := itch.decode_message(data):
                    self.book.apply_message(message)
                    symbol = self.book.get_symbol(message.locate) if message.locate else ""
                    self._events.append(
                        FeedMessage(self.session, self.next_number, symbol, message))
            except (DecodeError, KeyError):
                if not self._uses_snapshots:
                    raise
                return self._require_snapshot()
            self.next_number += 1
            self._progress_time, self._retry_time = now, now + _REQUEST_TIMEOUT

    def _apply_buffered_packets(self, number: int, now: float) -> None:
        """Apply those that start from `number` up to the next message."""
        while self._buffered_packets and number <= self.next_number:
            if messages := self._buffered_packets.pop(number, None):
                self._apply_messages(number, messages, now)
            number += 1

    def _request_messages(self, now: float) -> None:
        has_gap = self.next_number < self._end_number
        if self._requested_end > self.next_number and now >= self._retry_time:
            self._server_index += 1
            self._requested_end = 0
        if self._requested_end <= self.next_number:
            self.deadline = (self._live_time + _PROBE_DELAY if self._is_live(now)
                             else self._arrival_time + _POLL_INTERVAL)
            if not has_gap and self._is_end_known() and now < self.deadline:
                return
            self._requested_end = self.next_number
            self._retry_time = now + (_REQUEST_TIMEOUT if has_gap else _POLL_INTERVAL)
            if not has_gap or self._is_polling(now) and now >= self._arrival_time + _MAX_END_AGE:
                self._send_probe(now)
        # Several requests are outstanding, each for what one reply certainly holds.
        gap_end = min(self._buffered_packets, default=self._end_number)
        while self._requested_end < min(gap_end, self.next_number + _MAX_REQUESTED_COUNT):
            count = min(gap_end - self._requested_end, _REPLY_CAPACITY)
            self._send_request(self._requested_end, count)
            self._requested_end += count
        self.deadline = self._retry_time

    def _send_probe(self, now: float) -> None:
        """Without live packets, request the gap and twice what followed the previous probe.

        The replies then reach the end at any poll interval.
        """
        count, gap_size = 1, max(self._end_number - self.next_number, 0)
        if self._is_polling(now):
            self._send_request(_END_REQUEST_NUMBER, 1)  # A busy feed has no empty reply.
            count = gap_size + 2 * (self.next_number - self._probe_number)
            count = min(max(count, 1), _MAX_REQUESTED_COUNT)
        self._probe_number = self.next_number
        self._requested_end = self.next_number + min(max(gap_size, 1), count)
        for offset in range(0, count, _REPLY_CAPACITY):
            self._send_request(self.next_number + offset, _REPLY_CAPACITY)

    def _send_request(self, first_number: int, count: int) -> None:
        self._transport.send_request(self._server_index, MOLD_HEADER.pack(
            soup.encode_text("session", self.session, 10), first_number, count))
