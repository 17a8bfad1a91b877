"""A restriction, limit, band or suspension binds from its confirmation until it is lifted."""

from .history import Account, Action, History
from .ownership_checks import check_no_accepts
from .protocol import Request


def is_outside_band(control: Action, symbol: str, price: int) -> bool:
    lower, upper = control.get_band()
    return symbol == control.arguments["symbol"] and not lower <= price <= upper


def is_forbidden(control: Action, order: Request) -> bool:
    if control.name == "firm/suspend":
        return True
    if control.name == "restrict":
        return bool(order.symbol == control.arguments["symbol"])
    if control.name == "set-limits":
        return bool(order.quantity > control.arguments["max_order_quantity"])
    return is_outside_band(control, order.symbol, order.price)


def check_controls(history: History, account: Account) -> None:
    actions = (account.list_applied_actions("restrict", "unrestrict", "set-limits")
               + account.band_changes + account.firm_changes)
    for control, lift in zip(actions[::2], actions[1::2]):
        for view in account.views:
            check_no_accepts(history, "confirmed_control_binds", view, control.end_index,
                             lift.start_index,
                             lambda order_id: is_forbidden(control, account.orders[order_id]))


def check_band_trades(history: History, account: Account) -> None:
    """An order that is sent and acked while a band is set takes no liquidity outside it."""
    for control, lift in zip(account.band_changes[::2], account.band_changes[1::2]):
        acks = [report for view in account.views for index, report in view.list_live_acks()
                if view.send_indexes[report.order_id] > control.end_index
                and index < lift.start_index and report.symbol == control.arguments["symbol"]]
        for ack in acks:
            trades = [trade for trade in account.order_trades[ack.order_id]
                      if trade.is_taker and is_outside_band(control, trade.symbol, trade.price)]
            history.check_rule("trade_within_band", not trades, trades=trades)
