"""One recorded client session, across its connections."""

import select
import socket
import time
import uuid
from dataclasses import dataclass

from .protocol import (Report, Request, consume_packets, decode_report, encode_login,
                       encode_packet, encode_request)
from .record import Recorder

HEARTBEAT_SECONDS = 1


@dataclass
class Login:
    username: str
    password: str
    account_ids: list[int]


@dataclass(frozen=True)
class Numbering:
    """Orders the logins of one client. A plain login has run 0."""

    run: int = 0
    number: int = 0
    is_reconnect: bool = False


class Session:
    """Sending or receiving raises OSError once the connection has ended."""

    def __init__(self, recorder: Recorder, login: Login, address: str,
                 numbering: Numbering = Numbering()) -> None:
        self._recorder = recorder
        self._login = login
        self._address = address
        self._numbering = numbering
        self._id = uuid.uuid4().hex[:12]
        self._socket = socket.socket()
        self._buffer = bytearray()
        self._heartbeat_time = time.monotonic()
        self.name = ""
        self.next_sequence = 1
        recorder.add_event("session", session=self._id, address=address,
                           account_ids=login.account_ids, numbering=vars(numbering))

    def connect(self, sequence: int = 1) -> None:
        """Log in, or resume at `sequence` if the session already has a name."""
        self._socket.close()
        self._recorder.add_event("connect", session=self._id)
        host, port = self._address.split(":")
        self._socket = socket.create_connection((host, int(port)), timeout=5)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._buffer.clear()
        name, numbering = self.name, self._numbering
        if numbering.run != 0 and not name:
            name = f"{'R' if numbering.is_reconnect else 'T'}{numbering.run:09}"  # Base 36.
            sequence = numbering.number
        self._socket.sendall(
            encode_login(self._login.username, self._login.password, name, sequence))

    def close(self) -> None:
        self._socket.close()
        self._recorder.add_event("close", session=self._id)

    def record_flush(self) -> None:
        """Record that the requests so far have been sent. Call it at most once."""
        self._recorder.add_event("flush", session=self._id)

    def wait_for_close(self, timeout_seconds: float) -> bool:
        """Return whether the gateway closed the connection within `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        try:
            while time.monotonic() < deadline:
                self.receive_reports(0.05)
        except ConnectionError:
            return True
        return False

    def send_requests(self, requests: list[Request]) -> None:
        for request in requests:
            self._recorder.add_event("request", session=self._id, request=vars(request))
        self._socket.sendall(b"".join(map(encode_request, requests)))

    def receive_reports(self, timeout_seconds: float) -> list[Report]:
        if time.monotonic() > self._heartbeat_time + HEARTBEAT_SECONDS:
            self._heartbeat_time = time.monotonic()
            self._socket.sendall(encode_packet(b"R"))
        if not select.select([self._socket], [], [], timeout_seconds)[0]:
            return []
        data = self._socket.recv(1 << 16)
        if not data:
            raise ConnectionResetError(f"{self._address} closed the connection")
        self._buffer += data
        reports = []
        for packet in consume_packets(self._buffer):
            packet_type, payload = packet[:1], packet[1:]
            if packet_type == b"S":
                self._recorder.add_event("report", session=self._id, sequence=self.next_sequence,
                                         message=payload.hex())
                self.next_sequence += 1
                reports.append(decode_report(payload))
            elif packet_type != b"H":
                self._recorder.add_event("packet", session=self._id, text=packet.decode())
            if packet_type == b"A":
                self.name, self.next_sequence = payload[:10].decode(), int(payload[10:])
        return reports
