"""Tests that the newest trade which is not broken sets an instrument's later prices."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel_client import Executed, parse_price
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, SYMBOLS, open_session


class Market:
    def __init__(self, cluster):
        self.cluster, self.desk = cluster, RiskDesk(cluster)

    def execute_matches(self, *prices):
        """Return the match numbers."""
        buyer, seller = open_session(self.cluster, 10), open_session(self.cluster, 11)
        match_numbers = []
        for price in map(parse_price, map(str, prices)):
            buyer.enter_order(1, price=price)
            match_numbers.append(seller.execute_order(1, side="S", price=price).match_number)
            buyer.expect_report(Executed)
        return match_numbers

    def break_trade(self, match_number):
        self.desk.run_command("trades break", match_number, "--reason=error")

    def restart_in_new_generation(self):
        self.cluster.run_command("down")
        start_new_generation(self.cluster)

    def fetch_closing_price(self):
        self.desk.run_command("instrument call --auction closing", SYMBOLS[0])
        self.desk.run_command("instrument uncross", SYMBOLS[0])
        return float(self.desk.fetch_json("instrument status", SYMBOLS[0])["closing_price"])


@pytest.fixture
def market(start_exchange):
    return Market(start_exchange())


@pytest.mark.parametrize("broken_indexes, expected_price", [
    ([2], 103), ([1], 104), ([2, 1], 102), ([1, 2], 102), ([0, 2], 103), ([1, 0, 2], 101)])
def test_newest_unbroken_trade_sets_the_closing_price(market, broken_indexes, expected_price):
    market.execute_matches(101)
    market.desk.end_day()
    market.desk.start_day()
    match_numbers = market.execute_matches(102, 103)
    open_session(market.cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(4000, SYMBOLS[1])
    match_numbers += market.execute_matches(104)
    for index in broken_indexes:
        market.break_trade(match_numbers[index])
    assert market.fetch_closing_price() == expected_price


def test_concurrent_breaks_leave_the_trade_before_them(market):
    match_numbers = market.execute_matches(*range(101, 109))
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(market.break_trade, match_numbers[:0:-1]))
    assert market.fetch_closing_price() == 101


def test_call_is_an_opening_once_every_trade_of_the_day_is_broken(market):
    market.break_trade(*market.execute_matches(102))
    market.desk.run_command("instrument call", SYMBOLS[0])
    assert market.desk.fetch_json("instrument status", SYMBOLS[0])["auction"] == "opening"


def test_broken_trade_is_no_volatility_anchor(market):
    _, match_number = market.execute_matches(101, 108)
    market.desk.run_command("market set-rules --volatility-bps 100")
    later_match_number, = market.execute_matches(108)
    for number in match_number, later_match_number:
        market.break_trade(number)
    market.execute_matches(101)


@pytest.mark.parametrize("procedure", ["restart", "move", "new generation", "restore",
                                       "move and new generation"])
def test_corrected_price_is_carried(market, tmp_path, procedure):
    match_numbers = market.execute_matches(101, 102, 103, 104)
    for index in 3, 1:
        market.break_trade(match_numbers[index])
    if procedure == "restart":
        market.cluster.run_command("down")
        market.cluster.start_nodes()
    elif procedure.startswith("move"):
        market.desk.end_day()
        market.desk.run_command("instrument move", f"{SYMBOLS[0]}=1")
    elif procedure == "restore":
        market.cluster.run_command("backup", tmp_path / "backup")
        restore_backup(market.cluster, tmp_path / "backup")
    if procedure.endswith("new generation"):
        market.restart_in_new_generation()
    market.break_trade(match_numbers[2])
    if procedure.startswith("move"):
        market.desk.start_day()
    assert market.fetch_closing_price() == 101


def test_break_returns_to_the_trades_of_an_earlier_generation(market):
    match_numbers = market.execute_matches(101, 102)
    market.restart_in_new_generation()
    market.break_trade(*market.execute_matches(103))
    assert market.fetch_closing_price() == 102
    market.break_trade(match_numbers[1])
    assert market.fetch_closing_price() == 101


def test_break_returns_to_a_trade_two_generations_earlier(market):
    market.execute_matches(105)
    market.restart_in_new_generation()
    match_number, = market.execute_matches(108)
    market.restart_in_new_generation()
    market.break_trade(match_number)
    assert market.fetch_closing_price() == 105


def test_break_in_a_new_generation_returns_to_the_previous_day(market):
    market.execute_matches(101)
    market.desk.end_day()
    market.desk.start_day()
    match_number, = market.execute_matches(102)
    market.restart_in_new_generation()
    market.break_trade(match_number)
    assert market.fetch_closing_price() == 101
