"""SoupBinTCP 3.00 framing and login packets, for both directions."""

import itertools
import string
from collections.abc import Iterator
from typing import NamedTuple

from .errors import DecodeError

LOGIN_REQUEST = b"L"
UNSEQUENCED_DATA = b"U"
CLIENT_HEARTBEAT = b"R"
LOGOUT_REQUEST = b"O"
LOGIN_ACCEPTED = b"A"
LOGIN_REJECTED = b"J"
SEQUENCED_DATA = b"S"
SERVER_HEARTBEAT = b"H"
END_OF_SESSION = b"Z"
DEBUG = b"+"

# Payloads of LOGIN_REJECTED.
NOT_AUTHORIZED = b"A"
SESSION_UNAVAILABLE = b"S"

# Payloads of DEBUG.
REPORT_MOVES = b"report_moves"  # Requests a Rejected for each moved account.
REPORT_STATUS = b"report_status"  # Requests TradingStatus reports.
EXCLUDE_ACCOUNTS = b"exclude_accounts="  # Starts a list of the indexes that a login must not take.
LOGIN_SEQUENCE = b"login_sequence="  # Starts a reconnect's copy of `decode_login_sequence`.
_IDS_PER_PACKET = 64  # A payload has at most 1,024 bytes.
GRANT_PREFIX = b"grant="
HEARTBEAT_INTERVAL_PREFIX = b"heartbeat_interval_ms="
LOGIN_DISABLED = b"login_disabled"  # Precedes End of Session.

_RUN_DIGITS = string.digits + string.ascii_uppercase
RUN_LIMIT = 36**9  # A session name holds a run in nine of those digits.


class Packet(NamedTuple):
    packet_type: bytes
    payload: bytes


class SessionPosition(NamedTuple):
    """A session and the number of its next sequenced packet. A blank name starts a session."""

    session_name: str = ""
    sequence_number: int = 1


class LoginRequest(NamedTuple):
    username: str
    password: str
    position: SessionPosition


class Grant(NamedTuple):
    """An account that a numbered login has taken. Its debug packet precedes Login Accepted."""

    account_index: int
    epoch: int
    prior_epoch: int  # Before the first of this client's consecutive logins.
    account_id: int | None = None


def make_numbered_position(run: int, number: int, is_reconnect: bool) -> SessionPosition:
    """Request a new session. `run` identifies the client, and `number` rises with each request.

    A reconnect takes no account whose last login had another `run`.
    """
    if not 0 < run < RUN_LIMIT:
        raise ValueError(f"run {run} is not from 1 to {RUN_LIMIT - 1}")
    digits = "".join(_RUN_DIGITS[run // 36**exponent % 36] for exponent in reversed(range(9)))
    return SessionPosition(("R" if is_reconnect else "T") + digits, number)


def encode_grant(grant: Grant) -> bytes:
    values = [value for value in grant if value is not None]
    return encode_packet(DEBUG, GRANT_PREFIX + b",".join(b"%d" % value for value in values))


def decode_heartbeat_interval(payload: bytes) -> float | None:
    """Return the seconds that a debug packet announces, or None for any other packet."""
    value = payload.removeprefix(HEARTBEAT_INTERVAL_PREFIX)
    is_valid = value != payload and value.isdigit() and len(value) <= 5
    return int(value) / 1000 if is_valid else None


def decode_grant(payload: bytes) -> Grant:
    """`payload` starts with GRANT_PREFIX. Any further fields are ignored."""
    values = payload.removeprefix(GRANT_PREFIX).split(b",")[:4]
    values = list(itertools.takewhile(lambda value: value.isdigit() and len(value) <= 20, values))
    if len(values) < 3:
        raise DecodeError(f"grant packet {payload!r} is malformed")
    return Grant(*map(int, values))


def decode_login_sequence(payload: bytes) -> bytes:
    """Return the digits of a grant packet's LOGIN_SEQUENCE, or b"" if it has none."""
    digits = b"".join(payload.split(b",")[5:6])
    return digits if digits.isdigit() and len(digits) <= 20 else b""


def encode_login_sequence(sequence: bytes, account_ids: set[int | None]) -> bytes:
    """Return the debug packets that repeat `sequence` and the accounts of an accepted login."""
    items = [b",%d" % account_id for account_id in account_ids if account_id is not None]
    return b"".join(
        encode_packet(DEBUG, LOGIN_SEQUENCE + sequence + b"".join(items[start:][:_IDS_PER_PACKET]))
        for start in range(0, len(items), _IDS_PER_PACKET))


def encode_text(name: str, text: str, size: int) -> bytes:
    """Pad `text` with spaces. The error omits the value, which may be a password."""
    if len(text) > size:
        raise ValueError(f"{name} has {len(text)} characters; the limit is {size}")
    return text.encode("latin-1").ljust(size)


def decode_text(data: bytes) -> str:
    return data.decode("latin-1").rstrip(" ")


def encode_packet(packet_type: bytes, payload: bytes = b"") -> bytes:
    return (1 + len(payload)).to_bytes(2, "big") + packet_type + payload


def encode_login_request(
    username: str, password: str, position: SessionPosition = SessionPosition()
) -> bytes:
    credentials = encode_text("username", username, 6) + encode_text("password", password, 10)
    return encode_packet(LOGIN_REQUEST, credentials + _encode_position(position))


def encode_login_accepted(position: SessionPosition) -> bytes:
    return encode_packet(LOGIN_ACCEPTED, _encode_position(position))


def decode_login_request(payload: bytes) -> LoginRequest:
    position = decode_login_accepted(payload[16:])
    return LoginRequest(decode_text(payload[:6]), decode_text(payload[6:16]), position)


def decode_login_accepted(payload: bytes) -> SessionPosition:
    digits = payload[10:].strip(b" ") or b"0"
    if len(payload) != 30 or not digits.isdigit():
        raise DecodeError(f"invalid session name and sequence number {payload!r}")
    return SessionPosition(decode_text(payload[:10]).lstrip(" "), int(digits))


def _encode_position(position: SessionPosition) -> bytes:
    return encode_text("position", f"{position.session_name:>10}{position.sequence_number:>20}", 30)


class PacketReader:
    """Splits one TCP byte stream into packets."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def read_packets(self, data: bytes) -> Iterator[Packet]:
        """Append `data` and iterate over complete packets. Unconsumed packets stay buffered."""
        self._buffer += data
        return iter(self._pop_packet, None)

    def _pop_packet(self) -> Packet | None:
        packet_size = 2 + int.from_bytes(self._buffer[:2], "big")
        if len(self._buffer) < packet_size:
            return None
        if packet_size == 2:
            raise DecodeError("SoupBinTCP packet length is 0")
        packet = Packet(bytes(self._buffer[2:3]), bytes(self._buffer[3:packet_size]))
        del self._buffer[:packet_size]
        return packet
