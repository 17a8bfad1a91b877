"""Field values. Prices and amounts are integers in units of 1/10,000."""

from decimal import Decimal
from enum import Enum, IntEnum
from fractions import Fraction

UNITS_PER_CURRENCY = 10_000
MARKET_PRICE = 2_000_000_000
MARKET_PRICES = {MARKET_PRICE, 0x7FFFFFFF}  # A report has the second for an order with a cross.


class Side(str, Enum):
    BUY = "B"
    SELL = "S"
    SELL_SHORT = "T"
    SELL_SHORT_EXEMPT = "E"


class TimeInForce(str, Enum):
    DAY = "0"
    IMMEDIATE_OR_CANCEL = "3"


class Cross(str, Enum):
    NONE = "N"
    OPENING = "O"
    CLOSING = "C"
    REOPENING = "H"


class TradingState(str, Enum):
    TRADING = "T"
    HALTED = "H"
    CALL = "Q"
    VOLATILITY_CALL = "P"
    CLOSED = "C"


class RejectReason(IntEnum):
    MARKET_CLOSED = 0x02
    INVALID_DISPLAY = 0x03
    HALTED = 0x07
    SWEEP_NOT_ALLOWED = 0x08
    INVALID_SIDE = 0x09
    ACCOUNT_NOT_AUTHORIZED = 0x0C
    INVALID_MINIMUM_QUANTITY = 0x0D
    INVALID_QUANTITY = 0x13
    INVALID_CROSS = 0x14
    REPLACE_NOT_ALLOWED = 0x15
    UNKNOWN_SYMBOL = 0x17
    INVALID_PRICE = 0x1D
    INSUFFICIENT_BALANCE = 0x20
    RESTRICTED_SYMBOL = 0x22
    OUTSIDE_PRICE_BAND = 0x26
    MESSAGE_RATE_LIMIT = 0x29
    ORDER_NOTIONAL_LIMIT = 0x30
    ORDER_QUANTITY_LIMIT = 0x31
    UNAVAILABLE = 0x100
    STREAM_GAP = 0x101
    OVERLOADED = 0x102
    STALE_EPOCH = 0x103
    ACCOUNT_KILLED = 0x104
    OPEN_ORDER_LIMIT = 0x105
    INVALID_TICK = 0x106
    UNSUPPORTED_OPTION = 0x107
    UNSUPPORTED_TIME_IN_FORCE = 0x108
    INVALID_CAPACITY = 0x109
    UNSUPPORTED_REQUEST = 0x10A
    INVALID_ORDER_ID = 0x10B
    EXPIRED = 0x10C
    STALE_CONTROL = 0x10D
    OUTCOME_UNKNOWN = 0x10E
    CALL_IN_PROGRESS = 0x118
    CROSS_IN_PROGRESS = 0x119
    POSITION_LIMIT = 0x120
    FIRM_SUSPENDED = 0x128
    ENGINE_NOT_ALLOWED = 0x130


def parse_price(amount: str | Decimal) -> int:
    """Convert a decimal such as "12.5" to units. Raise ValueError instead of rounding."""
    units = Fraction(amount) * UNITS_PER_CURRENCY
    if units.denominator != 1:
        raise ValueError(f"amount {amount} has more than 4 decimal places")
    return units.numerator


def format_price(units: int) -> str:
    """Convert units to a decimal with four places."""
    whole, fraction = divmod(abs(units), UNITS_PER_CURRENCY)
    return f"{'-' if units < 0 else ''}{whole}.{fraction:04}"
