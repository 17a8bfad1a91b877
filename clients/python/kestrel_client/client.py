"""The application's interface to one login."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar, cast

from . import soup
from .account import Account
from .connection import resolve_address
from .errors import StoppedError
from .events import Event
from .messages import (
    CancelOrder, EnterOrder, ExecutionCursor, MassCancel, ModifyOrder, ReplaceOrder,
)
from .session import Session, SessionConfig
from .signals import defer_signals
from .values import Cross, Side, TimeInForce

_EventType = TypeVar("_EventType", bound=Event)
_MAX_ACCOUNT_COUNT = 256


class Client:
    """Trades through `gateway_addresses` ("host:port"), and fails over between them in order.

    It has no thread and is not thread-safe. Heartbeats and failover run inside `poll_events` and
    the wait methods, so call one of them at least once a second. As a context manager it waits
    until every account is ready, and logs out on exit. Timeouts are in seconds.
    """

    def __init__(self, gateway_addresses: Sequence[str], username: str, password: str, *,
                 account_count: int = 1, config: SessionConfig = SessionConfig()) -> None:
        if not gateway_addresses or isinstance(gateway_addresses, str):
            raise ValueError(f"gateway_addresses {gateway_addresses!r} is not a non-empty list")
        if not 1 <= account_count <= _MAX_ACCOUNT_COUNT:
            raise ValueError(f"account_count {account_count} is not from 1 to {_MAX_ACCOUNT_COUNT}")
        soup.encode_login_request(username, password)  # Validates both lengths.
        addresses = [resolve_address(text) for text in gateway_addresses]
        self._session = Session(addresses, (username, password), account_count, config)

    def __enter__(self) -> "Client":
        try:
            self.wait_until_ready()
        except BaseException:
            self._session.log_out()
            raise
        return self

    def __exit__(self, exception_type: object, *exception_info: object) -> None:
        if self._session.has_logged_out():
            return  # That call has reported any pending cancel.
        try:
            self.log_out()
        except (TimeoutError, StoppedError):
            if exception_type is None:
                raise

    @property
    def gateway_index(self) -> int:
        return self._session.gateway_index

    @defer_signals()
    def enter_order(self, symbol: str, side: Side, quantity: int, price: int, *,
                    time_in_force: TimeInForce = TimeInForce.DAY, client_order_id: str = "",
                    order_id: int = 0, account_index: int = 0, is_post_only: bool = False,
                    minimum_quantity: int = 0, cross: Cross = Cross.NONE) -> int:
        """Send an order and return its id. An `order_id` of 0 selects the next one.

        `price` is a limit, or MARKET_PRICE. A `minimum_quantity` needs IMMEDIATE_OR_CANCEL, and
        makes the order fill or kill if it equals `quantity`. With a `cross`, the order executes
        only in that auction.
        """
        account = self._get_writable_account(account_index, is_order=True)
        return account.submit_request(EnterOrder(
            order_id or account.next_order_id, side, quantity, symbol, price, time_in_force,
            cross=cross, client_order_id=client_order_id, account_index=account_index,
            post_only="P" if is_post_only else None, minimum_quantity=minimum_quantity))

    @defer_signals()
    def replace_order(self, original_order_id: int, quantity: int, price: int, *,
                      time_in_force: TimeInForce = TimeInForce.DAY, client_order_id: str = "",
                      order_id: int = 0, account_index: int = 0, is_post_only: bool = False,
                      minimum_quantity: int = 0) -> int:
        """Send a replace and return the new id. `quantity` includes the chain's executions.

        The replacement inherits neither `is_post_only` nor `minimum_quantity`.
        """
        account = self._get_writable_account(account_index, is_order=True)
        return account.submit_request(ReplaceOrder(
            original_order_id, order_id or account.next_order_id, quantity, price, time_in_force,
            client_order_id=client_order_id, account_index=account_index,
            post_only="P" if is_post_only else None, minimum_quantity=minimum_quantity))

    @defer_signals()
    def cancel_order(self, order_id: int, quantity: int = 0, *, account_index: int = 0) -> None:
        """Reduce the open quantity to `quantity`. Resent across reconnects until it applies."""
        self._get_writable_account(account_index).reduce_order(
            CancelOrder(order_id, quantity, account_index=account_index))

    @defer_signals()
    def modify_order(self, order_id: int, side: Side, quantity: int, *,
                     account_index: int = 0) -> None:
        """As `cancel_order`. It can also change a sell among the sell sides, and keeps priority."""
        self._get_writable_account(account_index).reduce_order(
            ModifyOrder(order_id, side, quantity, account_index=account_index))

    @defer_signals()
    def cancel_orders(self, symbol: str = "", side: Side | None = None, *,
                      order_id: int = 0, account_index: int = 0) -> int:
        """Cancel each matching order. Return the request's id, or 0 if the account is not ready."""
        return self._get_writable_account(account_index).cancel_orders(
            MassCancel(order_id, symbol=symbol, side_filter=side, account_index=account_index),
            self._session.is_takeover_pending)

    @defer_signals()
    def query_balance(self, account_index: int = 0, symbol: str | None = None) -> None:
        """Request an AccountQueryResponse with the amounts, and the position in any `symbol`."""
        self._get_writable_account(account_index).query_balance(symbol)

    @contextlib.contextmanager
    def batch_requests(self) -> Iterator[None]:
        """Send the requests of the `with` block in one write when it ends, or at a poll in it."""
        was_batching, self._session.is_batching = self._session.is_batching, True
        try:
            yield
        finally:
            self._session.is_batching = was_batching
            with defer_signals():
                self._session.flush_output()

    def poll_events(self, timeout: float = 0.0) -> list[Event]:
        """Return all undelivered events in order, waiting at most `timeout` for the first."""
        events = self._session.events
        if not events:
            for account in self._session.accounts:
                account.on_events_processed()
        self._process_until(lambda: bool(events), timeout)
        delivered_events = events.copy()
        del events[:]  # Not a call, after which a signal handler could run.
        return delivered_events

    def wait_for_event(self, event_type: type[_EventType], timeout: float = 5.0,
                       **expected_fields: object) -> _EventType:
        """Remove and return the first matching event. The others remain for `poll_events`."""
        events = self._session.events
        index = 0

        def find_event() -> bool:
            nonlocal index
            while index < len(events):
                event = events[index]
                if isinstance(event, event_type) and all(
                        getattr(event, name) == value for name, value in expected_fields.items()):
                    return True
                index += 1
            return False

        self._wait_until(find_event, timeout, f"{event_type.__name__} {expected_fields}")
        event = cast(_EventType, events[index])
        del events[index]  # As in `poll_events`.
        return event

    def wait_until_ready(self, timeout: float = 5.0) -> None:
        """Wait until every account accepts orders. Raise TimeoutError or StoppedError.

        `timeout` starts again while restated orders and executions arrive, so a large book fits.
        """
        session = self._session
        while True:
            previous_count = session.max_restated_count
            self._wait_until(lambda: (session.are_all_accounts_ready()
                                      or session.max_restated_count > previous_count),
                             timeout, "login")
            if session.are_all_accounts_ready():
                return

    def is_account_ready(self, account_index: int = 0) -> bool:
        return self._get_account(account_index).is_ready

    def get_execution_cursor(self, account_index: int = 0) -> ExecutionCursor | None:
        """Return the cursor. It includes undelivered events, so read it after `poll_events`."""
        cursor = self._get_account(account_index).execution_cursor
        return None if cursor is None else dict(cursor)

    def set_execution_cursor(self, cursor: ExecutionCursor, account_index: int = 0) -> None:
        """Call before the first login to receive the executions after a stored `cursor`."""
        self._get_account(account_index).execution_cursor = {
            int(engine_id): count for engine_id, count in cursor.items()}  # JSON keys are text.

    def move_to_gateway(self, gateway_index: int) -> None:
        """Start a new session at `gateway_addresses[gateway_index]`, also after a stop.

        It takes every account, also from another client, as the first login does.
        """
        self._session.move_to_gateway(gateway_index)

    def log_out(self, timeout: float = 5.0) -> None:
        """Wait until the pending cancels and modifies have taken effect, and close the connection.

        Raise TimeoutError if some have not after `timeout`. Raise StoppedError after a stop, or if
        some were dropped because another client had the account.
        """
        session = self._session
        try:
            # A close discards unwritten output, and the next login fences requests in flight.
            if session.has_pending_reductions():
                self._wait_until(lambda: not session.has_pending_reductions(), timeout,
                                 "effect of a cancel or modify")
        except StoppedError as error:
            raise StoppedError(f"a cancel or modify is still pending: {error}") from None
        finally:
            has_dropped_reductions = session.has_dropped_reductions()
            session.log_out()
        if has_dropped_reductions:
            raise StoppedError("the client has logged out, but a cancel or modify was dropped "
                               "because another client had the account")

    def _get_account(self, account_index: int) -> Account:
        accounts = self._session.accounts
        if not 0 <= account_index < len(accounts):
            raise IndexError(f"account_index {account_index} is not from 0 to {len(accounts) - 1}")
        return accounts[account_index]

    def _get_writable_account(self, account_index: int, is_order: bool = False) -> Account:
        self._session.require_running()
        self._session.require_output_capacity(is_order)
        return self._get_account(account_index)

    def _process_until(self, condition: Callable[[], bool], timeout: float) -> bool:
        deadline = time.monotonic() + timeout
        if condition() and self._session.is_running():
            self._session.process_events(0)  # For heartbeats and failover.
        while not condition():
            self._session.process_events(max(0.0, deadline - time.monotonic()))
            if time.monotonic() >= deadline:
                return condition()
        return True

    def _wait_until(self, condition: Callable[[], bool], timeout: float, description: str) -> None:
        if not self._process_until(condition, timeout):
            raise TimeoutError(f"no {description} within {timeout} s; "
                               f"last connection error: {self._session.last_close_cause}")
