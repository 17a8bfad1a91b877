"""OUCH 5.0 messages. `order_id` is the UserRefNum and `account_index` the UserRefIdx.

Fields that have a size form the fixed part, in wire order. The others are options. Any value that
fits its field is allowed, so that tests can send invalid ones.
"""

from dataclasses import dataclass, field
from typing import ClassVar

# By engine id, an account's number of Executed and BrokenTrade reports. Omitted means 0.
ExecutionCursor = dict[int, int]


def _make_integer_field(size: int) -> int:
    return field(default=0, metadata={"size": size})


def _make_text_field(size: int, default: str = "") -> str:
    return field(default=default, metadata={"size": size})


@dataclass(frozen=True, kw_only=True)
class Message:
    TYPE: ClassVar[bytes]
    OMITS_EMPTY_APPENDAGE: ClassVar[bool] = False
    account_index: int = 0
    extra_options: tuple[tuple[int, bytes], ...] = ()  # (tag, value) pairs that have no field.


@dataclass(frozen=True)
class Request(Message):
    """A message from client to gateway."""


@dataclass(frozen=True, kw_only=True)
class Report(Message):
    """A message from gateway to client. `timestamp` is in nanoseconds since midnight UTC."""

    timestamp: int = _make_integer_field(8)


@dataclass(frozen=True)
class EnterOrder(Request):
    TYPE = b"O"
    order_id: int = _make_integer_field(4)
    side: str = _make_text_field(1, "B")
    quantity: int = _make_integer_field(4)
    symbol: str = _make_text_field(8)
    price: int = _make_integer_field(8)
    time_in_force: str = _make_text_field(1, "0")
    display: str = _make_text_field(1, "Y")
    capacity: str = _make_text_field(1, "A")
    sweep: str = _make_text_field(1, "N")
    cross: str = _make_text_field(1, "N")
    client_order_id: str = _make_text_field(14)
    post_only: str | None = None  # "P" or "N".
    minimum_quantity: int = 0


@dataclass(frozen=True)
class ReplaceOrder(Request):
    """`quantity` caps the whole chain, executions included."""

    TYPE = b"U"
    original_order_id: int = _make_integer_field(4)
    order_id: int = _make_integer_field(4)
    quantity: int = _make_integer_field(4)
    price: int = _make_integer_field(8)
    time_in_force: str = _make_text_field(1, "0")
    display: str = _make_text_field(1, "Y")
    sweep: str = _make_text_field(1, "N")
    client_order_id: str = _make_text_field(14)
    post_only: str | None = None  # "P" or "N".
    minimum_quantity: int = 0


@dataclass(frozen=True)
class CancelOrder(Request):
    """`quantity` is the open quantity after the cancel."""

    TYPE = b"X"
    OMITS_EMPTY_APPENDAGE = True
    order_id: int = _make_integer_field(4)
    quantity: int = _make_integer_field(4)


@dataclass(frozen=True)
class ModifyOrder(Request):
    TYPE = b"M"
    OMITS_EMPTY_APPENDAGE = True
    order_id: int = _make_integer_field(4)
    side: str = _make_text_field(1, "B")
    quantity: int = _make_integer_field(4)


@dataclass(frozen=True)
class MassCancel(Request):
    """A blank `symbol` selects every instrument."""

    TYPE = b"C"
    order_id: int = _make_integer_field(4)
    firm: str = _make_text_field(4)
    symbol: str = _make_text_field(8)
    side_filter: str | None = None


@dataclass(frozen=True)
class DisableOrderEntry(Request):
    TYPE = b"D"
    order_id: int = _make_integer_field(4)
    firm: str = _make_text_field(4)


@dataclass(frozen=True)
class EnableOrderEntry(Request):
    TYPE = b"E"
    order_id: int = _make_integer_field(4)
    firm: str = _make_text_field(4)


@dataclass(frozen=True)
class AccountQuery(Request):
    """`is_restated` requests the fence's cursor; `execution_cursor`, the executions after it."""

    TYPE = b"Q"
    OMITS_EMPTY_APPENDAGE = True
    is_restated: bool = False
    execution_cursor: ExecutionCursor | None = None
    is_balance_query: bool = False
    position_symbol: str | None = None  # Requests the day's position in it.
    reports_breaks: bool = False  # With `is_restated`: the cursor counts BrokenTrade.


@dataclass(frozen=True)
class SystemEvent(Report):
    TYPE = b"S"
    OMITS_EMPTY_APPENDAGE = True
    code: str = _make_text_field(1, "S")


@dataclass(frozen=True)
class TradingStatus(Report):
    """`state` is a TradingState value. `auction_price` is that of the newest auction, or 0."""

    TYPE = b"H"
    OMITS_EMPTY_APPENDAGE = True
    symbol: str = _make_text_field(8)
    state: str = _make_text_field(1, "T")
    cross: str = _make_text_field(1, "N")
    auction_price: int = _make_integer_field(8)


@dataclass(frozen=True)
class Accepted(Report):
    """If `is_restated`, `quantity` is the open quantity."""

    TYPE = b"A"
    order_id: int = _make_integer_field(4)
    side: str = _make_text_field(1, "B")
    quantity: int = _make_integer_field(4)
    symbol: str = _make_text_field(8)
    price: int = _make_integer_field(8)
    time_in_force: str = _make_text_field(1, "0")
    display: str = _make_text_field(1, "Y")
    order_reference: int = _make_integer_field(8)
    capacity: str = _make_text_field(1, "A")
    sweep: str = _make_text_field(1, "N")
    cross: str = _make_text_field(1, "N")
    state: str = _make_text_field(1, "L")
    client_order_id: str = _make_text_field(14)
    is_restated: bool = False
    executed_quantity: int = 0
    post_only: str | None = None  # "P" or "N".
    minimum_quantity: int = 0


@dataclass(frozen=True)
class Replaced(Report):
    """`quantity` is the open quantity."""

    TYPE = b"U"
    original_order_id: int = _make_integer_field(4)
    order_id: int = _make_integer_field(4)
    side: str = _make_text_field(1, "B")
    quantity: int = _make_integer_field(4)
    symbol: str = _make_text_field(8)
    price: int = _make_integer_field(8)
    time_in_force: str = _make_text_field(1, "0")
    display: str = _make_text_field(1, "Y")
    order_reference: int = _make_integer_field(8)
    capacity: str = _make_text_field(1, "A")
    sweep: str = _make_text_field(1, "N")
    cross: str = _make_text_field(1, "N")
    state: str = _make_text_field(1, "L")
    client_order_id: str = _make_text_field(14)
    post_only: str | None = None  # "P" or "N".
    minimum_quantity: int = 0


@dataclass(frozen=True)
class Canceled(Report):
    """`quantity` is the amount that this report removes."""

    TYPE = b"C"
    OMITS_EMPTY_APPENDAGE = True
    order_id: int = _make_integer_field(4)
    quantity: int = _make_integer_field(4)
    reason: str = _make_text_field(1, "U")


@dataclass(frozen=True)
class Modified(Report):
    """`quantity` is the open quantity."""

    TYPE = b"M"
    OMITS_EMPTY_APPENDAGE = True
    order_id: int = _make_integer_field(4)
    side: str = _make_text_field(1, "B")
    quantity: int = _make_integer_field(4)


@dataclass(frozen=True)
class Executed(Report):
    """`is_restated` marks an execution that the previous session missed."""

    TYPE = b"E"
    order_id: int = _make_integer_field(4)
    quantity: int = _make_integer_field(4)
    price: int = _make_integer_field(8)
    liquidity: str = _make_text_field(1, "A")
    match_number: int = _make_integer_field(8)
    is_restated: bool = False
    is_of_current_day: bool = False  # Only if `is_restated`. Another day may reuse `order_id`.
    # These identify the order of an execution that was restated from a cursor.
    order_side: str | None = None
    order_symbol: str | None = None
    execution_day: int = 0  # Of an earlier trading day, if the gateway knows it.
    account_epoch: int = 0  # When the trade was sequenced, if the gateway knows it.
    is_auction_buy: bool = False  # Both sides of an auction's match have the same `liquidity`.


@dataclass(frozen=True)
class BrokenTrade(Report):
    """Voids an execution, and follows it. The order keeps its open and executed quantities."""

    TYPE = b"B"
    order_id: int = _make_integer_field(4)
    match_number: int = _make_integer_field(8)
    reason: str = _make_text_field(1, "S")
    client_order_id: str = _make_text_field(14)  # Always blank.
    is_restated: bool = False
    is_of_current_day: bool = False  # Only if `is_restated`.
    # The terms of the execution.
    order_side: str | None = None
    order_symbol: str | None = None
    broken_quantity: int = 0
    broken_price: int = 0
    sided_liquidity: str | None = None  # In lower case for a buy in an auction.


@dataclass(frozen=True)
class Rejected(Report):
    """`reason` is a RejectReason value."""

    TYPE = b"J"
    OMITS_EMPTY_APPENDAGE = True
    order_id: int = _make_integer_field(4)
    reason: int = _make_integer_field(2)
    client_order_id: str = _make_text_field(14)
    stream_sequence: int | None = None


@dataclass(frozen=True)
class MassCancelResponse(Report):
    """Shows receipt, not completion."""

    TYPE = b"X"
    order_id: int = _make_integer_field(4)
    firm: str = _make_text_field(4)
    symbol: str = _make_text_field(8)


@dataclass(frozen=True)
class AccountQueryResponse(Report):
    """The amounts answer a balance query, as of `stream_sequence`."""

    TYPE = b"Q"
    OMITS_EMPTY_APPENDAGE = True
    next_order_id: int = _make_integer_field(4)
    execution_cursor: ExecutionCursor | None = None
    is_history_unavailable: bool = False
    balance: int | None = None
    reserved: int | None = None
    filled: int | None = None
    stream_sequence: int | None = None
    epoch: int | None = None
    trading_day: int = 0
    has_cancel_on_disconnect: bool = False
    account_epoch: int = 0  # With `execution_cursor`: this session's, or a kill's.
    buy_exposure: int | None = None  # Both are present in net mode.
    sell_exposure: int | None = None
    bought_quantity: int | None = None  # Both answer `position_symbol`.
    sold_quantity: int | None = None
    account_id: int | None = None  # With `execution_cursor`.
