"""Tests `instrument set-tick` and `instrument delist`, through failovers and a new generation."""

import pytest

from kestrel_client import (
    Client, Executed, RejectReason, SessionConfig, TradingStatus, parse_price,
)
from support.feed import describe_messages, fetch_feeds, request_session
from support.recovery import start_new_generation
from support.session import SYMBOLS, get_credentials, open_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value

SYMBOL = SYMBOLS[0]


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def trade_once(cluster, price):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    buyer.enter_order(1, price=parse_price(price))
    seller.execute_order(1, side="S", price=parse_price(price))
    return buyer.expect_report(Executed).match_number


def fetch_feed_messages(desk):
    return [message for message in describe_messages(request_session(fetch_feeds(desk)[0]))
            if SYMBOL in message]


def restart_in_new_generation(cluster):
    cluster.run_command("down")
    start_new_generation(cluster)


def test_tick_changes_between_days_and_the_auction_price_follows(cluster, desk):
    trade_once(cluster, "100.37")
    desk.expect_refusal("wrong_market_phase", "instrument set-tick", SYMBOL, "0.25")
    desk.end_day()
    desk.expect_refusal("invalid_argument", "instrument set-tick", SYMBOL, "60")
    desk.apply_action("instrument set-tick", SYMBOL, "0.25")
    desk.apply_action("instrument call", SYMBOL)
    cluster.find_leader("engine-0").kill()
    desk.start_day()
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    buyer.expect_order_reject(RejectReason.INVALID_TICK, price=parse_price("100.37"))
    buyer.enter_order(1, price=parse_price("101"))
    seller.enter_order(1, side="S", price=parse_price("99"))
    assert desk.apply_action("instrument uncross", SYMBOL)["auction_price"] == "100.2500"

    desk.end_day()
    desk.apply_action("instrument set-tick", SYMBOL, "0.001")
    restart_in_new_generation(cluster)
    desk.start_day()
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    for price in ["100.001", "100.002"]:
        buyer.enter_order(1, price=parse_price(price))
    assert seller.execute_order(1, side="S").price == parse_price("100.002")


def test_delisted_symbol_is_unknown_and_keeps_its_trades(cluster, desk):
    match_number = trade_once(cluster, "100")
    desk.apply_action("account restrict 3", SYMBOL)
    desk.expect_refusal("wrong_market_phase", "instrument delist", SYMBOL)
    desk.end_day()
    desk.apply_action("market call")
    desk.apply_action("instrument delist", SYMBOL, "--request-id=delist")
    assert desk.apply_action("instrument delist", SYMBOL, "--request-id=delist")["duplicate"]
    desk.expect_refusal("unknown_instrument", "instrument delist", SYMBOL)
    desk.apply_action("account unrestrict 3", SYMBOL)
    desk.apply_action("trades break", match_number, "--reason=erroneous price")
    wait_for_value(lambda: "DLST" in fetch_feed_messages(desk)[-1], True)
    cluster.find_leader("engine-0").kill()
    desk.start_day()
    desk.apply_action("market uncross")
    for _ in range(2):
        open_session(cluster).expect_order_reject(RejectReason.UNKNOWN_SYMBOL)
        open_session(cluster).enter_order(1, symbol=SYMBOLS[1])
        wait_for_value(lambda: fetch_feed_messages(desk), [])
        for command in ["instrument list", "market status"]:
            assert SYMBOL not in [row["symbol"] for row in desk.fetch_json(command)["instruments"]]
        assert [row["symbol"] for row in desk.export_trades("--day-number", 1)] == 4 * [SYMBOL]
        restart_in_new_generation(cluster)


def test_delisted_symbol_can_be_added_again(cluster, desk):
    config = SessionConfig(silence_timeout=1, login_timeout=TIMEOUT_SECONDS,
                           reports_trading_status=True)
    with Client(cluster.gateway_addresses, *get_credentials(cluster, 9), config=config) as client:
        client.wait_until_ready(TIMEOUT_SECONDS)
        desk.end_day()
        desk.apply_action("instrument delist", SYMBOL)
        client.wait_for_event(TradingStatus, TIMEOUT_SECONDS, symbol=SYMBOL, state="C")
        desk.apply_action("instrument add", SYMBOL, "1", "20", "--engine=1")
        client.wait_for_event(TradingStatus, TIMEOUT_SECONDS, symbol=SYMBOL, state="T")
    desk.start_day()
    assert trade_once(cluster, "20") >> 56 == 1
    restart_in_new_generation(cluster)
    assert trade_once(cluster, "21") >> 56 == 1
