"""The subset of SoupBinTCP 3.00 and OUCH 5.0 that the audit uses. See docs/protocol.md."""

import struct
from dataclasses import dataclass, field
from enum import IntEnum

DAY = "0"
IMMEDIATE_OR_CANCEL = "3"
MARKET_PRICE = 2_000_000_000
INVALID_ORDER_ID = 0x10B
UNAVAILABLE = 0x100

Cursor = dict[int, int]  # Execution count by engine id.


class Tag(IntEnum):
    MINIMUM_QUANTITY = 3
    POST_ONLY = 12
    ACCOUNT_INDEX = 28
    RESTATED = 100
    EXECUTION_CURSOR = 102
    HISTORY_UNAVAILABLE = 103
    BALANCE_QUERY = 104
    BALANCE = 105
    RESERVED = 106
    FILLED = 107
    STREAM_SEQUENCE = 108
    EPOCH = 109
    TRADING_DAY = 110
    BUY_EXPOSURE = 140
    SELL_EXPOSURE = 141


@dataclass
class Request:
    kind: str  # enter, replace, cancel, modify, mass_cancel, restate, query or balance
    account_index: int
    order_id: int = 0
    original_id: int = 0  # The order to replace, cancel or modify.
    symbol: str = ""
    side: str = ""
    quantity: int = 0
    price: int = 0
    time_in_force: str = DAY
    cursor: list[int] = field(default_factory=list)  # Indexed by engine id.
    has_balance_query: bool = False  # Only for restate.
    is_post_only: bool = False  # These three are only for enter.
    minimum_quantity: int = 0
    cross: str = "N"


@dataclass
class Report:
    kind: str  # See REPORT_LAYOUTS.
    order_id: int = 0  # In an answer, the next UserRefNum.
    original_id: int = 0
    symbol: str = ""
    side: str = ""
    quantity: int = 0
    price: int = 0
    match_number: int = 0
    reason: int = 0
    timestamp: int = 0
    reference: int = 0  # Rises in the order of its engine's log.
    options: dict[int, int] = field(default_factory=dict)
    cursor: Cursor = field(default_factory=dict)

    @property
    def account_index(self) -> int:
        return self.options.get(Tag.ACCOUNT_INDEX, 0)

    @property
    def is_restated(self) -> bool:
        return Tag.RESTATED in self.options

    @property
    def is_ack(self) -> bool:
        return self.kind in ("accepted", "replaced")

    @property
    def is_end_marker(self) -> bool:
        return bool(self.cursor)

    @property
    def is_plain_marker(self) -> bool:
        """Return whether this answers a query without Restated or BalanceQuery."""
        return self.kind == "answer" and Tag.TRADING_DAY not in self.options


# Each format skips the type and the fields that no check reads.
REPORT_LAYOUTS = {
    "A": ("accepted", ">xQIcI8sQ2xQ18x", "timestamp order_id side quantity symbol price reference"),
    "U": ("replaced", ">xQIIcI8sQ2xQ18x",
          "timestamp original_id order_id side quantity symbol price reference"),
    "C": ("canceled", ">9xIIB", "order_id quantity reason"),
    "M": ("modified", ">9xIxI", "order_id quantity"),
    "E": ("executed", ">9xIIQxQ", "order_id quantity price match_number"),
    "B": ("broken", ">9xIQ15x", "order_id match_number"),
    "J": ("rejected", ">9xIH14x", "order_id reason"),
    "Q": ("answer", ">9xI", "order_id"),
    "X": ("mass_cancel", ">9xI12x", "order_id"),
    "S": ("other", ">10x", ""),
}


def get_engine_id(match_number: int) -> int:
    return match_number >> 56


def encode_packet(packet_type: bytes, payload: bytes = b"") -> bytes:
    return struct.pack(">H", len(payload) + 1) + packet_type + payload


def encode_login(username: str, password: str, session_name: str, sequence: int) -> bytes:
    fields = f"{username:6}{password:10}{session_name:>10}{sequence:20}"
    return encode_packet(b"L", fields.encode())


def consume_packets(buffer: bytearray) -> list[bytes]:
    """Remove the complete packets from `buffer`, and return them without their lengths."""
    packets = []
    while len(buffer) >= (end := 2 + int.from_bytes(buffer[:2], "big")):
        packets.append(bytes(buffer[2:end]))
        del buffer[:end]
    return packets


def encode_option(tag: Tag, value: bytes = b"") -> bytes:
    return bytes([len(value) + 1, tag]) + value


def encode_request(request: Request) -> bytes:
    options = encode_option(Tag.ACCOUNT_INDEX, bytes([request.account_index]))
    symbol = request.symbol.ljust(8).encode()
    time_in_force = request.time_in_force.encode()
    if request.kind == "enter":
        body = struct.pack(">cIcI8sQc18s", b"O", request.order_id, request.side.encode(),
                           request.quantity, symbol, request.price, time_in_force,
                           f"YAN{request.cross}".ljust(18).encode())
        if request.is_post_only:
            options += encode_option(Tag.POST_ONLY, b"P")
        if request.minimum_quantity:
            options += encode_option(Tag.MINIMUM_QUANTITY,
                                     request.minimum_quantity.to_bytes(4, "big"))
    elif request.kind == "replace":
        body = struct.pack(">cIIIQc16s", b"U", request.original_id, request.order_id,
                           request.quantity, request.price, time_in_force, b"YN".ljust(16))
    elif request.kind == "cancel":
        body = struct.pack(">cII", b"X", request.original_id, request.quantity)
    elif request.kind == "modify":
        body = struct.pack(">cIcI", b"M", request.original_id, request.side.encode(),
                           request.quantity)
    elif request.kind == "query":
        body = b"Q"
    elif request.kind == "mass_cancel":
        body = struct.pack(">cI4s8s", b"C", request.order_id, b"AUDT", symbol)
    elif request.kind == "balance":
        body = b"Q"
        options += encode_option(Tag.BALANCE_QUERY)
    else:
        body = b"Q"
        options += encode_option(Tag.RESTATED)
        if request.has_balance_query:
            options += encode_option(Tag.BALANCE_QUERY)
        for engine_id, count in enumerate(request.cursor):
            options += encode_option(Tag.EXECUTION_CURSOR, struct.pack(">BQ", engine_id, count))
    return encode_packet(b"U", body + struct.pack(">H", len(options)) + options)


def decode_report(message: bytes) -> Report:
    kind, layout, names = REPORT_LAYOUTS[chr(message[0])]
    report = Report(kind)
    for name, value in zip(names.split(), struct.unpack_from(layout, message)):
        setattr(report, name, value.decode().strip() if isinstance(value, bytes) else value)
    offset = struct.calcsize(layout) + 2
    while offset < len(message):
        end = offset + 1 + message[offset]
        tag, value = message[offset + 1], message[offset + 2:end]
        if tag == Tag.EXECUTION_CURSOR:
            report.cursor[value[0]] = int.from_bytes(value[1:], "big")
        else:
            report.options[tag] = int.from_bytes(value, "big", signed=len(value) == 8)
        offset = end
    return report
