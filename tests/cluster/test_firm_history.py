"""Tests that an order event or a trade belongs to the firm that its account then had."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel_client import RejectReason
from support.cluster import kill_nodes
from support.fix import Adapter, DropCopy
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, SYMBOLS, open_session
from support.waiting import wait_for_value
from test_archives import add_engine
from test_rolling_upgrade import set_max_rule_version, wait_for_activation

FIRMS = ("ALPHA", "BETA")


@pytest.fixture
def cluster(start_exchange, tmp_path, exchange_settings):
    return start_exchange(f"record.archive_directory={tmp_path}/archive", *exchange_settings)


@pytest.fixture
def viewers(cluster, desk):
    """An operator of each firm, by firm. Account 1 is ALPHA's."""
    for command in "firm create ALPHA", "firm create BETA", "account set-firm 1 ALPHA":
        desk.run_command(command)
    result = {firm: desk.create_operator(firm.lower(), "viewer", firm) for firm in FIRMS}
    cluster.passwords.update({firm.lower(): viewer.token for firm, viewer in result.items()})
    return result


def execute_match(cluster, quantity, symbol=SYMBOLS[0], counterparty=2):
    """Account 1 buys `quantity`, which identifies the match's rows."""
    open_session(cluster, 1).enter_order(quantity, symbol=symbol)
    return open_session(cluster, counterparty).execute_order(quantity, side="S",
                                                             symbol=symbol).match_number


def list_quantities(rows):
    return [int(row["quantity"]) for row in rows]


def expect_trades(desk, viewers, alpha, beta):
    for firm, quantities in zip(FIRMS, (alpha, beta)):
        wait_for_value(lambda: list_quantities(viewers[firm].export_trades()), quantities)
        assert list_quantities(desk.export_trades("--firm", firm)) == quantities


def expect_executions(desk, viewers, alpha, beta, *options):
    for firm, quantities in zip(FIRMS, (alpha, beta)):
        rows = viewers[firm].export_orders(*options)
        assert list_quantities(row for row in rows if row["event"] == "executed") == quantities
        assert list_quantities(row for row in rows if row["event"] == "accepted") == quantities
        assert desk.export_orders("--firm", firm, *options) == rows


def archive_day(desk):
    day_number = desk.fetch_json("day show")["day_number"]
    desk.end_day()
    desk.run_command("orders archive --day-number", day_number)


def test_each_query_splits_an_open_orders_events_at_the_move(cluster, desk, viewers):
    def list_events(firm, *options):
        return [(row["event"], int(row["quantity"]))
                for row in viewers[firm].export_orders(*options)]

    session, seller = open_session(cluster, 1), open_session(cluster, 2)
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, FULL_QUANTITY + 1)
    session.enter_order(10)
    match_number = seller.execute_order(1, side="S").match_number
    desk.apply_action("account set-firm 1 BETA")
    seller.execute_order(2, side="S")
    desk.run_command("trades break", match_number, "--reason", "error")
    open_session(cluster, 1).expect_order_reject(RejectReason.INSUFFICIENT_BALANCE,
                                                 FULL_QUANTITY + 2)

    assert list_events("ALPHA") == [("accepted", 10), ("executed", 1), ("broken", 1)]
    assert list_events("BETA") == list_events("BETA", "--account-id=1") == [("executed", 2)]
    expect_trades(desk, viewers, [1, -1], [2])
    assert list_quantities(viewers["BETA"].export_trades("--account-id=1")) == [2]
    assert list_quantities(desk.export_trades("--account-id=1")) == [1, 2, -1]
    assert [viewers[firm].fetch_json("orders list")["open_order_count"] for firm in FIRMS] == [0, 1]
    for caller, offsets, quantities in (viewers["BETA"], [2], [2]), (desk, [1, 2], [1, 2, 1]):
        rejects = caller.fetch_json("orders rejects --account-id=1")["rejects"]
        assert list_quantities(rejects) == [FULL_QUANTITY + offset for offset in offsets]
        details = [event["details"] for event in caller.fetch_json("account history 1")["events"]]
        assert list_quantities(row for row in details if "quantity" in row) == quantities


@pytest.mark.parametrize("command", ["account set-firm 3 BETA", "account import {path} --update"])
def test_drop_copies_get_their_own_events_after_an_absence(cluster, desk, viewers, tmp_path,
                                                           command):
    path = tmp_path / "accounts.csv"
    path.write_text("account_id,firm\n1,BETA\n3,BETA\n")
    for setup_command in "account set-firm 3 ALPHA", "login bind U00003 1":
        desk.apply_action(setup_command)
    with (contextlib.closing(DropCopy(cluster)) as server,
          contextlib.closing(Adapter(cluster)) as adapter):
        trader = adapter.start_initiator().wait_for_logon()
        trader.enter_order("before")
        desk.apply_action(command.format(path=path))
        trader.enter_order("after")
        trader.close()
        for later_command in "login update U00001 --enabled false", "login delete U00001":
            desk.run_command(later_command)
        desk.run_command("account create 5001 --firm ALPHA --balance 100000")
        cluster.passwords["LAST"] = desk.apply_action("login create LAST 5001")["password"]
        open_session(cluster, "LAST").enter_order(1, client_order_id="last")
        alpha, beta = (server.start_initiator(firm.lower()).wait_for_logon() for firm in FIRMS)
        alpha.expect_message(ExecType=0, ClOrdID="before")
        alpha.expect_message(ExecType=0, ClOrdID="last")
        beta.expect_message(ExecType=0, ClOrdID="after")


def test_trade_that_is_sequenced_after_the_move_stays_with_its_firm(cluster, desk, viewers):
    buyer, seller = open_session(cluster, 1), open_session(cluster, 2)
    buyer.enter_order(10)
    cluster.set_fault_rules("sequencer", {"sources": ["engine"], "drop": 1})
    cluster.set_fault_rules("engine", {"sources": ["sequencer"], "drop": 1})
    seller.execute_order(1, side="S")
    with desk.start_command("account set-firm 1 BETA") as command:
        wait_for_value(lambda: desk.fetch_json("account show 1")["firm"], "BETA")
        assert desk.export_trades() == []
        for role in "engine", "sequencer":
            cluster.set_fault_rules(role)
        assert command.wait() == 0
    seller.execute_order(2, side="S")
    expect_trades(desk, viewers, [1], [2])


def test_exports_agree_on_each_trade_of_a_busy_account(cluster, desk, viewers):
    buyer, seller = open_session(cluster, 1), open_session(cluster, 2)
    for symbol in SYMBOLS[:2]:
        buyer.enter_order(FULL_QUANTITY // 2, symbol=symbol)
    has_ended = threading.Event()

    def sell():
        for symbol in itertools.islice(itertools.cycle(SYMBOLS[:2]), FULL_QUANTITY // 2):
            if not has_ended.is_set():
                seller.execute_order(1, side="S", symbol=symbol)

    with ThreadPoolExecutor() as executor:
        load = executor.submit(sell)
        for firm in 5 * FIRMS[::-1]:
            desk.run_command("account set-firm 1", firm)
        has_ended.set()
        load.result()
    desk.end_day()
    numbers = []
    for viewer in viewers.values():
        own_numbers = sorted(row["match_number"] for row in viewer.export_trades())
        order_rows = viewer.export_orders("--allow-gaps")
        assert "gap" not in {row["event"] for row in order_rows}
        assert own_numbers == sorted(row["match_number"] for row in order_rows
                                     if row["event"] == "executed")
        numbers += own_numbers
    assert sorted(numbers) == sorted(row["match_number"]
                                     for row in desk.export_trades("--account-id=1"))


def test_account_without_a_login_moves_while_an_engine_is_down(cluster, desk, viewers):
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    desk.run_command("account set-firm 1 BETA")


def test_history_outlasts_a_restart_an_added_engine_and_two_generations(cluster, desk, viewers):
    execute_match(cluster, 1)
    desk.apply_action("account set-firm 1 BETA")
    execute_match(cluster, 2)
    desk.end_day()
    add_engine(cluster)
    desk.run_command("day start --day-number 2")
    desk.apply_action("instrument add ADDED 0.01 100 --engine 2")
    execute_match(cluster, 3, "ADDED")
    expect_executions(desk, viewers, [], [3])
    archive_day(desk)
    for firm in FIRMS:  # No gateway has owned the account in these generations.
        cluster.run_command("down")
        start_new_generation(cluster)
        desk.apply_action("account set-firm 1", firm)
        expect_executions(desk, viewers, [1], [2], "--generation=0", "--day-number=1")
        expect_executions(desk, viewers, [], [3], "--generation=0", "--day-number=2")
    desk.start_day()
    execute_match(cluster, 4)
    expect_executions(desk, viewers, [], [4])
    expect_trades(desk, viewers, [1], [2, 3, 4])


@pytest.mark.parametrize("has_early_trade", [True, False])
def test_archive_keeps_the_firm_of_a_move_that_a_restore_has_voided(cluster, desk, viewers,
                                                                    tmp_path, has_early_trade):
    if has_early_trade:
        execute_match(cluster, 1)
    cluster.run_command("backup", tmp_path / "backup")
    desk.apply_action("account set-firm 1 BETA")
    execute_match(cluster, 2)
    archive_day(desk)
    restore_backup(cluster, tmp_path / "backup")
    expect_executions(desk, viewers, [1] * has_early_trade, [2], "--generation=0", "--day-number=1")


def test_archive_keeps_its_firms_after_the_restore_of_another_branch(cluster, desk, viewers,
                                                                     tmp_path):
    execute_match(cluster, 1)
    cluster.run_command("backup", tmp_path / "first")
    desk.apply_action("account set-firm 1 BETA")
    cluster.run_command("backup", tmp_path / "second")
    restore_backup(cluster, tmp_path / "first")
    desk.end_day()
    desk.start_day()
    execute_match(cluster, 2)
    archive_day(desk)
    restore_backup(cluster, tmp_path / "second")
    expect_executions(desk, viewers, [2], [], "--generation=1", "--day-number=2")


def test_history_outlasts_a_restore(cluster, desk, viewers, tmp_path):
    execute_match(cluster, 1)
    desk.apply_action("account set-firm 1 BETA")
    execute_match(cluster, 2)
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    execute_match(cluster, 3)
    expect_trades(desk, viewers, [1], [2, 3])


@pytest.mark.parametrize("exchange_settings", [["max_rule_version=3"]])
def test_events_before_the_activation_stay_with_the_firm_that_then_has_them(cluster, desk, viewers):
    execute_match(cluster, 1)
    desk.apply_action("account set-firm 1 BETA")
    execute_match(cluster, 2)
    set_max_rule_version(cluster, 255)
    wait_for_activation(cluster, 4)
    desk.apply_action("account set-firm 1 ALPHA")
    execute_match(cluster, 3)
    expect_trades(desk, viewers, [3], [1, 2])
    expect_executions(desk, viewers, [3], [1, 2])


def test_day_is_archived_after_many_moves(start_exchange, tmp_path):
    account_ids = range(1, 60_001)
    cluster = start_exchange(account_ids=account_ids)
    desk = RiskDesk(cluster)
    cluster.run_command("down")
    start_new_generation(cluster)  # Any of its accounts may have traded, so each move is recorded.
    path = tmp_path / "firms.csv"
    for firm in FIRMS:
        path.write_text("account_id,firm\n" + "".join(f"{key},{firm}\n" for key in account_ids))
        desk.run_command("account import --update", path)
    archive_day(desk)


@pytest.mark.parametrize("command", ["account set-firm 1 BETA", "account import {path} --update"])
def test_repeated_move_waits_for_the_first_ones_engines(cluster, desk, viewers, tmp_path, command):
    path = tmp_path / "accounts.csv"
    path.write_text("account_id,firm\n1,BETA\n")
    command = command.format(path=path)
    open_session(cluster, 1)
    cluster.set_fault_rules("engine-0", {"sources": ["sequencer"], "drop": 1})
    with desk.start_command(command) as first_command:
        wait_for_value(lambda: desk.fetch_json("account show 1")["firm"], "BETA")
        desk.run_command(command + " --timeout=1", expected_exit_code=2)
        cluster.set_fault_rules("engine-0")
        assert first_command.wait() == 0
    desk.run_command(command)


def test_new_firm_reads_no_earlier_amount(cluster, desk, viewers):
    execute_match(cluster, 1)
    old_sequence = desk.apply_action("account deposit 1 5")["sequence"]
    new_sequence = desk.apply_action("account set-firm 1 BETA")["sequence"]
    for command in "account balance 1 --sequence", "account positions 1 --sequence":
        viewers["BETA"].expect_refusal("forbidden", command, old_sequence)
        viewers["BETA"].run_command(command, new_sequence)
        desk.run_command(command, old_sequence)
    events = viewers["BETA"].fetch_json("account history 1")["events"]
    assert [event["type"] for event in events] == ["firm_assigned"]
