"""Tests that a new generation continues from the whole state, as a restart does."""

import shutil

import pytest

from kestrel_client import Executed, parse_price
from support.cluster import kill_nodes
from support.recovery import restore_backup, resume_market, start_new_generation
from support.risk_desk import RiskDesk
from support.session import BALANCE, SYMBOLS, open_session
from support.standby import LONG_TIMEOUT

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
    kill_nodes(nodes)
    desk.run_command(f"{command} --request-id lost --timeout 3",
                     expected_exit_code=UNCONFIRMED_EXIT_CODE)
    cluster.run_command("down")
    for node in nodes:
        shutil.rmtree(node.data_directory)
    start_new_generation(cluster)
    assert desk.fetch_json(f"{command} --request-id lost")["duplicate"]


@pytest.mark.parametrize("recovery", ["restart", "new generation", "restore", "promotion"])
def test_last_trades_and_kill_owners_survive(start_exchange, start_with_standby, promote_standby,
                                             tmp_path, recovery):
    if recovery == "promotion":
        cluster, standby = start_with_standby(LONG_TIMEOUT)
        standby.start_process()
    else:
        cluster = start_exchange()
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

    if recovery == "promotion":
        passwords = cluster.passwords
        cluster, _ = promote_standby(cluster, standby)
        cluster.passwords = passwords
        resume_market(cluster)
    elif recovery == "restore":
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup")
    else:
        for _ in range(2):  # The second one starts from what the first has carried.
            cluster.run_command("down")
            cluster.start_nodes() if recovery == "restart" else start_new_generation(cluster)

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
