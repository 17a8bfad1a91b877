"""Follows steps 5 and 6 of "Starting a new generation" in docs/runbook.md."""

import csv
import hashlib
import json
import shutil
import uuid

from kestrel_client import parse_price, soup
from kestrel_client.values import RejectReason
from support.recovery import expect_failure, parse_sequence, trade_and_wait
from support.risk_desk import RiskDesk
from support.session import BALANCE, PRICE, open_session, send_login
from support.waiting import wait_until

LOST_COMMANDS = [
    "account create 5001 --balance 5", "account withdraw 5001 2", "account kill 5001",
    "account kill 1", "account kill 2", "account reinstate 2",
    "account kill 3", "account deposit 3 1000", "account withdraw 3 1000500", "account reinstate 3",
    "account restrict 4 SYM000", "account set-limits 5 --max-order-quantity 1",
    "login update U00006 --enabled false", "day end --day-number 1", "day start --day-number 2",
    "instrument halt SYM001", "account withdraw 7 1",
]


def repeat_actions(cluster, rows):
    """Step 6.3."""
    admin, desk = cluster.nodes["admin-0"], RiskDesk(cluster)
    for row in rows:
        body = row["arguments"] | {key: row[key] for key in ("account_id", "request_id")
                                   if row.get(key) is not None}
        needs_kill = (row["action"] == "account withdraw"
                      and not desk.fetch_json("account show", row["account_id"])["killed"])
        if needs_kill:
            desk.run_command("account kill", row["account_id"])
        path = "/api/v1/" + row["action"].replace(" ", "/")
        wait_until(lambda: admin.send_request("POST", path, json.dumps(body))[0] == 200, path)
        if needs_kill:
            desk.run_command("account reinstate", row["account_id"], "--request-id", uuid.uuid4())


def list_lost_actions(cluster, surviving_sequence):
    """Steps 5 to 6.2."""
    cluster.run_command("up", *(name for name in cluster.nodes if not name.startswith("gateway")))
    rows = [row for row in RiskDesk(cluster).fetch_audit_records("--limit=100000")
            if row["outcome"] in ("applied", "duplicate") and row["sequence"] > surviving_sequence]
    rows_by_id = {row.get("request_id") or row["sequence"]: row
                  for row in sorted(rows, key=lambda row: row["sequence"])}
    return sorted(rows_by_id.values(), key=lambda row: row["sequence"])


def roll_back_actions(cluster, commands, tmp_path):
    """Run `commands`, restore an earlier backup, and return their audit rows in sequence order."""
    desk = RiskDesk(cluster)
    surviving_sequence = parse_sequence(cluster.run_command("backup", tmp_path / "backup"))
    for command in commands:
        desk.run_command(command)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss",
                        "--source", tmp_path / "backup/sequencer")
    rows = list_lost_actions(cluster, surviving_sequence)
    assert len(rows) == len(commands)
    assert {row["sequence"] for row in rows} == {
        row["sequence"] for row in desk.fetch_audit_records("--limit=100000")
        if row["outcome"] in ("applied", "duplicate") and row["sequence"] > surviving_sequence}
    return rows


def test_runbook_lets_no_order_violate_a_lost_action(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("account kill 7")
    rows = roll_back_actions(cluster, LOST_COMMANDS, tmp_path)
    desk.expect_refusal("unknown_account", "account kill 5001")

    repeat_actions(cluster, rows)
    cluster.start_nodes()

    open_session(cluster, 1).expect_order_reject(RejectReason.ACCOUNT_KILLED)
    open_session(cluster, 4).expect_order_reject(RejectReason.RESTRICTED_SYMBOL)
    open_session(cluster, 5).expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, 2)
    send_login(cluster, 6).expect_packet(soup.LOGIN_REJECTED)
    session = open_session(cluster, 2)
    session.expect_order_reject(RejectReason.HALTED, symbol="SYM001")
    session.enter_order(1)

    for account_id, is_killed, balance in [
            (5001, True, parse_price("3")), (1, True, BALANCE), (2, False, BALANCE),
            (3, False, 5 * PRICE), (7, True, BALANCE - parse_price("1"))]:
        account = desk.fetch_json("account show", account_id)
        assert (account["killed"], parse_price(account["balance"])) == (is_killed, balance)
    open_session(cluster, 3).spend_remaining_balance(5)


def test_runbook_repeats_deposits_whose_sum_exceeds_the_maximum_balance(start_exchange, tmp_path):
    cluster = start_exchange()
    commands = [f"account {verb} 1 60000000000000" for verb in ("deposit", "withdraw", "deposit")]
    repeat_actions(cluster, roll_back_actions(cluster, commands, tmp_path))
    account = RiskDesk(cluster).fetch_json("account show 1")
    assert parse_price(account["balance"]) == BALANCE + parse_price("60000000000000")
    assert not account["killed"]


def test_runbook_repeats_actions_whose_dated_ids_are_old(start_exchange, tmp_path):
    cluster = start_exchange()
    commands = [f"account {action} --request-id auto-20200101-{uuid.uuid4().hex}"
                for action in ("withdraw 1 5", "deposit 1 7")]
    repeat_actions(cluster, roll_back_actions(cluster, commands, tmp_path))
    account = RiskDesk(cluster).fetch_json("account show 1")
    assert parse_price(account["balance"]) == BALANCE + parse_price("2")


def test_backup_of_an_earlier_generation_is_a_source(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    trade_and_wait(cluster, 2, account_id=2)
    kept_trades = desk.export_trades()
    commands = ["account withdraw 1 100", "account kill 1"]
    repeat_actions(cluster, roll_back_actions(cluster, commands, tmp_path))
    cluster.start_nodes()
    desk.run_command("account kill 5")
    trade_and_wait(cluster, 4, account_id=3)
    lost_trades = desk.export_trades()[2:]
    cluster.run_command("down")

    options = ["--accept-data-loss", "--source", tmp_path / "backup/sequencer"]
    assert "would void all" in expect_failure("new-generation", cluster.directory, *options)
    for node in cluster.get_nodes("sequencer"):
        shutil.rmtree(node.data_directory)
    other = start_exchange()
    other.run_command("backup", tmp_path / "foreign")
    assert "another cluster" in expect_failure("new-generation", cluster.directory, *options[:2],
                                               tmp_path / "foreign/sequencer")
    surviving_sequence = parse_sequence(cluster.run_command("new-generation", *options))
    assert "already installed" in expect_failure("new-generation", cluster.directory, *options)
    with open(cluster.directory / "voided-executions.generation-1.csv", newline="") as file:
        assert ([row["match_number"] for row in csv.DictReader(file)]
                == [row["match_number"] for row in lost_trades])

    repeat_actions(cluster, list_lost_actions(cluster, surviving_sequence))
    cluster.start_nodes()
    for account_id in (1, 5):
        open_session(cluster, account_id).expect_order_reject(RejectReason.ACCOUNT_KILLED)
    assert parse_price(desk.fetch_json("account show 1")["balance"]) == BALANCE - PRICE
    trade_and_wait(cluster, 2, account_id=3)
    trades = desk.export_trades()
    assert trades[:2] == kept_trades
    assert [int(row[key]) >> 48 for row in trades[2:]
            for key in ("sequence", "match_number")] == [2] * 4
    cluster.run_command("backup", tmp_path / "later")


def test_runbook_repeats_an_import_and_a_day_roll(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    path = tmp_path / "new.csv"
    path.write_text("account_id,balance\n5001,100\n")
    import_row, *rows = roll_back_actions(
        cluster, [f"account import {path}", "day end --current", "day start --day-number 2"],
        tmp_path)
    assert import_row["arguments"]["file"].endswith(path.name)
    assert import_row["arguments"]["sha256"] == hashlib.sha256(path.read_bytes()).hexdigest()
    desk.run_command("account import", path, "--request-id", import_row["request_id"])
    repeat_actions(cluster, rows)
    cluster.start_nodes()
    assert parse_price(desk.fetch_json("account show 5001")["balance"]) == PRICE

    trade_and_wait(cluster, 2)
    desk.end_day()
    desk.expect_refusal("wrong_market_phase", "day start --day-number 2")
    desk.run_command("day start --day-number 3")
