"""Tests that no action undoes a later one, and that a sequence bounds what it claims to."""

import json
import shlex
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import KESTREL, kill_nodes
from support.recovery import start_new_generation
from support.session import open_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value, wait_until

CONFLICTING_COMMANDS = [
    ("account reinstate 1", "account kill 1"),
    ("account set-limits 1 --max-open-orders 9", "account set-limits 1 --max-open-orders 1"),
    ("account unrestrict 1 SYM000", "account restrict 1 SYM000"),
    ("instrument resume SYM000", "instrument halt SYM000"),
    ("instrument set-bands SYM000 1 999", "instrument set-bands SYM000 99 101"),
    ("login update U00001 --enabled true", "login update U00001 --enabled false"),
    ("login reset-password U00001", "login reset-password U00001"),
    ("day end --current", "day start --day-number 2"),
]


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(options=["--admins", 2])


def test_delayed_action_does_not_undo_a_later_one(desk):
    desk.end_day()
    issue_time = desk.fetch_json("action time")["issue_time"]
    for earlier_command, later_command in CONFLICTING_COMMANDS:
        desk.run_command(later_command)
        desk.expect_refusal("superseded", earlier_command, "--issue-time", issue_time)
    desk.run_command("account set-limits 1 --max-order-quantity 5 --issue-time", issue_time)
    for earlier_command, _ in CONFLICTING_COMMANDS:
        desk.run_command(earlier_command)
    assert "issue_time" in desk.expect_refusal("invalid_argument",
                                               "account reinstate 1 --issue-time 12")


def test_delayed_action_does_not_undo_an_indirect_change_of_its_setting(desk):
    desk.run_command("firm create ACME")
    desk.run_command("login create PAIR 7 8")
    desk.run_command("account kill 5")
    desk.end_day()
    for earlier_command, later_command in [
        ("account set-balance 1 1000000", "account withdraw 1 900000"),
        ("account set-balance 2 1000000", "account deposit 2 5"),
        ("account set-balance 1 100000", "firm move-credit 1 3 100000"),
        ("account set-balance 4 1000000", "firm move-credit 3 4 100000"),
        ("account set-balance 5 1000000", "account withdraw 5 900000"),
        ("account set-firm 7 default", "account set-firm 8 ACME"),
        ("account set-balance 6 3000000", "day start --day-number 2"),
    ]:
        issue_time = desk.fetch_json("action time")["issue_time"]
        desk.run_command(later_command)
        desk.expect_refusal("superseded", earlier_command, "--issue-time", issue_time)
        desk.run_command(earlier_command)
    desk.expect_refusal("superseded", "account set-balance 6 1 --next-day --issue-time", issue_time)


@pytest.mark.parametrize("starts_new_generation", [False, True])
def test_command_that_waits_for_an_admin_node_does_not_undo_a_later_kill(cluster, desk,
                                                                         starts_new_generation):
    first, second = cluster.get_nodes("admin")
    first.kill()
    with subprocess.Popen(
            [KESTREL, "account", "reinstate", "1", "--json", f"--config={cluster.directory}",
             f"--url=http://{first.http_address}", f"--timeout={TIMEOUT_SECONDS}"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as command:
        assert command.stderr.readline()  # It reports that it is waiting.
        desk.run_command(f"account kill 1 --url http://{second.http_address}")
        if starts_new_generation:
            cluster.run_command("down")
            start_new_generation(cluster)
        cluster.start_nodes()
        assert json.loads(command.communicate()[0]).get("code") == "superseded"
    assert desk.fetch_json("account show 1")["killed"]


def test_delayed_action_does_not_undo_a_later_one_that_a_new_generation_has_lost(cluster, desk):
    desk.run_command("account kill 1")
    issue_time = desk.fetch_json("action time")["issue_time"]
    cluster.run_command("down")
    directory, copy = cluster.directory / "data", cluster.directory.with_name("data-copy")
    shutil.copytree(directory, copy)
    cluster.start_nodes()
    desk.run_command("account kill 1")
    cluster.run_command("down")
    shutil.rmtree(directory)
    copy.rename(directory)  # No file shows that the cluster has run since the copy.
    start_new_generation(cluster)
    desk.expect_refusal("superseded", "account reinstate 1 --issue-time", issue_time)


def test_request_that_an_isolated_admin_node_holds_does_not_undo_a_later_kill(cluster, desk):
    first, second = cluster.get_nodes("admin")
    cluster.set_fault_rules("sequencer", {"sources": [first.name], "drop": 1})
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(first.send_request, "POST", "/api/v1/account/reinstate",
                                '{"account_id": 1}')
        wait_for_value(lambda: first.fetch_status()["state"], "sequencer-unavailable")
        desk.run_command(f"account kill 1 --url http://{second.http_address}")
        cluster.set_fault_rules("sequencer")
        assert reply.result()[0] != 200
    assert first.send_request("POST", "/api/v1/account/deposit",
                              '{"account_id": 1, "amount": 1, "request_id": "last"}')[0] == 200
    assert desk.fetch_json("account show 1")["killed"]


def test_delayed_start_does_not_supersede_a_later_emergency_close(desk):
    desk.end_day()
    start_time, close_time = (desk.fetch_json("action time")["issue_time"] for _ in range(2))
    desk.run_command("day start --day-number 2 --issue-time", start_time)
    desk.run_command("day end --current --issue-time", close_time)
    assert desk.fetch_json("day show")["phase"] == "closed"


def test_earlier_of_two_equal_rolls_gets_wrong_market_phase(desk):
    issue_time = desk.fetch_json("action time")["issue_time"]
    desk.end_day()
    desk.expect_refusal("wrong_market_phase", "day end --day-number 1 --issue-time", issue_time)


def test_suggested_repeat_keeps_the_issue_time(cluster, desk):
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    desk.run_command("account kill 1 --timeout 1", expected_exit_code=2)
    # A reinstatement waits until every engine has confirmed each kill.
    result = desk.run_command("account reinstate 2 --timeout 2", expected_exit_code=2)
    kill_nodes(cluster.get_nodes("admin"))
    cluster.start_nodes()
    desk.run_command("account kill 2")
    options = shlex.split(result.stderr.split("Repeat the command with ")[1])
    desk.expect_refusal("superseded", "account reinstate 2", *options)


def test_action_of_an_earlier_generation_is_superseded(cluster, desk):
    issue_time = desk.fetch_json("action time")["issue_time"]
    desk.run_command("account kill 1")
    cluster.run_command("down")
    start_new_generation(cluster)
    desk.expect_refusal("superseded", "account reinstate 1 --issue-time", issue_time)
    desk.run_command("account reinstate 1")


@pytest.mark.parametrize("command", ["day end --day-number 1", "account kill 1"])
def test_no_trade_follows_the_sequence_of_a_close_or_a_kill(cluster, desk, command):
    open_session(cluster).enter_order(1)
    seller = open_session(cluster, 2)
    cluster.set_fault_rules("sequencer", {"sources": ["engine"], "drop": 1})
    seller.execute_order(1, side="S")
    sequence = desk.fetch_last_sequence()
    with desk.start_command(command, "--request-id=first", "--json") as process:
        wait_until(lambda: desk.fetch_last_sequence() > sequence, "the action's event")
        cluster.set_fault_rules("sequencer")
        reply = json.loads(process.stdout.read())
    assert len(desk.export_trades("--through", reply["sequence"])) == 2
    assert desk.fetch_json(command, "--request-id=first") == reply | {"duplicate": True}
    assert {record["sequence"] for record in desk.fetch_audit_records()} == {reply["sequence"]}
