"""Tests that a new generation continues from the whole state, as a restart does."""

import shutil

import pytest

from kestrel_client import Executed, format_price, parse_price
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.session import BALANCE, SYMBOLS, open_session
from support.waiting import wait_until
from test_rolling_upgrade import wait_for_activation
from test_stored_data import archive_name, release, stopped_cluster, stored_cluster  # noqa: F401

UNCONFIRMED_EXIT_CODE = 2
HIGH_PRICE = parse_price("108")


def execute_match(cluster, symbol, price=HIGH_PRICE):
    buyer = open_session(cluster, 10)
    buyer.enter_order(1, symbol=symbol, price=price)
    open_session(cluster, 11).execute_order(1, side="S", symbol=symbol, price=price)
    buyer.expect_report(Executed)


def fetch_phases(desk):
    statuses = [desk.fetch_json("instrument status", symbol) for symbol in SYMBOLS]
    return [(status["phase"], status["auction"]) for status in statuses]


def recover_from_lost_engine(cluster, command):
    """Run `command` while engine 1 lacks a quorum, start a new generation, and repeat it."""
    desk, nodes = RiskDesk(cluster), cluster.get_nodes("engine-1")[:2]
    cluster.run_command("down", *(node.name for node in nodes))
    for node in nodes:
        shutil.rmtree(node.data_directory)
    desk.run_command(f"{command} --request-id lost --timeout 3",
                     expected_exit_code=UNCONFIRMED_EXIT_CODE)
    cluster.run_command("down", *(name for name in cluster.nodes if "engine-1" not in name))
    cluster.run_command("down", "--force")
    start_new_generation(cluster)
    assert desk.fetch_json(f"{command} --request-id lost")["duplicate"]


@pytest.mark.parametrize("recovery", ["restart", "new generation", "restore", "promotion"])
def test_last_trades_and_kill_owners_survive(recoverable_cluster, recover_cluster):
    cluster, _ = recoverable_cluster
    desk = RiskDesk(cluster)
    execute_match(cluster, SYMBOLS[0])
    desk.end_day()
    desk.start_day()
    execute_match(cluster, SYMBOLS[1])
    for command in "firm create north", "account set-firm 1 north", "account set-firm 2 north":
        desk.run_command(command)
    operator = desk.create_operator("anna", "risk", "north")
    operator.run_command("account kill 1")
    desk.run_command("account kill 2")

    cluster = recover_cluster()
    desk, operator = RiskDesk(cluster), RiskDesk(cluster, operator.token)
    operator.run_command("account reinstate 1")
    operator.run_command("account reinstate 2", expected_exit_code=1)
    desk.run_command("market call")
    assert fetch_phases(desk) == [("call", "opening"), ("call", "reopening")]
    desk.run_command("market call --auction closing")
    desk.run_command("market uncross")
    assert [desk.fetch_json("instrument status", symbol)["closing_price"]
            for symbol in SYMBOLS] == ["108.0000"] * 2


@pytest.mark.parametrize("earlier_commands, command, expected_phase", [
    ([], "market call", ("call", "opening")),
    (["market call"], "market uncross", ("continuous", None)),
    (["market call --auction closing"], "market uncross", ("closed", None)),
    (["market call --auction closing"], "day end --day-number 1", ("closed", None)),
    (["market call --auction closing", "market uncross", "day end --day-number 1"],
     "day start --day-number 2", ("continuous", None))])
def test_command_that_waited_for_a_lost_engine_reaches_its_instruments(
        start_exchange, earlier_commands, command, expected_phase):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for earlier_command in earlier_commands:
        desk.run_command(earlier_command)
    recover_from_lost_engine(cluster, command)
    assert fetch_phases(desk) == [expected_phase] * len(SYMBOLS)


def test_measurement_that_waited_for_a_lost_engine_ends_with_the_exact_use(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("account set-mode 1 net")
    open_session(cluster).enter_order(1, symbol=SYMBOLS[1])
    recover_from_lost_engine(cluster, "account set-mode 1 gross")
    assert parse_price(desk.fetch_json("account show 1")["credit"]) == BALANCE


def test_added_engine_has_no_control_of_the_genesis_that_was_removed(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("market set-rules --volatility-bps 100")
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    desk.run_command("market set-rules --reset")
    cluster.run_command("add-engine", "--on", "local")
    cluster.run_command("down")
    cluster.start_nodes()
    desk.end_day()
    desk.start_day()
    desk.apply_action("instrument add NEW 0.01 100 --engine 2")
    execute_match(cluster, "NEW")


def test_break_of_an_earlier_generations_trade_ends_its_exposure(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.apply_action("account set-mode 10 net")
    execute_match(cluster, SYMBOLS[0])
    match_number = wait_until(desk.export_trades)[0]["match_number"]
    cluster.run_command("down")
    start_new_generation(cluster)
    assert desk.fetch_json("account show 10")["buy_exposure"] == "108.0000"
    desk.run_command("trades break", match_number, "--reason=error")
    assert desk.fetch_json("account show 10")["buy_exposure"] == "0.0000"


@pytest.mark.parametrize("release, archive_name", [("cb9feb4", "closed_day.tar.xz")])
def test_day_without_a_known_start_has_no_break(stored_cluster):  # noqa: F811
    desk = RiskDesk(stored_cluster)
    trade = desk.export_trades("--day-number=1")[0]
    desk.expect_refusal("unknown_match", "trades break", trade["match_number"], "--reason=error")
    desk.expect_refusal("not_retained", "account positions", trade["account_id"], "--sequence",
                        trade["sequence"])


@pytest.mark.parametrize("release", ["1d88627"])
def test_upgrade_from_0_3_1_keeps_the_last_price(stored_cluster):  # noqa: F811
    wait_for_activation(stored_cluster, 4)
    desk = RiskDesk(stored_cluster)
    last_prices = {trade["symbol"]: trade["price"] for trade in desk.export_trades()}
    desk.end_day()
    desk.start_day()
    price = parse_price(last_prices[SYMBOLS[0]])
    desk.run_command("instrument set-bands", SYMBOLS[0], format_price(price // 2),
                     format_price(price + 10_000))
    desk.run_command("instrument call --auction closing", SYMBOLS[0])
    desk.run_command("instrument uncross", SYMBOLS[0])
    closing_price = desk.fetch_json("instrument status", SYMBOLS[0])["closing_price"]
    if parse_price(closing_price) != price:
        pytest.fail(f"the closing price is {closing_price}, not that of the last trade")


@pytest.mark.parametrize("is_volatility_call", [False, True])
def test_timed_call_ends_by_itself_in_a_new_generation(start_exchange, is_volatility_call):
    def fetch_status():
        return desk.fetch_json("instrument status", SYMBOLS[0])

    cluster = start_exchange()
    desk = RiskDesk(cluster)
    if is_volatility_call:
        desk.apply_action("market set-rules --volatility-bps 100 --volatility-call-ms 5000")
        for account_id, side in (10, "B"), (11, "S"):
            open_session(cluster, account_id).enter_order(1, side=side, price=HIGH_PRICE)
        wait_until(lambda: fetch_status()["volatility_call"])
    else:
        desk.run_command("instrument call --duration-ms 5000", SYMBOLS[0])
    desk.run_command("instrument call", SYMBOLS[1])
    desk.run_command("market halt")  # It suspends the calls.
    for _ in range(2):
        cluster.run_command("down")
        start_new_generation(cluster)
    status = fetch_status()
    assert (status["phase"], status["volatility_call"]) == ("call", is_volatility_call)
    desk.run_command("market resume")
    wait_until(lambda: fetch_status()["phase"] == "continuous", "the end of the call")
    assert desk.fetch_json("instrument status", SYMBOLS[1])["phase"] == "call"


def test_running_call_of_a_genesis_lasts_its_duration(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("instrument call --duration-ms 3600000", SYMBOLS[0])
    cluster.run_command("down")
    start_new_generation(cluster)
    open_session(cluster).enter_order(1)  # The engine has had its first timer.
    assert desk.fetch_json("instrument status", SYMBOLS[0])["phase"] == "call"


@pytest.mark.parametrize("source", ["init", "import"])
def test_listed_reference_price_survives_a_move_and_a_new_generation(start_exchange, tmp_path,
                                                                     source):
    path = tmp_path / "instruments.csv"
    path.write_text("symbol,tick_size,reference_price,lower_band,upper_band,engine\n"
                    "NEW,0.01,40,20,200,0\n")
    cluster = start_exchange(options=["--instruments", path] if source == "init" else [])
    desk = RiskDesk(cluster)
    if source == "import":
        desk.run_command("instrument import", path)
    desk.end_day()
    desk.run_command("instrument move NEW=1")
    desk.start_day()
    for is_new_generation in False, True:
        if is_new_generation:
            cluster.run_command("down")
            start_new_generation(cluster)
        desk.run_command("instrument call --auction closing NEW")
        desk.run_command("instrument uncross NEW")
        assert desk.fetch_json("instrument status NEW")["closing_price"] == "40.0000"
        desk.run_command("instrument set-bands NEW 20 200")
