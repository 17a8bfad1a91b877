"""Tests the sums that exceed the maximum of a ledger's `filled`."""

import pytest

from kestrel_client import AccountQueryResponse, Executed, parse_price
from kestrel_client.messages import AccountQuery
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_for_value

MAX_BALANCE = 10**14


def open_net_sessions(cluster, desk):
    desk.apply_action("instrument add BIG 1 199000 --lower-band 199000 --upper-band 199000")
    for account_id in 1, 2:
        desk.apply_action(f"account set-balance {account_id} {10**12}")
        desk.apply_action(f"account set-mode {account_id} net")
    return [open_session(cluster, 1), open_session(cluster, 2)]


def trade_largest_orders(sessions, count):
    """Return the last match number."""
    price = parse_price("199000")
    for _ in range(count):
        sessions.reverse()
        sessions[0].enter_order(999_999, side="S", symbol="BIG", price=price)
        execution = sessions[1].execute_order(999_999, symbol="BIG", price=price)
        sessions[0].expect_report(Executed)
    return execution.match_number


def query_balance(session):
    session.send_requests(AccountQuery(is_balance_query=True))
    return session.expect_report(AccountQueryResponse)


@pytest.mark.xfail(reason="net_filled_saturates: OUCH omits Filled from 4 x 10^14",
                   strict=True, raises=pytest.fail.Exception)
def test_filled_is_exact_in_ouch(start_exchange):
    cluster = start_exchange()
    sessions = open_net_sessions(cluster, RiskDesk(cluster))
    trade_largest_orders(sessions, 2020)  # The sum still fits 64 bits.
    filled = query_balance(sessions[0]).filled
    if filled is None:
        pytest.fail("the response has no Filled")
    assert filled == 2020 * 999_999 * parse_price("199000")


def test_filled_is_exact(start_exchange):
    def format_filled(trade_count):
        return f"{trade_count * 999_999 * 199_000}.0000"

    cluster = start_exchange()
    desk = RiskDesk(cluster)
    sessions = open_net_sessions(cluster, desk)
    trade_largest_orders(sessions, 2010)
    wait_for_value(lambda: desk.fetch_json("account balance 1")["filled"], format_filled(2010))
    match_number = trade_largest_orders(sessions, 2990)  # The sum no longer fits 64 bits.
    wait_for_value(lambda: desk.fetch_json("account balance 1")["filled"], format_filled(5000))
    account = desk.fetch_json("account show 1")
    row = desk.fetch_json("account list --limit 1")["accounts"][0]
    assert {view["filled"] for view in (account, account["owner"], row)} == {format_filled(5000)}
    response = query_balance(sessions[0])
    assert response.balance is not None and response.filled is None

    desk.apply_action("trades break --reason error", match_number)
    desk.end_day()
    desk.apply_action("account set-mode 1 gross")
    closed_account = desk.fetch_json("account show 1")
    assert closed_account["filled"] == closed_account["buy_exposure"] == format_filled(4999)
    desk.start_day()
    assert [desk.fetch_json("account balance 1", *options)["filled"] for options in [
        [], ["--sequence", account["sequence"]]]] == ["0.0000", format_filled(5000)]


def test_credit_of_a_firm_without_a_limit_is_exact(start_exchange):
    desk = RiskDesk(start_exchange())
    desk.apply_action("firm create north")
    credits = []
    for account_id in range(1, 11):
        desk.apply_action(f"account set-firm {account_id} north")
        desk.apply_action(f"account set-balance {account_id} {MAX_BALANCE - 1}")
        credits.append(desk.fetch_json("firm show north")["credit"])
    assert credits == [f"{count * (MAX_BALANCE - 1)}.0000" for count in range(1, 11)]
