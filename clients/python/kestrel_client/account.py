"""One account of a session: its requests, execution cursor and recovery."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

from . import ouch
from .errors import NotReadyError, UnknownOrderError
from .events import AccountReady, Event, RecoveryOutcome
from .messages import (
    Accepted, AccountQuery, AccountQueryResponse, Canceled, CancelOrder, EnterOrder, Executed,
    ExecutionCursor, MassCancel, Rejected, ReplaceOrder, Report, Request,
)
from .order_table import OrderTable, make_restated_order

_ENGINE_ID_SHIFT = 56  # The top byte of a match number is the engine id.


@dataclass
class _Restatement:
    """The reports of a new session that precede the account's end marker."""

    open_orders: dict[int, Accepted] = field(default_factory=dict)
    missed_executions: list[Executed] = field(default_factory=list)
    live_reports: list[Report] = field(default_factory=list)


class Account:
    """`send_request` raises for an unencodable request, so each request calls it first."""

    def __init__(self, account_index: int, send_request: Callable[[Request], None],
                 emit_event: Callable[[Event], None]) -> None:
        self.next_order_id = 1
        self.execution_cursor: ExecutionCursor | None = None
        self.is_ready = False
        self.is_unfenced = False
        self._index = account_index
        self._send_request = send_request
        self._emit_event = emit_event
        self._table = OrderTable(account_index, emit_event)
        self._restatement: _Restatement | None = None
        self._deferred_mass_cancels: set[MassCancel] = set()
        self._pending_balance_query_count = 0

    def is_resumable(self) -> bool:
        """An unanswered query has no id, so a second answer to it could not be recognized."""
        return self.is_ready and not self.is_unfenced and self._pending_balance_query_count == 0

    def submit_request(self, request: EnterOrder | ReplaceOrder | MassCancel) -> int:
        """Send a numbered request and return its id. An `order_id` of 0 selects the next one."""
        self._require_ready()
        orders = self._table.orders
        if isinstance(request, ReplaceOrder) and request.original_order_id not in orders:
            raise UnknownOrderError(f"order {request.original_order_id} is not open")
        request = replace(request, order_id=request.order_id or self.next_order_id)
        if request.order_id < self.next_order_id:
            raise ValueError(f"order_id {request.order_id} is below {self.next_order_id}")
        self._send_request(request)
        self._table.insert_request(request)
        self.next_order_id = request.order_id + 1
        return request.order_id

    def cancel_order(self, order_id: int, quantity: int) -> None:
        order = self._table.orders.get(order_id)
        if order is None:
            self._require_ready()
        self._send_cancel(order_id, quantity)
        if order is not None:
            order.cancel_quantity = min(order.cancel_quantity, quantity)

    def cancel_orders(self, request: MassCancel) -> int:
        if self.is_ready:
            request_id = self.submit_request(request)
        else:
            ouch.encode_message(request)  # Validates the filter.
            request_id = 0
            self._deferred_mass_cancels.add(request)
        # The reply shows receipt, not completion, so each order records its own pending cancel.
        for order_id, order in self._table.orders.items():
            if order.matches_filter(request):
                order.cancel_quantity = 0
                if not self.is_ready:
                    self._send_cancel(order_id, 0)
        return request_id

    def query_balance(self) -> None:
        self._require_ready()
        self._send_request(AccountQuery(is_balance_query=True, account_index=self._index))
        self._pending_balance_query_count += 1

    def on_session_start(self) -> None:
        self._restatement = _Restatement()
        self._send_request(AccountQuery(
            is_restated=True, execution_cursor=self.execution_cursor, account_index=self._index))

    def on_session_resume(self) -> None:
        # The gateway drops an order id that it has seen, and a cancel is idempotent.
        for order_id, order in sorted(self._table.orders.items()):
            if order.pending_request is not None:
                self._send_request(order.pending_request)
            if order.cancel_quantity < order.open_quantity:
                self._send_cancel(order_id, order.cancel_quantity)
        self._set_ready(RecoveryOutcome.COMPLETE)

    def on_disconnect(self) -> None:
        """Discard an unfinished restatement, of which the application has seen nothing."""
        self.is_ready = False
        self.is_unfenced = False
        self._restatement = None

    def on_report(self, report: Report) -> None:
        if self._restatement is None:
            self._apply_report(report)
        elif isinstance(report, AccountQueryResponse):
            self._finish_recovery(self._restatement, report)
        elif isinstance(report, Accepted) and report.is_restated:
            self._restatement.open_orders[report.order_id] = report
            self._send_pending_cancel(report)
        elif isinstance(report, Executed) and report.is_restated:
            self._restatement.missed_executions.append(report)
        else:
            self._restatement.live_reports.append(report)

    def _require_ready(self) -> None:
        if not self.is_ready:
            raise NotReadyError(f"account_index {self._index} is not ready")

    def _send_cancel(self, order_id: int, quantity: int) -> None:
        self._send_request(CancelOrder(order_id, quantity, account_index=self._index))

    def _apply_report(self, report: Report) -> None:
        is_query_reject = isinstance(report, Rejected) and report.order_id == 0
        if isinstance(report, AccountQueryResponse) or is_query_reject:
            if self._pending_balance_query_count == 0:
                return
            self._pending_balance_query_count -= 1
        elif isinstance(report, Executed):
            if self.is_unfenced or self.execution_cursor is None:
                return  # Its offset from the cursor is unknown. The next session restates it.
            engine_id = report.match_number >> _ENGINE_ID_SHIFT
            self.execution_cursor[engine_id] = self.execution_cursor.get(engine_id, 0) + 1
        elif isinstance(report, Canceled) and self.is_unfenced:
            return  # The application has not seen the restatement. The next session resolves it.
        elif isinstance(report, Rejected) and self._is_resolved(report.order_id):
            return  # A replace whose original order closed first already has its outcome.
        self._emit_event(report)
        self._table.apply_report(report)

    def _is_resolved(self, order_id: int) -> bool:
        return order_id < self.next_order_id and order_id not in self._table.orders

    def _send_pending_cancel(self, report: Accepted) -> None:
        """Cancel at once: the end marker waits for every engine, and one may be down."""
        order = self._table.orders.setdefault(report.order_id, make_restated_order(report))
        if any(map(order.matches_filter, self._deferred_mass_cancels)):
            order.cancel_quantity = 0
        if order.cancel_quantity < report.quantity:
            self._send_cancel(report.order_id, order.cancel_quantity)

    def _finish_recovery(self, restatement: _Restatement, end_marker: AccountQueryResponse) -> None:
        self._restatement = None
        self.next_order_id = max(self.next_order_id, end_marker.next_order_id)
        if end_marker.execution_cursor is None:
            self._set_ready(RecoveryOutcome.NOT_FENCED)
            return
        for execution in restatement.missed_executions:
            self._emit_event(execution)
            if order := self._table.orders.get(execution.order_id):
                order.executed_quantity += execution.quantity
        self.execution_cursor = dict(end_marker.execution_cursor)
        self._table.resolve_orders(restatement.open_orders)
        for report in restatement.live_reports:
            self._apply_report(report)
        self._set_ready(RecoveryOutcome.HISTORY_UNAVAILABLE if end_marker.is_history_unavailable
                        else RecoveryOutcome.COMPLETE)

    def _set_ready(self, outcome: RecoveryOutcome) -> None:
        self.is_ready = True
        self.is_unfenced = outcome is RecoveryOutcome.NOT_FENCED
        self._deferred_mass_cancels.clear()
        query_count, self._pending_balance_query_count = self._pending_balance_query_count, 0
        for _ in range(query_count):
            self.query_balance()
        self._emit_event(AccountReady(self._index, outcome))
