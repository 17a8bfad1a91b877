"""Tests listings and trade breaks that span the activation of rule version 4."""

import uuid

import pytest

from support.recovery import restore_backup
from support.session import SYMBOLS, open_session
from test_prices_after_breaks import Market
from test_rolling_upgrade import set_max_rule_version, wait_for_activation


@pytest.fixture
def market(start_exchange):
    return Market(start_exchange("max_rule_version=3"))


def activate_rules(market):
    set_max_rule_version(market.cluster, 4)
    wait_for_activation(market.cluster, 4)


def test_repeat_of_a_listing_is_a_duplicate(market, tmp_path):
    path = tmp_path / "listings.csv"
    path.write_text("symbol,tick_size,reference_price\nAAA,0.01,10\nBBB,0.01,20\n")
    commands = [f"instrument {arguments} --request-id {uuid.uuid4()}" for arguments in [
        "add NEW 0.01 50", "add OTHER 0.01 50 --engine 1", f"import {path}"]]
    sequences = [market.desk.fetch_json(command)["sequence"] for command in commands]
    activate_rules(market)
    market.desk.apply_action("account deposit 1 1")
    for command, sequence in zip(commands, sequences):
        result = market.desk.fetch_json(command)
        assert (result["sequence"], result["duplicate"]) == (sequence, True)
        market.desk.expect_refusal("request_id_conflict", "instrument add THIRD 0.01 50",
                                   *command.split()[-2:])


def test_break_returns_to_the_price_of_a_day_before_the_activation(market):
    market.execute_matches(105)
    market.desk.end_day()
    market.desk.start_day()
    activate_rules(market)
    market.break_trade(*market.execute_matches(109))
    assert market.fetch_closing_price() == 105


def test_break_of_a_trade_before_the_activation_restores_the_price(market):
    _, match_number = market.execute_matches(105, 108)
    activate_rules(market)
    market.break_trade(match_number)
    assert market.fetch_closing_price() == 105


def test_break_skips_a_trade_that_was_broken_before_the_activation(market):
    market.break_trade(market.execute_matches(105, 108)[1])
    activate_rules(market)
    market.break_trade(*market.execute_matches(109))
    assert market.fetch_closing_price() == 105


@pytest.mark.parametrize("has_new_generation", [False, True])
def test_breaks_of_all_trades_before_the_activation_return_to_an_earlier_day(
        market, has_new_generation):
    market.break_trade(market.execute_matches(105, 106)[1])
    for _ in range(2):
        market.desk.end_day()
        market.desk.start_day()
    match_numbers = market.execute_matches(108, 109)
    activate_rules(market)
    for match_number in match_numbers:
        market.break_trade(match_number)
    if has_new_generation:
        market.restart_in_new_generation()
    assert market.fetch_closing_price() == 105


def test_break_of_an_older_trade_before_the_activation_keeps_the_price(market):
    match_number, _ = market.execute_matches(105, 108)
    activate_rules(market)
    market.break_trade(match_number)
    assert market.fetch_closing_price() == 108


def test_activation_restores_the_prices_that_a_new_generation_of_earlier_rules_lost(market):
    market.break_trade(market.execute_matches(105, 108)[1])
    market.restart_in_new_generation()
    activate_rules(market)
    assert market.fetch_closing_price() == 105


@pytest.mark.parametrize("has_new_generation", [False, True])
def test_first_call_restores_no_price_that_was_broken_after_the_activation(
        market, has_new_generation):
    match_numbers = market.execute_matches(108)
    activate_rules(market)
    market.break_trade(*match_numbers)
    if has_new_generation:
        market.restart_in_new_generation()
    else:
        market.desk.end_day()
        market.desk.start_day()
    assert market.fetch_closing_price() == 100


def test_break_after_the_activation_and_a_new_generation_returns_to_an_earlier_day(market):
    market.execute_matches(101)
    market.desk.end_day()
    market.desk.start_day()
    match_numbers = market.execute_matches(102)
    activate_rules(market)
    market.restart_in_new_generation()
    market.break_trade(*match_numbers)
    assert market.fetch_closing_price() == 101


def test_break_returns_to_a_price_that_a_new_generation_of_earlier_rules_lost(market):
    market.execute_matches(101)
    market.desk.end_day()
    market.desk.start_day()
    market.restart_in_new_generation()
    activate_rules(market)
    market.break_trade(*market.execute_matches(102))
    assert market.fetch_closing_price() == 101


def restore_market(market, backup):
    """A restore starts under rule version 4."""
    market.cluster.run_command("backup", backup)
    restore_backup(market.cluster, backup)


def test_break_after_a_restore_of_earlier_rules_returns_to_an_earlier_day(market, tmp_path):
    market.execute_matches(108)
    market.desk.end_day()
    market.desk.start_day()
    match_numbers = market.execute_matches(91)
    restore_market(market, tmp_path / "backup")
    market.break_trade(*match_numbers)
    assert market.fetch_closing_price() == 108


def test_restore_has_the_prices_that_a_new_generation_of_earlier_rules_lost(market, tmp_path):
    market.execute_matches(105)
    market.restart_in_new_generation()
    restore_market(market, tmp_path / "backup")
    assert market.fetch_closing_price() == 105


@pytest.mark.parametrize("procedure", ["new_generation", "search_and_new_generation", "restore"])
def test_call_is_a_reopening_only_after_a_trade_of_the_day(market, tmp_path, procedure):
    market.execute_matches(108)
    market.desk.end_day()
    market.desk.start_day()
    open_session(market.cluster).generate_trade_reports(2, SYMBOLS[1])
    if procedure == "restore":
        restore_market(market, tmp_path / "backup")
    else:
        activate_rules(market)
        if procedure == "search_and_new_generation":
            market.desk.apply_action("market set-rules --market-collar-bps 7")
        market.restart_in_new_generation()
    market.desk.apply_action("market call")
    rows = market.desk.fetch_json("market status")["instruments"]
    assert [row["auction"] for row in rows[:2]] == ["opening", "reopening"]
    assert market.fetch_closing_price() == 108


@pytest.mark.parametrize("prices, expected_price", [([105], 100), ([103, 105], 103)])
@pytest.mark.parametrize("is_old_trade_first", [False, True])
def test_breaks_in_a_new_generation_do_not_return_to_a_broken_trade_of_earlier_rules(
        market, prices, expected_price, is_old_trade_first):
    old_number = market.execute_matches(*prices)[-1]
    activate_rules(market)
    market.restart_in_new_generation()
    if is_old_trade_first:
        market.break_trade(old_number)
    market.break_trade(*market.execute_matches(109))
    if not is_old_trade_first:
        market.break_trade(old_number)
    assert market.fetch_closing_price() == expected_price
