"""Tests that a sum which does not fit is reported as unknown, and not as its maximum."""

from kestrel_client import AccountQueryResponse, Executed, parse_price
from kestrel_client.messages import AccountQuery
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_for_value

MAX_BALANCE = 10**14


def test_filled_is_exact_or_unknown(start_exchange):
    def trade_largest_orders(count):
        for _ in range(count):
            sessions.reverse()
            sessions[0].enter_order(999_999, side="S", symbol="BIG", price=price)
            sessions[1].execute_order(999_999, symbol="BIG", price=price)
            sessions[0].expect_report(Executed)

    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.apply_action("instrument add BIG 1 199000 --lower-band 199000 --upper-band 199000")
    for account_id in 1, 2:
        desk.apply_action(f"account set-balance {account_id} {10**12}")
        desk.apply_action(f"account set-mode {account_id} net")
    sessions, price = [open_session(cluster, 1), open_session(cluster, 2)], parse_price("199000")
    trade_largest_orders(2010)
    wait_for_value(lambda: desk.fetch_json("account balance 1")["filled"],
                   f"{2010 * 999_999 * 199_000}.0000")
    trade_largest_orders(2)
    wait_for_value(lambda: desk.fetch_json("account balance 1")["filled"], None)
    wait_for_value(lambda: desk.fetch_json("account show 1")["filled"], None)
    assert [account["filled"] for account in desk.fetch_json("account list")["accounts"]
            if account["account_id"] == 1] == [None]
    sessions[0].send_requests(AccountQuery(is_balance_query=True))
    response = sessions[0].expect_report(AccountQueryResponse)
    assert response.balance is not None and response.filled is None


def test_credit_of_a_firm_without_a_limit_is_exact_or_unknown(start_exchange):
    desk = RiskDesk(start_exchange())
    desk.apply_action("firm create north")
    credits = []
    for account_id in range(1, 6):
        desk.apply_action(f"account set-firm {account_id} north")
        desk.apply_action(f"account set-balance {account_id} {MAX_BALANCE - 1}")
        credits.append(desk.fetch_json("firm show north")["credit"])
    assert credits[3:] == [f"{4 * (MAX_BALANCE - 1)}.0000", None]
