"""What a client delivers to the application besides OUCH reports."""

from dataclasses import dataclass
from enum import Enum, auto

from .messages import Accepted, Report


class ResolvedState(Enum):
    OPEN = auto()
    EXECUTED = auto()  # Closed after at least one execution, which the application has received.
    NOT_LIVE = auto()  # Closed without an execution, or never accepted.
    # It may have executed, or be the open order that the next resolution with its id describes.
    UNKNOWN = auto()


class RecoveryOutcome(Enum):
    COMPLETE = auto()
    HISTORY_UNAVAILABLE = auto()  # Missed executions are not retained; use the trade export.
    NOT_FENCED = auto()  # Another login has taken the account. Nothing was resolved.


class StopReason(Enum):
    LOGGED_OUT = "the client has logged out"
    NOT_AUTHORIZED = "the gateway rejected the username or password, or account_count"
    SESSION_ENDED = "the gateway ended the session: another login has taken its accounts"
    LOGIN_DISABLED = "the gateway ended the session: the login was disabled"
    UNSUPPORTED_CLUSTER = ("the gateway does not support numbered logins: "
                           "upgrade the cluster to 0.4.0 or later")
    ACCOUNT_CHANGED = "the login's accounts have changed: a UserRefIdx selects another account"


@dataclass(frozen=True)
class OrderResolution:
    """The state, at a new session's fence, of an order that was open or of an unanswered request.

    Also the outcome of a replace whose original order closed first, to which OUCH gives no reply.
    """

    account_index: int
    order_id: int
    state: ResolvedState = ResolvedState.NOT_LIVE
    open_quantity: int = 0
    executed_quantity: int = 0  # Of the replace chain.
    was_unanswered: bool = False  # The resolution replaces the reply to the request.
    restated_order: Accepted | None = None  # The terms of an open order.


@dataclass(frozen=True)
class AccountReady:
    account_index: int
    outcome: RecoveryOutcome = RecoveryOutcome.COMPLETE


@dataclass(frozen=True)
class ConnectionClosed:
    gateway_index: int
    cause: str


@dataclass(frozen=True)
class Stopped:
    reason: StopReason


Event = Report | OrderResolution | AccountReady | ConnectionClosed | Stopped
