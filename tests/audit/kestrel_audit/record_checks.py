"""The order export has what the clients saw, and nothing that they did not ask for."""

from collections import Counter

from .history import Account, History
from .risk_desk import parse_amount


def compute_closed_remainders(account: Account) -> dict[int, int]:
    """Return the unexecuted quantity of each order that the export shows executed and closed."""
    remainders: dict[int, int] = {}
    executed_ids, closed_ids = set(), set()
    for row in account.order_rows:
        order_id = int(row["order_id"])
        if row["event"] in ("accepted", "replaced"):
            remainders[order_id] = int(row["quantity"])
            closed_ids.add(int(row["original_order_id"] or 0))
        elif row["event"] == "executed":
            remainders[order_id] = remainders.get(order_id, 0) - int(row["quantity"])
            executed_ids.add(order_id)
        if row["open_quantity"] == "0":
            closed_ids.add(order_id)
    return {order_id: remainders[order_id] for order_id in executed_ids & closed_ids}


def check_order_export(history: History, account: Account) -> None:
    rows = account.order_rows
    exported = Counter((row["event"], int(row["order_id"]), int(row["quantity"] or 0),
                        int(row["match_number"] or 0)) for row in rows)
    received: Counter[tuple[str, int, int, int]] = Counter()
    remainders = compute_closed_remainders(account)
    sender_counts = Counter(order_id for view in account.views for order_id in view.send_indexes)
    for view in account.views:
        for _, report in view.reports:
            # The gateway itself answers the resend of another session's executed, closed order.
            if (report.kind == "canceled" and report.reason == ord("Z")
                    and report.order_id in view.send_indexes and sender_counts[report.order_id] > 1
                    and remainders.get(report.order_id) == report.quantity):
                continue
            # A Modified has become a cancel without a reason.
            is_engine_report = report.is_ack or report.match_number or (
                report.kind == "canceled" and report.reason)
            if is_engine_report and not report.is_restated:
                received[report.kind, report.order_id, report.quantity, report.match_number] += 1
    history.check_rule("order_export_has_every_report", received <= exported,
                       account_id=account.account_id, missing=list(received - exported)[:5])
    history.check_rule(
        "order_export_equals_trade_export",
        sorted((int(row["match_number"]), int(row["order_id"]), int(row["quantity"]),
                parse_amount(row["price"])) for row in rows if row["event"] == "executed")
        == sorted((trade.match_number, trade.order_id, trade.quantity, trade.price)
                  for trade in account.trades), account_id=account.account_id)
    check_open_quantities(history, account)


def check_open_quantities(history: History, account: Account) -> None:
    """Each row continues the previous one of its order, so no event between them is missing."""
    open_quantities: dict[int, int] = {}
    for row in account.order_rows:
        if not row["open_quantity"]:
            continue
        order_id, quantity = int(row["order_id"]), int(row["quantity"])
        previous_quantity = open_quantities.get(order_id, 0)
        if row["event"] in ("accepted", "replaced"):
            original_quantity = open_quantities.pop(int(row["original_order_id"] or 0), 0)
            is_valid = (order_id in account.orders and order_id not in open_quantities
                        and (original_quantity > 0) == (row["event"] == "replaced"))
            expected_quantity = quantity
        else:
            is_valid = previous_quantity > 0
            expected_quantity = (quantity if row["event"] == "modified"
                                 else previous_quantity - quantity)
        open_quantities[order_id] = int(row["open_quantity"])
        history.check_rule("order_export_has_no_hole",
                           is_valid and open_quantities[order_id] == expected_quantity, row=row)
