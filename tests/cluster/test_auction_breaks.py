"""Tests `market prices` after breaks of auctions' matches."""

import pytest

from kestrel_client import Executed
from support.cluster import kill_nodes
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, SYMBOLS, open_session
from support.waiting import wait_for_value


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def run_auction(cluster, symbol, match_count):
    """Return the match numbers. Each match has 1 share."""
    desk = RiskDesk(cluster)
    desk.run_command("instrument call", symbol)
    buyer, seller = open_session(cluster, 10), open_session(cluster, 11)
    for _ in range(match_count):
        buyer.enter_order(1, symbol=symbol)
    seller.enter_order(match_count, side="S", symbol=symbol)
    desk.run_command("instrument uncross", symbol)
    return [buyer.expect_report(Executed).match_number for _ in range(match_count)]


def break_trades(cluster, match_numbers):
    for match_number in match_numbers:
        RiskDesk(cluster).run_command("trades break", match_number, "--reason=error")


def fetch_last_trades(cluster):
    rows = RiskDesk(cluster).fetch_json("market prices --timeout=15")["prices"]
    return [(row["last"], row["last_quantity"]) for row in rows]


def test_prices_without_a_quorum_wait_once_and_keep_the_breaks_already_read(cluster):
    first_numbers = [run_auction(cluster, symbol, 2)[0] for symbol in SYMBOLS[:7]]
    break_trades(cluster, first_numbers[:1])
    wait_for_value(lambda: fetch_last_trades(cluster)[0], ("100.0000", 1))
    break_trades(cluster, first_numbers[1:])
    kill_nodes(cluster.get_nodes("sequencer"))
    # A wait of 3 s for each of the 6 rows would exceed the command's timeout.
    wait_for_value(lambda: fetch_last_trades(cluster)[:7], [("100.0000", 1)] + 6 * [(None, None)])


def test_wholly_broken_large_auction_is_not_the_last_trade(cluster):
    run_auction(cluster, SYMBOLS[0], 3)
    break_trades(cluster, run_auction(cluster, SYMBOLS[0], 130))
    wait_for_value(lambda: fetch_last_trades(cluster)[0], ("100.0000", 3))


def test_break_of_an_auction_that_the_feed_no_longer_lists_changes_no_other(cluster):
    def fetch_oldest_trade():
        return RiskDesk(cluster).fetch_json("market depth", SYMBOLS[0])["trades"][-1]

    first_numbers = run_auction(cluster, SYMBOLS[0], 2)
    second_numbers = run_auction(cluster, SYMBOLS[0], 5)
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(2 * 31)
    break_trades(cluster, [*first_numbers, second_numbers[0]])
    wait_for_value(lambda: fetch_oldest_trade()["quantity"], 4)
