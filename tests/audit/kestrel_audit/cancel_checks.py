"""No Cancel, Modify or Mass Cancel is dropped or overtaken."""

from collections import defaultdict
from dataclasses import dataclass

from .history import Account, History, View
from .protocol import Report, Request


@dataclass
class Reduction:
    send_index: int
    order_id: int
    max_quantity: int


class ReductionTracker:
    """The reductions that one view has sent on its current connection, by symbol."""

    def __init__(self, account: Account, view: View) -> None:
        self._account = account
        self._order_ids = set(view.restated_quantities)
        # A Mass Cancel whose number another session has passed is a resend.
        self._mass_cancel_ids = {report.order_id for _, report in view.reports
                                 if report.kind == "mass_cancel"}
        self.reductions: dict[str, list[Reduction]] = defaultdict(list)

    def apply_request(self, index: int, request: Request) -> None:
        orders = self._account.orders
        if request.kind in ("enter", "replace"):
            # If this is a resend, the first copy may have been lost with its connection.
            self._order_ids.add(request.order_id)
            self.reductions[request.symbol] = [item for item in self.reductions[request.symbol]
                                               if item.order_id != request.order_id]
        elif request.kind in ("cancel", "modify") and request.original_id in self._order_ids:
            self.reductions[orders[request.original_id].symbol].append(
                Reduction(index, request.original_id, request.quantity))
        elif request.kind == "mass_cancel" and request.order_id in self._mass_cancel_ids:
            for order_id in self._order_ids:
                if request.symbol in ("", orders[order_id].symbol):
                    self.reductions[orders[order_id].symbol].append(Reduction(index, order_id, 0))

    def pop_reductions(self, symbol: str, end_index: int) -> list[Reduction]:
        reductions = self.reductions[symbol]
        self.reductions[symbol] = [item for item in reductions if item.send_index >= end_index]
        return [item for item in reductions if item.send_index < end_index]


def check_cancels(history: History, account: Account) -> None:
    """An engine keeps an account's order, so an ack follows the effects of earlier reductions."""
    for view in account.views:
        tracker = ReductionTracker(account, view)
        open_quantities: dict[int, int] = defaultdict(int)
        events: dict[int, Request | Report | None] = dict.fromkeys(view.connect_indexes)
        events.update([*view.requests, *view.reports])
        for index, event in sorted(events.items()):
            if event is None:
                tracker.reductions.clear()  # The gateway may not have received them.
            elif isinstance(event, Request):
                tracker.apply_request(index, event)
            elif event.is_ack:
                open_quantities[event.original_id] = 0
                open_quantities[event.order_id] = event.quantity
                # A plain session's restatement may withhold the reports of restated orders.
                if event.is_restated or (view.is_plain and index < view.plain_marker_index):
                    continue
                for item in tracker.pop_reductions(event.symbol, view.send_indexes[event.order_id]):
                    history.check_rule("reduction_precedes_later_ack",
                                       open_quantities[item.order_id] <= item.max_quantity,
                                       index=index, reduction=item)
            elif event.kind in ("canceled", "executed") and not event.is_restated:
                open_quantities[event.order_id] -= event.quantity
