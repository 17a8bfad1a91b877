"""Client for the Kestrel exchange front end. Its codecs are `soup`, `ouch` and `itch`."""

from .client import Client
from .errors import BackPressureError, ClientError, DecodeError, NotReadyError, StoppedError
from .errors import UnknownOrderError
from .events import (
    AccountReady, ConnectionClosed, Event, OrderResolution, RecoveryOutcome, ResolvedState,
    Stopped, StopReason,
)
from .feed_receiver import FeedEvent, FeedMessage, FeedReset
from .market_data import MarketDataClient
from .messages import (
    Accepted, AccountQueryResponse, BrokenTrade, Canceled, Executed, MassCancelResponse, Modified,
    Rejected, Replaced, SystemEvent, TradingStatus,
)
from .session import SessionConfig
from .values import (
    MARKET_PRICE, Cross, RejectReason, Side, TimeInForce, TradingState, format_price, parse_price,
)

__all__ = [
    "Accepted", "AccountQueryResponse", "AccountReady", "BackPressureError", "BrokenTrade",
    "Canceled", "Client", "ClientError", "ConnectionClosed", "Cross", "DecodeError", "Event",
    "Executed", "FeedEvent", "FeedMessage", "FeedReset", "MARKET_PRICE", "MarketDataClient",
    "MassCancelResponse", "Modified", "NotReadyError", "OrderResolution", "RecoveryOutcome",
    "RejectReason", "Rejected", "Replaced", "ResolvedState", "SessionConfig", "Side", "StopReason",
    "Stopped", "StoppedError", "SystemEvent", "TimeInForce", "TradingState", "TradingStatus",
    "UnknownOrderError", "format_price", "parse_price",
]
