"""Adds restated executions to their orders. Follows the rules of the C++ ExecutionAttribution."""

from typing import NamedTuple

from .messages import Accepted, AccountQueryResponse, Executed, ReplaceOrder
from .order_table import Order
from .values import MARKET_PRICES

_GENERATION_MASK = 0xFF << 48  # Of an epoch or a match number.


def _matches_terms(order: Order, report: Executed) -> bool:
    is_buy = order.side == "B"
    return (report.quantity <= order.open_quantity
            and (order.price in MARKET_PRICES
                 or (report.price <= order.price if is_buy else report.price >= order.price))
            and ((report.order_side or order.side) == "B") == is_buy
            and report.order_symbol in (None, order.symbol.rstrip(" ")))


def _matches_generation(report: Executed, epoch: int) -> bool:
    """Return True if `epoch` is 0, which means unknown."""
    return epoch == 0 or report.match_number & _GENERATION_MASK == epoch & _GENERATION_MASK


class PreviousSession(NamedTuple):
    """What the sender of the orders knows about its last recovered session."""

    trading_day: int  # 0 if unknown.
    epoch: int  # 0 if unknown.
    precedes_other_client: bool


class ExecutionAttribution:
    """Another client may have used an order's id, and an execution has no ClOrdID.

    `open_orders` and `end_marker` are of the new session.
    """

    def __init__(self, orders: dict[int, Order], previous_session: PreviousSession,
                 open_orders: dict[int, Accepted], end_marker: AccountQueryResponse) -> None:
        self._orders = orders
        self._trading_day, self._epoch, self._precedes_other_client = previous_session
        self._open_orders = open_orders
        self._end_marker = end_marker
        # No other client can use a lower id.
        self._highest_open_order_id = max(filter(self._is_still_open, open_orders), default=0)

    def attribute_execution(self, report: Executed) -> None:
        """Raise the order's `executed_quantity`, or set `has_ambiguous_execution`, or neither."""
        order = self._orders.get(report.order_id)
        if order is None or self._is_of_other_order(order, report):
            return
        if self._may_have_reused_id(order, report) and self._may_follow_other_client(report):
            order.has_ambiguous_execution = True
        else:
            order.executed_quantity += report.quantity
            order.open_quantity -= report.quantity

    def _is_still_open(self, order_id: int) -> bool:
        order, report = self._orders[order_id], self._open_orders.get(order_id)
        return report is not None and not order.is_provisional and order.matches_report(report)

    def _is_of_current_generation(self, report: Executed) -> bool:
        return _matches_generation(report, self._end_marker.account_epoch)

    def _is_of_other_order(self, order: Order, report: Executed) -> bool:
        request = order.pending_request
        if not _matches_terms(order, report) or not _matches_generation(report, self._epoch):
            return True
        if isinstance(request, ReplaceOrder) and self._is_still_open(request.original_order_id):
            return True
        if (report.is_of_current_day and self._is_of_current_generation(report)
                and report.order_id in self._open_orders):
            return not self._is_still_open(report.order_id)
        # An unanswered request may have arrived after a later open, but an answered one did not.
        day = self._end_marker.trading_day if report.is_of_current_day else report.execution_day
        return request is None and 0 < self._trading_day < day

    def _may_have_reused_id(self, order: Order, report: Executed) -> bool:
        if order.pending_request is not None:
            return (not report.is_of_current_day or not self._is_of_current_generation(report)
                    or report.order_id > self._highest_open_order_id)
        return (not report.is_of_current_day and report.execution_day == 0
                and (not self._is_of_current_generation(report)
                     or self._end_marker.trading_day != self._trading_day + 1))

    def _may_follow_other_client(self, report: Executed) -> bool:
        return self._precedes_other_client and not 0 < report.account_epoch <= self._epoch
