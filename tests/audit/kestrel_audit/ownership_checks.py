"""P2, P4, P5 and the kill switch: who may accept orders, and what a new session must restate."""

import itertools
from collections.abc import Callable

from .history import NEVER, Account, History, View
from .protocol import IMMEDIATE_OR_CANCEL, Report


def check_single_owner(history: History, account: Account) -> None:
    """Once a session is active, nothing sent afterwards under a lower epoch is accepted."""
    owners = account.list_owners()
    takeover_index = NEVER
    for view, successor in reversed(list(itertools.pairwise(owners))):
        history.check_rule("P2_epoch_is_unique", view.epoch != successor.epoch,
                           marker_index=view.marker_index)
        history.check_rule("P2_epoch_rises", successor.marker_index > view.start_index,
                           marker_index=view.marker_index)
        takeover_index = min(takeover_index, successor.marker_index,
                             *(index for index, _ in successor.list_live_acks()))
        check_no_accepts(history, "P2_stale_owner_accepts_nothing", view, takeover_index, NEVER)


def check_gaps(history: History, account: Account) -> None:
    for address, start_index, end_index in history.gaps:
        for view in account.views:
            if view.address == address:
                check_no_accepts(history, "P5_no_accept_during_gap", view, start_index, end_index)


def check_kill_switch(history: History, account: Account) -> None:
    reinstatements = account.list_applied_actions("reinstate")
    for kill, reinstatement in zip(account.list_applied_actions("kill"), reinstatements):
        for view in account.views:
            check_no_accepts(history, "killed_account_accepts_nothing", view, kill.end_index,
                             reinstatement.start_index)
    ack_indexes = account.get_ack_indexes()
    for action in account.list_applied_actions("kill", "cancel-orders"):
        open_ids = {order_id for view in account.views if view.start_index > action.end_index
                    for order_id in view.restated_quantities
                    if ack_indexes.get(order_id, NEVER) < action.start_index}
        history.check_rule("risk_desk_cancels_every_order", not open_ids, action=action,
                           order_ids=open_ids)


def check_no_accepts(history: History, rule: str, view: View, start_index: int,
                     end_index: int, is_selected: Callable[[int], bool] = bool) -> None:
    """Check that no selected order is sent after `start_index` and acked before `end_index`."""
    ack_indexes = {report.order_id: index for index, report in view.list_live_acks()}
    for order_id, send_index in view.send_indexes.items():
        if start_index < send_index < end_index and is_selected(order_id):
            history.check_rule(rule, ack_indexes.get(order_id, NEVER) >= end_index,
                               send_index=send_index, start_index=start_index)


def check_acked_orders_survive(history: History, account: Account) -> None:
    """The next session restates each acked order, less its trades and its possible cancels."""
    owners = account.list_owners()
    for view in account.views:
        for index, ack in view.reports:
            if not ack.is_ack:
                continue
            successor = next((owner for owner in owners
                              if owner.epoch > view.epoch or owner.start_index > index), None)
            if successor is None or (ack.is_restated and view.epoch == NEVER):
                continue
            minimum, maximum = compute_open_range(account, view, ack, successor)
            quantity = successor.restated_quantities.get(ack.order_id, 0)
            rule = "P4_acked_order_survives" if minimum > 0 else "closed_quantity_stays_closed"
            history.check_rule(rule, minimum <= quantity <= maximum, index=index,
                               marker_index=successor.marker_index, restated_quantity=quantity,
                               expected_range=(minimum, maximum))


def compute_open_range(account: Account, view: View, ack: Report,
                       successor: View) -> tuple[int, int]:
    """Return the bounds of the open quantity of `ack` at the fence of `successor`."""
    order = account.orders[ack.order_id]
    canceled_quantity, rejected_ids = 0, set()
    for _, report in view.reports:
        if report.original_id == ack.order_id:
            return 0, 0
        if report.kind == "canceled" and report.order_id == ack.order_id:
            canceled_quantity += report.quantity
        elif report.kind == "rejected":
            rejected_ids.add(report.order_id)
    if order.time_in_force == IMMEDIATE_OR_CANCEL:
        return 0, 0
    executed_quantity = sum(
        trade.quantity for trade in account.order_trades[ack.order_id]
        if trade.precedes_fence(successor.marker)
        and not (ack.is_restated and trade.precedes_fence(view.marker)))
    minimum = maximum = ack.quantity - executed_quantity - canceled_quantity
    for index, request in account.amendments[ack.order_id] + account.amendments[0]:
        is_rejected = (request.order_id in rejected_ids
                       and view.send_indexes.get(request.order_id) == index)
        if index > successor.marker_index or is_rejected:
            continue
        if request.kind in ("cancel", "modify"):
            minimum = min(minimum, max(0, request.quantity - executed_quantity))
        elif request.order_id > ack.order_id and request.symbol in ("", order.symbol):
            minimum = 0
    live_index = view.start_index if ack.is_restated else view.send_indexes[ack.order_id]
    actions = account.list_applied_actions("kill", "cancel-orders")
    actions += [action for action in account.band_changes if action.cancels_order(order)]
    if any(action.end_index > live_index and action.start_index < successor.marker_index
           for action in actions):
        minimum = 0
    return minimum, maximum


def check_unrestated_orders(history: History, account: Account) -> None:
    """An earlier session's order that was not restated is not live and never will be."""
    owners = account.list_owners()
    last_send_epochs = {order_id: view.epoch
                        for view in sorted(account.views, key=lambda view: view.epoch)
                        for order_id in view.send_indexes}
    last_restated_epochs = {order_id: view.epoch
                            for view in owners for order_id in view.restated_quantities}
    for order_id, epoch in last_send_epochs.items():
        view = next((owner for owner in owners
                     if owner.epoch > epoch and order_id not in owner.restated_quantities), None)
        if view is not None:
            has_traded = not all(trade.precedes_fence(view.marker)
                                 for trade in account.order_trades[order_id])
            is_restated = last_restated_epochs.get(order_id, 0) > view.epoch
            history.check_rule("P2_unrestated_order_is_dead", not has_traded and not is_restated,
                               order_id=order_id, marker_index=view.marker_index)
