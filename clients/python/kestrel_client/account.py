"""One account of a session: its requests, execution cursor and recovery."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from . import ouch
from .errors import NotReadyError, UnknownOrderError
from .events import AccountReady, Event, RecoveryOutcome
from .execution_attribution import ExecutionAttribution, PreviousSession
from .messages import (
    Accepted, AccountQuery, AccountQueryResponse, BrokenTrade, Canceled, CancelOrder, EnterOrder,
    Executed, ExecutionCursor, MassCancel, Modified, ModifyOrder, Rejected, ReplaceOrder, Report,
    Request,
)
from .order_table import Order, OrderTable, make_restated_order
from .soup import Grant
from .values import Side

_ENGINE_ID_SHIFT = 56  # The top byte of a match number is the engine id.
_MAX_QUANTITY = 999_999
_FIRST_DENSE_ORDER_ID = 4_000_000_001  # The gateway allows no gap before a higher id.


@dataclass
class _Restatement:
    """The reports of a new session that precede the account's end marker."""

    open_orders: dict[int, Accepted] = field(default_factory=dict)
    missed_executions: list[Executed | BrokenTrade] = field(default_factory=list)
    live_reports: list[Report] = field(default_factory=list)


class Account:
    """`send_request` raises for an unencodable request, so each request calls it first."""

    def __init__(self, account_index: int, send_request: Callable[[Request], None],
                 emit_event: Callable[[Event], None]) -> None:
        self.next_order_id = 1
        self.execution_cursor: ExecutionCursor | None = None
        self.is_ready = False
        self.is_unfenced = False
        self.is_moved = False
        self.has_grant = False  # In the newest session.
        # A reduction was discarded, because it might have changed another client's order.
        self.has_dropped_reductions = False
        self._has_cancel_on_disconnect = False
        self._index = account_index
        self._send_request = send_request
        self._emit_event = emit_event
        self._table = OrderTable(account_index, emit_event)
        self._restatement: _Restatement | None = None
        # Filters for orders not yet restated. The value is True for that of a pending takeover.
        self._deferred_mass_cancels: dict[MassCancel, bool] = {}
        # From the start, or from a grant that follows another client, until a fenced recovery.
        self._may_have_foreign_orders = True
        self._has_failed_mass_cancel = False  # Submitted since another login took the account.
        self._pending_query_symbols: deque[str | None] = deque()  # One for each balance query.
        self._min_order_id = 1  # Lower than the next only before a day's first request.
        self._grant_epoch = 0  # Of the newest session that had a grant.
        self._account_id: int | None = None  # Once a grant has named it.
        self._epoch = 0  # The newest known to cover the table's orders; 0 if unknown.
        self._trading_day = 0  # Of the table's orders; 0 if unknown.
        self._is_id_restart_due = False  # Waits for the previous day's orders to close.

    def is_resumable(self) -> bool:
        """A resume resends requests. A query has no id; a resend must keep its outcome."""
        if self.is_unfenced:
            return not self.has_grant and not self._pending_query_symbols
        return (self.is_ready and not self._pending_query_symbols
                and not any(order.may_precede_open for order in self._table.orders.values())
                and not self._table.has_order_dependent_requests())

    def can_move_without_loss(self) -> bool:
        """Return whether a move would neither cancel an order nor leave a request in doubt."""
        return (self.is_ready and not self.is_unfenced and not self.is_moved
                and not self._has_cancel_on_disconnect
                and not any(order.pending_request or order.has_pending_reduction()
                            for order in self._table.orders.values()))

    def has_pending_reductions(self) -> bool:
        return (self._has_failed_mass_cancel or bool(self._deferred_mass_cancels)
                or any(map(Order.has_pending_reduction, self._table.orders.values())))

    def submit_request(self, request: EnterOrder | ReplaceOrder | MassCancel) -> int:
        """Send a numbered request and return its id. An `order_id` of 0 selects the next one."""
        self._require_ready()
        orders = self._table.orders
        if isinstance(request, ReplaceOrder) and request.original_order_id not in orders:
            raise UnknownOrderError(f"order {request.original_order_id} is not open")
        if not request.order_id:
            request = replace(request, order_id=self.next_order_id)
        if request.order_id < self._min_order_id:
            raise ValueError(f"order_id {request.order_id} is below {self._min_order_id}")
        if request.order_id > max(self._min_order_id, _FIRST_DENSE_ORDER_ID):
            raise ValueError(f"order_id {request.order_id} leaves a gap above 4,000,000,000")
        self._send_request(request)
        self._table.insert_request(request)
        self.next_order_id = self._min_order_id = request.order_id + 1
        self._is_id_restart_due = False
        return request.order_id

    def reduce_order(self, request: CancelOrder | ModifyOrder) -> None:
        if isinstance(request, CancelOrder) and request.quantity == 0:
            request = CancelOrder(self._table.find_cancel_target(request.order_id),
                                  account_index=self._index)
        order = self._table.orders.get(request.order_id)
        if order is None:
            self._require_ready()
        if isinstance(request, ModifyOrder):
            if order is None:
                raise UnknownOrderError(f"order {request.order_id} is not open")
            if (Side(request.side) is Side.BUY) != (order.side == "B"):
                raise ValueError(f"side {request.side!r} is opposite to the order's {order.side!r}")
        if self.is_ready or self._is_addressable(request.order_id):
            self._send_request(request)
            if order is not None and isinstance(request, ModifyOrder):
                order.record_sent_side(request.side)
        else:
            ouch.encode_message(request)  # Validates the fields.
        if order is not None:
            order.cancel_quantity = min(order.cancel_quantity, request.quantity)
            if isinstance(request, ModifyOrder):
                order.has_overlapping_modifies |= order.modified_side not in ("", order.side)
                order.modified_side = request.side
            if request.quantity == 0:
                self._cancel_original_orders(order)

    def cancel_orders(self, request: MassCancel, is_takeover_pending: bool = False) -> int:
        """With `is_takeover_pending`, `request` also selects among the inherited orders."""
        if self.is_ready:
            request_id = self.submit_request(request)
        else:
            ouch.encode_message(request)  # Validates the filter.
            request_id = 0
        if self.is_moved and not is_takeover_pending:
            self._has_failed_mass_cancel = True
            if self.is_ready:
                return request_id  # The gateway rejects it, so it selects no order.
        if is_takeover_pending or self._may_have_foreign_orders:
            self._deferred_mass_cancels[replace(request, order_id=0)] = is_takeover_pending
        # The reply shows receipt, not completion, so each order records its own pending cancel.
        for order_id, order in self._table.orders.items():
            if order.matches_filter(request):
                order.cancel_quantity = 0
                if not self.is_ready and self._is_addressable(order_id):
                    self._send_pending_reduction(order_id, order, order)
        return request_id

    def query_balance(self, symbol: str | None = None) -> None:
        self._require_ready()
        self._send_request(
            AccountQuery(is_balance_query=True, position_symbol=symbol, account_index=self._index))
        self._pending_query_symbols.append(symbol)

    def on_events_processed(self) -> None:
        """The application has seen every event so far."""
        self._table.failed_replaces.clear()

    def is_other_account(self, grant: Grant | None) -> bool:
        """Return whether `grant` names another account than the earlier grants."""
        return grant is not None and len({self._account_id, grant.account_id} - {None}) > 1

    def apply_grant(self, grant: Grant | None) -> None:
        """Precedes `on_session_start`. Without a `grant`, another client has taken the account."""
        self.has_grant, self.is_moved = grant is not None, grant is None
        if grant is None:
            return
        if self._account_id is None:
            self._account_id = grant.account_id
        self._has_failed_mass_cancel = False
        if grant.prior_epoch > self._grant_epoch:
            self._on_other_client()
        elif self._has_cancel_on_disconnect:
            # This session's fence may precede the cancel for the previous one, and prevent it.
            for order in self._table.orders.values():
                order.cancel_quantity = 0
        self._grant_epoch = grant.epoch

    def on_takeover_end(self) -> None:
        """The requested takeover was accepted, or the session has stopped."""
        self._deferred_mass_cancels = dict.fromkeys(self._deferred_mass_cancels, False)

    def on_session_start(self) -> None:
        self._restatement = _Restatement()
        self._send_request(AccountQuery(is_restated=True, execution_cursor=self.execution_cursor,
                                        reports_breaks=True, account_index=self._index))

    def on_session_resume(self) -> None:
        if not self.has_grant:  # The reject of a resend could name a live order.
            self._set_ready(RecoveryOutcome.NOT_FENCED)
            return
        # The gateway drops an order id that it has seen, and a cancel is idempotent.
        for order_id, order in sorted(self._table.orders.items()):
            if order.pending_request is not None:
                self._send_request(order.pending_request)
            if order.unanswered_side_change_count > 0 and order.sent_side != order.modified_side:
                # It may be lost, and then the next change might get no answer.
                quantity = min(order.cancel_quantity, _MAX_QUANTITY)
                self._send_request(
                    ModifyOrder(order_id, order.sent_side, quantity, account_index=self._index))
            self._send_pending_reduction(order_id, order, order)
        self._set_ready(RecoveryOutcome.COMPLETE)

    def on_disconnect(self) -> None:
        """Discard an unfinished restatement, of which the application has seen nothing."""
        self.is_ready = False
        self.is_unfenced = False
        self._restatement = None

    def on_day_start(self) -> None:
        """A trading day has started during the session."""
        if not self.is_ready or self.is_unfenced:
            return  # The next end marker has the day.
        self._trading_day += 1 if self._trading_day else 0
        # An unanswered request may have reached the gateway after the open, and used its id today.
        # An open order only occupies its id until its expiry, which a query's answer can overtake.
        self._is_id_restart_due = not any(
            order.pending_request for order in self._table.orders.values())
        for order in self._table.orders.values():
            order.may_precede_open = True
        if not self._table.orders:
            self._restart_order_ids(1)

    def on_report(self, report: Report) -> None:
        if self._restatement is None:
            self._apply_report(report)
        elif isinstance(report, AccountQueryResponse):
            self._finish_recovery(self._restatement, report)
        elif isinstance(report, Accepted) and report.is_restated:
            self._restatement.open_orders[report.order_id] = report
            self._on_restated_order(report)
        elif isinstance(report, (Executed, BrokenTrade)) and report.is_restated:
            self._restatement.missed_executions.append(report)
        else:
            self._restatement.live_reports.append(report)

    def _on_other_client(self) -> None:
        """It may have entered an order with any id and terms, and changed the side of any order."""
        self._may_have_foreign_orders = True
        self.has_dropped_reductions |= not all(self._deferred_mass_cancels.values())
        self._deferred_mass_cancels = {
            request: True for request, is_for_pending_takeover
            in self._deferred_mass_cancels.items() if is_for_pending_takeover}
        for order in self._table.orders.values():
            order.precedes_other_client = True

    def _require_ready(self) -> None:
        if not self.is_ready:
            raise NotReadyError(f"account_index {self._index} is not ready")

    def _restart_order_ids(self, first_order_id: int) -> None:
        """Automatic ids keep rising, and so stay unique, until half of them are used."""
        self._is_id_restart_due = False
        self._table.failed_replaces.clear()
        self._min_order_id = first_order_id
        if self.next_order_id >= 2**31:
            self.next_order_id = first_order_id

    def _is_addressable(self, order_id: int) -> bool:
        """Return whether a request with `order_id` would reach the table's order and no other."""
        report = self._restatement.open_orders.get(order_id) if self._restatement else None
        return report is not None and self._table.orders[order_id].matches_report(report)

    def _cancel_original_orders(self, order: Order) -> None:
        """Record a cancel for each order that `order` has yet to replace.

        It is sent once a reject or a restatement shows that the replace has failed.
        """
        while isinstance(order.pending_request, ReplaceOrder):
            order_id = order.pending_request.original_order_id
            order = self._table.orders[order_id]
            if order.cancel_quantity == 0:
                return
            order.cancel_quantity = 0
            if self._is_addressable(order_id):
                self._send_pending_reduction(order_id, order, order)

    def _send_original_cancel(self, rejected_order_id: int) -> None:
        order = self._table.orders.get(rejected_order_id)
        if order and order.cancel_quantity == 0 and isinstance(order.pending_request, ReplaceOrder):
            original_order_id = order.pending_request.original_order_id
            original = self._table.orders[original_order_id]
            if original.cancel_quantity == 0:
                self._send_pending_reduction(original_order_id, original, original)

    def _send_pending_reduction(self, order_id: int, order: Order, current: Order) -> None:
        """Send the Cancel or Modify that has yet to change `order`, whose state is `current`."""
        quantity = min(order.cancel_quantity, _MAX_QUANTITY)
        # After a resume, `current.side` may precede an earlier Modify that the gateway has read.
        may_differ = (order.modified_side != current.side or current.has_overlapping_modifies
                      or current.unanswered_side_change_count > 0)
        if order.modified_side and may_differ and quantity > 0:
            self._send_request(
                ModifyOrder(order_id, order.modified_side, quantity, account_index=self._index))
            order.record_sent_side(order.modified_side)
        elif order.cancel_quantity < current.open_quantity:
            self._send_request(CancelOrder(order_id, quantity, account_index=self._index))

    def _apply_report(self, report: Report) -> None:
        is_query_reject = isinstance(report, Rejected) and report.order_id == 0
        if isinstance(report, AccountQueryResponse) or is_query_reject:
            if not self._pending_query_symbols:
                return
            self._pending_query_symbols.popleft()
            if isinstance(report, AccountQueryResponse) and report.epoch and not self.is_unfenced:
                self._epoch = report.epoch  # A reinstatement raises it within a session.
        elif isinstance(report, (Executed, BrokenTrade)):
            if self.is_unfenced or self.execution_cursor is None:
                return  # Its offset from the cursor is unknown. The next session restates it.
            engine_id = report.match_number >> _ENGINE_ID_SHIFT
            self.execution_cursor[engine_id] = self.execution_cursor.get(engine_id, 0) + 1
        elif isinstance(report, Accepted) and report.is_restated:
            return  # A fence reply can follow the marker of a moved account. It answers no request.
        elif isinstance(report, (Canceled, Modified)) and self.is_unfenced:
            return  # The application has not seen the restatement. The next session resolves it.
        elif isinstance(report, Rejected):
            if self._is_resolved(report.order_id):
                return  # A replace whose original order closed first already has its outcome.
            self._send_original_cancel(report.order_id)
        self._emit_event(report)
        self._table.apply_report(report)
        if self._is_id_restart_due and not self._table.orders:
            self._restart_order_ids(1)

    def _is_resolved(self, order_id: int) -> bool:
        return order_id < self.next_order_id and order_id not in self._table.orders

    def _on_restated_order(self, report: Accepted) -> None:
        """Cancel at once: the end marker waits for every engine, and one may be down."""
        restated_order = make_restated_order(report)
        restated_order.is_provisional = self._restatement is not None
        # A known order has its cancel already, or is newer than the deferred mass cancels.
        if any(map(restated_order.matches_filter, self._deferred_mass_cancels)):
            restated_order.cancel_quantity = 0
        order = self._table.orders.setdefault(report.order_id, restated_order)
        if not order.matches_report(report):
            return
        if order.precedes_other_client:
            if report.side != (order.modified_side or order.side):
                # A filter has seen only the side that this client knew.
                order.cancel_quantity = min(order.cancel_quantity, restated_order.cancel_quantity)
                self.has_dropped_reductions |= (order.has_pending_side_change()
                                                and order.cancel_quantity > 0)
            order.precedes_other_client, order.side, order.modified_side = False, report.side, ""
        order.sent_side, order.unanswered_side_change_count = report.side, 0
        self._send_pending_reduction(report.order_id, order, restated_order)

    def _replace_reused_order(self, old_order: Order, report: Accepted) -> None:
        """`report` has the id of `old_order`, but is not known to be that order."""
        del self._table.orders[report.order_id]
        self._on_restated_order(report)
        self.has_dropped_reductions |= (
            old_order.may_match_report(report)
            and self._table.orders[report.order_id].cancel_quantity > 0
            and (old_order.cancel_quantity < report.quantity
                 or old_order.has_pending_side_change()))

    def _finish_recovery(self, restatement: _Restatement, end_marker: AccountQueryResponse) -> None:
        self._restatement = None
        is_new_day = self._trading_day not in (0, end_marker.trading_day)
        if end_marker.execution_cursor is not None and (is_new_day or self._is_id_restart_due):
            self._restart_order_ids(end_marker.next_order_id)
        if end_marker.execution_cursor is not None:  # An id that no engine has seen leaves a gap.
            self._min_order_id = min(self._min_order_id, _FIRST_DENSE_ORDER_ID)
            self.next_order_id = min(self.next_order_id, _FIRST_DENSE_ORDER_ID)
        self._min_order_id = max(self._min_order_id, end_marker.next_order_id)
        self.next_order_id = max(self.next_order_id, end_marker.next_order_id)
        if end_marker.execution_cursor is None:
            for order_id, known_order in self._table.orders.items():
                if known_order.is_provisional:  # A new request must not share its entry.
                    self._min_order_id = max(self._min_order_id, order_id + 1)
            self.next_order_id = max(self.next_order_id, self._min_order_id)
            self._set_ready(RecoveryOutcome.NOT_FENCED)
            return
        previous_session = PreviousSession(self._trading_day, self._epoch,
                                           self._may_have_foreign_orders)
        attribution = ExecutionAttribution(self._table.orders, previous_session,
                                           restatement.open_orders, end_marker)
        for execution in restatement.missed_executions:
            self._emit_event(execution)
            if isinstance(execution, Executed):
                attribution.attribute_execution(execution)
        self._may_have_foreign_orders = False
        self._epoch = end_marker.account_epoch
        self.execution_cursor = dict(end_marker.execution_cursor)
        self._trading_day = end_marker.trading_day
        self._has_cancel_on_disconnect = end_marker.has_cancel_on_disconnect
        reused_orders = [(self._table.orders[order_id], report)
                         for order_id, report in restatement.open_orders.items()
                         if not self._table.orders[order_id].matches_report(report)]
        self._table.resolve_orders(restatement.open_orders, end_marker.is_history_unavailable)
        for old_order, restated_order in reused_orders:
            self._replace_reused_order(old_order, restated_order)
        for report in restatement.live_reports:
            self._apply_report(report)
        self._set_ready(RecoveryOutcome.HISTORY_UNAVAILABLE if end_marker.is_history_unavailable
                        else RecoveryOutcome.COMPLETE)

    def _set_ready(self, outcome: RecoveryOutcome) -> None:
        self.is_ready = True
        self.is_unfenced = outcome is RecoveryOutcome.NOT_FENCED
        if not self.is_unfenced:
            self._deferred_mass_cancels.clear()
        symbols, self._pending_query_symbols = self._pending_query_symbols, deque()
        for symbol in symbols:
            self.query_balance(symbol)
        self._emit_event(AccountReady(self._index, outcome))
