"""Runs every check on a record."""

from . import balance_checks, order_checks, ownership_checks
from .history import History
from .record import Event

ACCOUNT_CHECKS = [
    balance_checks.check_balances,
    balance_checks.check_exposure,
    balance_checks.check_final_probe,
    order_checks.check_acks,
    order_checks.check_request_order,
    order_checks.check_trades,
    order_checks.check_executions,
    ownership_checks.check_single_owner,
    ownership_checks.check_gaps,
    ownership_checks.check_kill_switch,
    ownership_checks.check_acked_orders_survive,
    ownership_checks.check_unrestated_orders,
]


def check_events(events: list[Event]) -> History:
    history = History(events)
    history.check_rule("record_has_accounts", bool(history.accounts))
    order_checks.check_matches(history)
    for account in history.accounts.values():
        if order_checks.check_reports_have_requests(history, account):
            for check in ACCOUNT_CHECKS:
                check(history, account)
    return history
