"""One account's open orders and unanswered requests."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

from .events import Event, OrderResolution, ResolvedState
from .messages import (
    Accepted, Canceled, EnterOrder, Executed, MassCancel, MassCancelResponse, Modified, Rejected,
    Replaced, ReplaceOrder, Report,
)
from .values import MARKET_PRICES

NO_CANCEL = 2**32 - 1


@dataclass
class Order:
    symbol: str = ""
    side: str = ""
    open_quantity: int = 0
    executed_quantity: int = 0  # Of the replace chain.
    price: int = 0
    client_order_id: str = ""
    modified_side: str = ""  # Of the newest Modify, until it is confirmed.
    has_overlapping_modifies: bool = False  # A side change followed one that was unanswered.
    cancel_quantity: int = NO_CANCEL  # The lowest open quantity that a cancel has requested.
    pending_request: EnterOrder | ReplaceOrder | MassCancel | None = None
    pending_replace_ids: list[int] = field(default_factory=list)
    is_provisional: bool = False  # Known only from a restatement that has not been delivered.
    has_ambiguous_execution: bool = False  # A restated one may be of another order with this id.
    may_precede_open: bool = False  # Older than System Event S, and not accepted after it.
    precedes_other_client: bool = False  # Until a restatement identifies it by its reference.
    sent_side: str = ""  # Once every sent Modify has applied; empty for `side`.
    unanswered_side_change_count: int = 0  # Sent in the current session.
    order_reference: int = 0  # Unique across days; 0 until the order is answered.

    def record_sent_side(self, side: str) -> None:
        if side != (self.sent_side or self.side):
            self.unanswered_side_change_count += 1
        self.sent_side = side

    def apply_reported_side(self, side: str) -> None:
        """`side` is that of a Modified."""
        if side == self.side:
            return
        self.side = side
        # No single change leads from `side` to itself, so the gateway has merged the last two.
        if self.unanswered_side_change_count <= (2 if side == self.sent_side else 1):
            self.sent_side, self.unanswered_side_change_count = side, 0
        else:
            self.unanswered_side_change_count -= 1

    def clear_confirmed_modify(self) -> None:
        """Call when the gateway has reported `side`. A resend could undo another login's Modify."""
        if not self.has_pending_side_change():
            self.modified_side = ""

    def has_pending_side_change(self) -> bool:
        """After an interrupted restatement, `sent_side` is newer than `side`."""
        return (self.unanswered_side_change_count > 0
                or (self.modified_side != "" and (self.modified_side != self.side
                                                  or self.sent_side not in ("", self.side))))

    def has_pending_reduction(self) -> bool:
        return self.cancel_quantity < self.open_quantity or self.has_pending_side_change()

    def matches_filter(self, request: MassCancel) -> bool:
        return (not isinstance(self.pending_request, MassCancel)
                and request.symbol in ("", self.symbol)
                and request.side_filter in (None, self.modified_side or self.side))

    def matches_report(self, report: Accepted) -> bool:
        """As `may_match_report`, but after another client only a reference identifies an order."""
        return (self.may_match_report(report)
                and (self.pending_request is None or not self.precedes_other_client))

    def may_match_report(self, report: Accepted) -> bool:
        """Another day, or another client of the account, may have used this order's id."""
        if self.order_reference not in (0, report.order_reference):
            return False
        is_same_price = self.price == report.price or {self.price, report.price} == MARKET_PRICES
        return is_same_price and (
            (self.symbol.rstrip(" "), self.client_order_id.rstrip(" "), self.side == "B")
            == (report.symbol, report.client_order_id, report.side == "B"))


def make_restated_order(report: Accepted) -> Order:
    return Order(report.symbol, report.side, report.quantity, report.executed_quantity,
                 report.price, report.client_order_id, order_reference=report.order_reference)


class OrderTable:
    """Applies reports to `orders`, and emits a resolution for each request that gets no reply."""

    def __init__(self, account_index: int, emit_event: Callable[[Event], None]) -> None:
        self.orders: dict[int, Order] = {}
        # The original order id of each replace whose failure the application may not have seen.
        self.failed_replaces: dict[int, int] = {}
        self._account_index = account_index
        self._emit_event = emit_event

    def has_order_dependent_requests(self) -> bool:
        """Return whether a side change is pending beside another, a Replace or a Mass Cancel."""
        orders = self.orders.values()
        if any(order.unanswered_side_change_count > 1 for order in orders):
            return True
        return (any(order.modified_side not in ("", order.side) or order.has_overlapping_modifies
                    or order.unanswered_side_change_count > 0 for order in orders)
                and any(isinstance(order.pending_request, (ReplaceOrder, MassCancel))
                        for order in orders))

    def find_cancel_target(self, order_id: int) -> int:
        """Return the id of the order that `order_id` has failed to replace, or else `order_id`."""
        target_id = order_id
        while target_id not in self.orders and target_id in self.failed_replaces:
            target_id = self.failed_replaces[target_id]
        return target_id if target_id in self.orders else order_id

    def insert_request(self, request: EnterOrder | ReplaceOrder | MassCancel) -> None:
        if isinstance(request, EnterOrder):
            order = Order(request.symbol, request.side, request.quantity, 0, request.price,
                          request.client_order_id)
        elif isinstance(request, ReplaceOrder):
            original = self.orders[request.original_order_id]
            original.pending_replace_ids.append(request.order_id)
            order = Order(original.symbol, original.modified_side or original.side,
                          request.quantity, 0, request.price, request.client_order_id)
        else:
            order = Order()
        order.pending_request = request
        self.orders[request.order_id] = order

    def apply_report(self, report: Report) -> None:
        order_id = getattr(report, "order_id", 0)
        order = self.orders.get(order_id)
        if order is None:
            return
        if isinstance(report, (Accepted, Replaced)):
            self._clear_pending_request(order)
            order.may_precede_open = False
            order.order_reference = report.order_reference
            order.open_quantity = report.quantity if report.state == "L" else 0
            if isinstance(report, Replaced):
                original = self._close_order(report.original_order_id)
                order.executed_quantity = original.executed_quantity
        elif isinstance(report, Executed):
            order.executed_quantity += report.quantity
            order.open_quantity -= report.quantity
        elif isinstance(report, Modified):
            order.apply_reported_side(report.side)
            order.clear_confirmed_modify()
            order.open_quantity = report.quantity
        elif isinstance(report, Canceled):
            order.open_quantity -= report.quantity
        elif isinstance(report, (Rejected, MassCancelResponse)) and order.pending_request:
            order.open_quantity = 0
        if order.open_quantity <= 0:
            self._close_order(order_id)

    def resolve_orders(self, restated_orders: dict[int, Accepted],
                       is_history_unavailable: bool) -> None:
        """Emit the outcome of each entry, and keep only `restated_orders`."""
        open_orders = {}
        reused_ids = set()
        for order_id, order in sorted(self.orders.items()):
            request = order.pending_request
            report = restated_orders.get(order_id)
            is_open = report is not None and order.matches_report(report)
            if report is not None and not is_open:
                order.has_ambiguous_execution |= order.may_match_report(report)
            may_have_executed = is_history_unavailable or order.has_ambiguous_execution
            closed_state = ResolvedState.UNKNOWN if may_have_executed else ResolvedState.NOT_LIVE
            resolution = OrderResolution(
                self._account_index, order_id, closed_state, was_unanswered=request is not None)
            has_executed = order.executed_quantity > 0
            if isinstance(request, ReplaceOrder):
                # The original has a lower id, so it already holds the total of its chain.
                original = self.orders[request.original_order_id]
                order.executed_quantity += original.executed_quantity
                order.has_ambiguous_execution |= original.has_ambiguous_execution
            if has_executed:
                state = (ResolvedState.UNKNOWN if order.has_ambiguous_execution
                         else ResolvedState.EXECUTED)
                resolution = replace(resolution, state=state,
                                     executed_quantity=order.executed_quantity)
            # A provisional order's quantities are of another fence, and were never delivered.
            if not is_open and not order.is_provisional:
                self._record_failed_replace(order)
                self._emit_event(resolution)
            if report is None:
                continue
            open_orders[order_id] = make_restated_order(report)
            if is_open:
                open_orders[order_id].cancel_quantity = order.cancel_quantity
                open_orders[order_id].modified_side = order.modified_side
                open_orders[order_id].sent_side = order.sent_side
                open_orders[order_id].unanswered_side_change_count = (
                    order.unanswered_side_change_count)
                open_orders[order_id].clear_confirmed_modify()
            else:
                reused_ids.add(order_id)
            self._emit_event(OrderResolution(
                self._account_index, order_id, ResolvedState.OPEN, report.quantity,
                report.executed_quantity, is_open and resolution.was_unanswered, report))
        self.orders = open_orders
        self.failed_replaces = {
            replace_id: target_id for replace_id in self.failed_replaces
            if (target_id := self.find_cancel_target(replace_id)) != replace_id
            and target_id not in reused_ids}

    def _record_failed_replace(self, order: Order) -> None:
        if isinstance(request := order.pending_request, ReplaceOrder):
            self.failed_replaces[request.order_id] = request.original_order_id

    def _clear_pending_request(self, order: Order) -> None:
        request, order.pending_request = order.pending_request, None
        if isinstance(request, ReplaceOrder):
            self.orders[request.original_order_id].pending_replace_ids.remove(request.order_id)

    def _close_order(self, order_id: int) -> Order:
        """Remove the order and, transitively, its pending replaces, which cannot succeed now."""
        order = self.orders.pop(order_id)
        self._record_failed_replace(order)
        self._clear_pending_request(order)
        failed_ids = order.pending_replace_ids
        while failed_ids:
            failed_id = failed_ids.pop(0)
            self._record_failed_replace(self.orders[failed_id])
            failed_ids += self.orders.pop(failed_id).pending_replace_ids
            self._emit_event(OrderResolution(self._account_index, failed_id, was_unanswered=True))
        return order
