"""Runs every check on a record."""

from . import (balance_checks, cancel_checks, control_checks, login_checks, market_checks,
               order_checks, ownership_checks, record_checks, recovery_checks)
from .history import History
from .record import Event

ACCOUNT_CHECKS = [
    balance_checks.check_balances,
    balance_checks.check_exposure,
    balance_checks.check_final_probe,
    balance_checks.check_sequence_order,
    cancel_checks.check_cancels,
    control_checks.check_controls,
    control_checks.check_band_trades,
    login_checks.check_login_order,
    login_checks.check_lost_accounts,
    login_checks.check_early_orders,
    login_checks.check_early_rejects,
    order_checks.check_acks,
    order_checks.check_request_order,
    order_checks.check_trades,
    order_checks.check_executions,
    ownership_checks.check_single_owner,
    ownership_checks.check_gaps,
    ownership_checks.check_kill_switch,
    ownership_checks.check_acked_orders_survive,
    ownership_checks.check_unrestated_orders,
    record_checks.check_order_export,
    recovery_checks.check_restated_order,
    recovery_checks.check_plain_executions,
    recovery_checks.check_next_order_ids,
    recovery_checks.check_plain_resends,
    recovery_checks.check_plain_markers,
]


def check_events(events: list[Event]) -> History:
    history = History(events)
    history.check_rule("record_has_accounts", bool(history.accounts))
    order_checks.check_matches(history)
    order_checks.check_timestamps(history)
    for account in history.accounts.values():
        if order_checks.check_reports_have_requests(history, account):
            for check in ACCOUNT_CHECKS:
                check(history, account)
    market_checks.check_market(history, events)
    return history
