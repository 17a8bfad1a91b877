"""TotalView-ITCH 5.0 messages. Prices are integers in units of 1/10,000.

`locate` is the day's number of the instrument, or 0. `timestamp` counts nanoseconds since midnight
UTC. Order references and match numbers equal those of OUCH.
"""

import struct
from collections.abc import Callable
from typing import NamedTuple

from .errors import DecodeError


class SystemEvent(NamedTuple):
    locate: int
    timestamp: int
    code: str  # In order: O first message, S and Q open, M and E close, C last message.


class Directory(NamedTuple):
    locate: int
    timestamp: int
    symbol: str


class TradingAction(NamedTuple):
    locate: int
    timestamp: int
    symbol: str
    state: str  # T trading, H halted, P paused, Q quotes only.
    reason: str


class AddOrder(NamedTuple):
    locate: int
    timestamp: int
    order_reference: int
    side: str  # B or S.
    quantity: int
    symbol: str
    price: int


class OrderExecuted(NamedTuple):
    locate: int
    timestamp: int
    order_reference: int
    quantity: int
    match_number: int


class OrderExecutedWithPrice(NamedTuple):
    locate: int
    timestamp: int
    order_reference: int
    quantity: int
    match_number: int
    printable: str  # N if a CrossTrade includes the quantity, and otherwise Y.
    price: int


class OrderCancel(NamedTuple):
    locate: int
    timestamp: int
    order_reference: int
    quantity: int  # Removed.


class OrderDelete(NamedTuple):
    locate: int
    timestamp: int
    order_reference: int


class OrderReplace(NamedTuple):
    locate: int
    timestamp: int
    original_reference: int
    order_reference: int
    quantity: int
    price: int


class CrossTrade(NamedTuple):
    locate: int
    timestamp: int
    quantity: int
    symbol: str
    price: int
    match_number: int
    cross_type: str


class BrokenTrade(NamedTuple):
    locate: int
    timestamp: int
    match_number: int


class Imbalance(NamedTuple):
    locate: int
    timestamp: int
    paired_quantity: int
    imbalance_quantity: int
    direction: str
    symbol: str
    far_price: int
    near_price: int
    reference_price: int
    cross_type: str


class AuctionCollar(NamedTuple):
    locate: int
    timestamp: int
    symbol: str
    reference_price: int
    upper_price: int
    lower_price: int
    extension_count: int


Message = (SystemEvent | Directory | TradingAction | AddOrder | OrderExecuted
           | OrderExecutedWithPrice | OrderCancel | OrderDelete | OrderReplace | CrossTrade
           | BrokenTrade | Imbalance | AuctionCollar)

_FORMATS: dict[bytes, tuple[Callable[..., Message], str]] = {
    b"S": (SystemEvent, "c"),
    b"R": (Directory, "8s20x"),
    b"H": (TradingAction, "8scx4s"),
    b"A": (AddOrder, "QcI8sI"),
    b"E": (OrderExecuted, "QIQ"),
    b"C": (OrderExecutedWithPrice, "QIQcI"),
    b"X": (OrderCancel, "QI"),
    b"D": (OrderDelete, "Q"),
    b"U": (OrderReplace, "QQII"),
    b"Q": (CrossTrade, "Q8sIQc"),
    b"B": (BrokenTrade, "Q"),
    b"I": (Imbalance, "QQc8sIIIcx"),
    b"J": (AuctionCollar, "8sIIII"),
}
# The tracking number and the timestamp are read as one integer.
_LAYOUTS = {message_type: (create, struct.Struct(">xHQ" + body), "c" in body or "s" in body)
            for message_type, (create, body) in _FORMATS.items()}
_TIMESTAMP_MASK = 2**48 - 1


def decode_message(data: bytes) -> Message | None:
    """Return None for an unknown type. Raise DecodeError for a known one of the wrong size."""
    if (entry := _LAYOUTS.get(data[:1])) is None:
        return None
    create, layout, has_text = entry
    if len(data) != layout.size:
        raise DecodeError(f"ITCH message {data[:1]!r} has {len(data)} bytes, not {layout.size}")
    locate, timestamp, *fields = layout.unpack(data)
    if has_text:
        fields = [field.decode("latin-1").rstrip(" ") if isinstance(field, bytes) else field
                  for field in fields]
    return create(locate, timestamp & _TIMESTAMP_MASK, *fields)
