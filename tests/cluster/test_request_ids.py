"""Tests that a request id has one outcome, and that a command acts on what it names."""

import json
import os
import uuid

import pytest

from support.cluster import Cluster, run_kestrel
from support.recovery import start_new_generation, trade_and_wait
from support.risk_desk import RiskDesk
from test_controls import format_engine_nodes


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(options=["--admins", 2])


def test_refusal_for_an_unknown_symbol_outlasts_its_addition(desk):
    commands = [f"{command} --request-id ticket-{index}" for index, command in enumerate([
        "account restrict 1 NEW", "account unrestrict 1 NEW",
        "account cancel-orders 1 --symbol NEW"])]
    for command in commands:
        assert "NEW" in desk.expect_refusal("unknown_instrument", command)
    sequence = desk.fetch_json("instrument add NEW 1 100")["sequence"]
    for command in commands:
        assert "earlier outcome" in desk.expect_refusal("unknown_instrument", command)
    desk.expect_refusal("request_id_conflict", "account unrestrict 1 NEW --request-id ticket-0")
    assert desk.fetch_last_sequence() == sequence


def test_repeat_keeps_its_outcome_after_a_new_engine_and_a_new_token(cluster, desk, tmp_path):
    path = tmp_path / "instruments.csv"
    path.write_text("symbol,tick_size,reference_price\nA,1,100\nB,1,100\nC,1,100\n")
    commands = [f"{command} --request-id ticket-{index}" for index, command in enumerate([
        f"instrument import {path}", *(f"instrument add NEW{index} 1 100" for index in range(6))])]
    commands.append(f"login create firm 1 --request-id {uuid.uuid4()}")
    replies = [desk.fetch_json(command) for command in commands]
    refused_command = "instrument add LATE 1 100 --engine 2 --request-id late"
    desk.expect_refusal("invalid_argument", refused_command)
    desk.run_command("day end --day-number 1")
    cluster.run_command("down")
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text + format_engine_nodes(text, 2))
    secrets_path = cluster.directory / "secrets.toml"
    secrets_path.write_text(secrets_path.read_text().replace(cluster.admin_token, "n" * 64))
    Cluster(cluster.directory).start_nodes()
    desk.run_command("day start --day-number 2")

    assert [desk.fetch_json(command) for command in commands] == [
        reply | {"duplicate": True} for reply in replies]
    desk.expect_refusal("invalid_argument", refused_command)
    desk.expect_refusal("request_id_conflict", "instrument add NEW0 1 101 --request-id ticket-1")


@pytest.mark.xfail(reason="upgrades-11: a file is checked before its request id is looked up",
                   raises=pytest.fail.Exception, strict=True)
def test_repeat_of_an_applied_import_with_an_ambiguous_row_is_a_duplicate(cluster):
    def import_row(row):
        return cluster.nodes["admin-0"].send_request(
            "POST", "/api/v1/account/import?file=a.csv&request_id=ticket-1",
            f"account_id,balance,max_order_notional\n{row}\n")

    assert import_row('201,"500",100')[0] == 200  # As 0.2.0 read the row without quotation marks.
    status, text = import_row("201,500,100")
    if status != 200:
        pytest.fail(text)


def test_request_id_is_never_altered(cluster, desk):
    result = desk.run_command("account deposit 1 5 --request-id", os.fsdecode(b"wire-\xe4"),
                              expected_exit_code=1)
    assert "is not UTF-8" in result.stderr

    def import_account(account_id, request_id):
        status, text = cluster.nodes["admin-0"].send_request(
            "POST", f"/api/v1/account/import?file=a.csv&request_id={request_id}",
            f"account_id,balance\n{account_id},1\n")
        return status, json.loads(text).get("request_id")

    assert import_account(201, "north=1") == (200, "north=1")
    assert import_account(202, "south=1") == (200, "south=1")
    assert import_account(203, "wire-%E4") == (400, None)
    status, text = cluster.nodes["admin-0"].send_request(
        "POST", "/api/v1/account/kill", '{"account_id": 1, "account_id": 2}')
    assert status == 400 and "appears twice" in text


def test_kill_is_not_repeated_after_its_id_would_have_expired(desk):
    def make_id(date):
        return f"auto-{date}-{'0' * 32}"

    original = desk.fetch_json("account kill 1 --request-id", make_id(20200101))
    desk.run_command("account reinstate 1 --request-id", make_id(20200301))
    assert desk.fetch_json("account kill 1 --request-id", make_id(20200101)) == original | {
        "duplicate": True}
    assert not desk.fetch_json("account show 1")["killed"]


def test_repeated_roll_with_day_numbers_is_refused(desk):
    desk.run_command("day end --day-number 1")
    desk.expect_refusal("wrong_market_phase", "day start --day-number 3")
    desk.run_command("day start --day-number 2")
    assert "day 1" in desk.expect_refusal("wrong_market_phase", "day end --day-number 1")
    desk.expect_refusal("wrong_market_phase", "day start --day-number 2")
    day = desk.fetch_json("day show")
    assert (day["day_number"], day["phase"]) == (2, "open")


@pytest.mark.parametrize("has_new_undated_ids", [False, True])
def test_roll_without_day_numbers_changes_nothing(cluster, desk, has_new_undated_ids):
    def expect_usage_error(command):
        day = desk.fetch_json("day show")
        options = ["--request-id", uuid.uuid4()] if has_new_undated_ids else []
        assert "--day-number" in desk.expect_refusal("invalid_argument", command, *options)
        assert desk.fetch_json("day show") == day

    desk.end_day()
    desk.start_day()
    trade_and_wait(cluster, 2)
    expect_usage_error("day end")
    expect_usage_error("day start")
    desk.end_day()
    expect_usage_error("day start")


def test_emergency_close_ends_the_open_day_once(desk):
    desk.end_day()
    desk.expect_refusal("wrong_market_phase", "day end --current")
    desk.start_day()
    reply = desk.fetch_json("day end --current --request-id close")
    assert desk.fetch_json("day show")["phase"] == "closed"
    desk.start_day()
    assert desk.fetch_json("day end --current --request-id close") == reply | {"duplicate": True}
    assert desk.fetch_json("day show")["phase"] == "open"


def test_roll_is_not_repeated_in_a_new_generation(cluster, desk):
    desk.end_day()
    desk.start_day()
    trade_and_wait(cluster, 2)
    cluster.run_command("down")
    start_new_generation(cluster)
    desk.expect_refusal("wrong_market_phase", "day end --day-number 1")
    desk.end_day()
    desk.expect_refusal("wrong_market_phase", "day start --day-number 2")


def test_config_option_overrides_the_environment(cluster, desk, start_exchange):
    other = start_exchange()
    url = f"http://{other.nodes['admin-0'].http_address}"
    environment = os.environ | {"KESTREL_ADMIN_TOKEN": other.admin_token, "KESTREL_ADMIN_URL": url}
    run_kestrel("account", "kill", 1, "--config", cluster.directory,
                env=environment | {"KESTREL_ADMIN_TOKEN": ""})
    assert "not of the cluster" in run_kestrel("account", "kill", 3, "--config", cluster.directory,
                                               env=environment, expected_exit_code=1).stderr
    run_kestrel("account", "kill", 2, env=environment)
    for target, expected_id in [(cluster, 1), (other, 2)]:
        rows = RiskDesk(target).fetch_json("account list --killed true")["accounts"]
        assert [row["account_id"] for row in rows] == [expected_id]


def test_config_option_does_not_replace_a_retired_token(cluster, desk):
    viewer = desk.create_operator("anna", "viewer")
    for step in ("add", "activate", "retire"):
        cluster.run_command("rotate-secret", "password_key", step)
        cluster.run_command("restart")
    assert "is retired" in viewer.run_command("account deposit 1 500", expected_exit_code=1).stderr


def test_audit_record_does_not_reveal_the_id_that_returns_a_password(cluster, desk):
    for command in ["login create firm 1", "login reset-password firm"]:
        request_id = desk.fetch_json(command)["request_id"]
        assert request_id not in json.dumps(desk.fetch_audit_records())
        for path in cluster.directory.glob("data/admin-*/*.jsonl"):
            assert request_id not in path.read_text()
        record, = desk.fetch_audit_records("--request-id", request_id)
        assert command.startswith(record["action"])


def test_guessable_request_id_sets_no_password(desk):
    for command in ["login create firm 1", "login reset-password firm"]:
        sequence = desk.fetch_last_sequence()
        for _ in range(2):
            assert "UUID" in desk.expect_refusal("invalid_argument", command, "--request-id",
                                                 f"provisioning-ticket-2027-01-09-{sequence}")
        assert desk.fetch_last_sequence() == sequence
        option = f"--request-id=ticket-{uuid.uuid4()}"
        reply = desk.fetch_json(command, option)
        assert reply["password"] and desk.fetch_json(command, option) == reply | {"duplicate": True}
