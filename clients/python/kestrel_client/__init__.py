"""Client for the Kestrel exchange front end. The `soup` and `ouch` modules are its codecs."""

from .client import Client
from .errors import BackPressureError, ClientError, DecodeError, NotReadyError, StoppedError
from .errors import UnknownOrderError
from .events import (
    AccountReady, ConnectionClosed, Event, OrderResolution, RecoveryOutcome, ResolvedState,
    Stopped, StopReason,
)
from .messages import (
    Accepted, AccountQueryResponse, Canceled, Executed, MassCancelResponse, Modified, Rejected,
    Replaced, SystemEvent,
)
from .session import SessionConfig
from .values import RejectReason, Side, TimeInForce, format_price, parse_price

__all__ = [
    "Accepted", "AccountQueryResponse", "AccountReady", "BackPressureError", "Canceled", "Client",
    "ClientError", "ConnectionClosed", "DecodeError", "Event", "Executed", "MassCancelResponse",
    "Modified", "NotReadyError", "OrderResolution", "RecoveryOutcome", "RejectReason", "Rejected",
    "Replaced", "ResolvedState", "SessionConfig", "Side", "StopReason", "Stopped", "StoppedError",
    "SystemEvent", "TimeInForce", "UnknownOrderError", "format_price", "parse_price",
]
