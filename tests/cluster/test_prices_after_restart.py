"""Tests that `market prices` and `market depth` keep the trades that precede a checkpoint."""

from kestrel_client import Executed, parse_price
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import wait_for_value
from test_market_data import SMALL_LOGS


def test_restart_keeps_the_recent_trades(start_exchange):
    cluster = start_exchange(*SMALL_LOGS)
    desk = RiskDesk(cluster)
    buyer, seller = open_session(cluster, 1), open_session(cluster, 2)
    for quantity, price in (3, "101"), (5, "102"), (7, "103"):
        buyer.enter_order(quantity + 1, symbol="SYM002", price=parse_price(price))
        seller.execute_order(quantity, side="S", symbol="SYM002", price=parse_price(price))
        match_number = buyer.expect_report(Executed).match_number
    desk.apply_action("trades break", match_number, "--reason", "test")
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(80_000)

    def fetch_views():
        return desk.fetch_json("market prices"), desk.fetch_json("market depth SYM002")

    expected_views = fetch_views()
    assert [trade["quantity"] for trade in expected_views[1]["trades"]] == [5, 3]
    cluster.run_command("down")
    cluster.start_nodes()
    wait_for_value(fetch_views, expected_views)
    open_session(cluster, 2).execute_order(1, side="S", symbol="SYM002")
    assert [trade["quantity"] for trade in fetch_views()[1]["trades"]] == [1, 5, 3]
