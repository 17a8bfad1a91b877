"""Reads what a cluster has stored, in a form that every release must reproduce."""

from .risk_desk import RiskDesk
from .session import open_session
from .waiting import wait_until

ACCOUNT_IDS = [1, 2, 3, 4, 5, 1001]
KILLED_ACCOUNT_ID = 4
TRADE_COLUMNS = ["time", "account_id", "order_id", "symbol", "side", "quantity", "price",
                 "liquidity", "match_number"]


def select_fields(record, *names):
    return {name: record[name] for name in names}


def read_session_state(cluster, account_id):
    session = open_session(cluster, account_id)
    balance = session.query_balance()
    session.socket.close()
    return dict(open_orders=sorted(map(list, session.restated_orders.items())),
                next_order_id=session.next_order_id, balance=balance.balance,
                reserved=balance.reserved, filled=balance.filled)


def read_stored_state(cluster, trade_count):
    """Wait until the stream has `trade_count` reports: some were queued at an engine."""
    desk = RiskDesk(cluster)
    wait_until(lambda: len(desk.export_trades()) >= trade_count, f"{trade_count} trade reports")
    return dict(
        trades=[select_fields(row, *TRADE_COLUMNS) for row in desk.export_trades()],
        day=select_fields(desk.fetch_json("day show"), "day_number", "phase"),
        accounts=[select_fields(desk.fetch_json("account show", account_id), "account_id",
                                "balance", "filled", "killed", "limits", "restricted_symbols")
                  for account_id in ACCOUNT_IDS],
        instruments=[select_fields(instrument, "symbol", "lower_band", "upper_band", "halted")
                     for instrument in desk.fetch_json("instrument list")["instruments"]],
        login_accounts=desk.fetch_json("login show north")["account_ids"],
        audit=[select_fields(record, "time", "action", "request_id", "outcome")
               for record in desk.fetch_audit_records()],
        sessions=[read_session_state(cluster, account_id) for account_id in [1, 2, 3]])
