"""Tests the risk desk while gateways, sequencer replicas and admin nodes fail."""

import contextlib
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel_client import Canceled, Rejected, RejectReason
from support.cluster import kill_nodes, run_kestrel
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, PRICE, SYMBOLS, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_for_value, wait_until


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(options=["--admins", 2])


def read_audit_files(node):
    return {path.name: path.read_text() for path in node.data_directory.glob("*.jsonl")}


@contextlib.contextmanager
def delay_syncs(node):
    arguments = ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync",
                 "--inject=fsync:delay_enter=600s", f"--attach={node.read_pid()}"]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()


def count_logged_requests(node):
    return run_kestrel("journal", "log", node.data_directory).stdout.count("type=admin_request")


def test_token_refusal_of_a_later_attempt_leaves_the_outcome_unknown(cluster, desk):
    cluster.rotate_admin_token("admin-0")
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    result = desk.run_command("account kill 1 --request-id kill-1 --timeout 3",
                              expected_exit_code=2)
    assert "kill-1" in result.stderr


def test_kill_is_confirmed_after_another_node_refused_the_token(cluster, desk):
    cluster.rotate_admin_token("admin-0")
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    with desk.start_command("account kill 1") as process:
        wait_until(lambda: "account kill" in str(read_audit_files(cluster.nodes["admin-1"])))
        cluster.start_nodes()
        assert process.wait() == 0


def test_kill_switch_works_while_the_owner_is_paused(cluster, desk, transport):
    session = open_session(cluster)
    order_ids = {session.enter_order(10, symbol=symbol) for symbol in SYMBOLS}
    cluster.gateways[0].pause()
    late_order_id = session.send_order(10)
    assert desk.fetch_json("account show 1")["owner"]["state"] == "unresponsive"

    desk.run_command("account kill 1")
    seller = open_session(cluster, 2, gateway_index=1)
    for symbol in SYMBOLS:
        seller.enter_order(10, side="S", symbol=symbol)
    cluster.gateways[0].resume()
    reports = [session.receive_report() for _ in range(3)]
    assert {report.order_id: type(report) for report in reports} == {
        **dict.fromkeys(order_ids, Canceled), late_order_id: Rejected}
    seller.wait_for_exposure(reserved=20 * PRICE)
    assert desk.export_trades() == []

    cluster.gateways[0].wait_for_metric("gateway_accounts_killed_total")
    session.expect_order_reject(RejectReason.ACCOUNT_KILLED)
    desk.run_command("account deposit 1 500")
    desk.expect_refusal("insufficient_balance", "account withdraw 1 1000500.0001")
    desk.expect_refusal("unknown_account", "account kill 101")
    desk.run_command("account withdraw 1 500")
    desk.run_command("account reinstate 1")
    session.spend_remaining_balance(FULL_QUANTITY, symbol="SYM002")


@pytest.mark.parametrize("failure", ["kill", "pause"])
@pytest.mark.parametrize("name", ["sequencer", "admin-0", "account-service-0"])
def test_actions_and_queries_survive_a_node_failure(cluster, desk, name, failure):
    deposit_command = "account deposit 1 5 --request-id before"
    with BackgroundLoad(cluster):
        original = desk.fetch_json(deposit_command)
        getattr(cluster.nodes.get(name) or cluster.find_leader(name), failure)()
        assert desk.fetch_json(deposit_command) == original | {"duplicate": True}
        desk.run_command("account withdraw 1 2")
        desk.run_command("instrument add NEW 1 100")
        desk.run_command("account restrict 1 NEW")
        desk.run_command("login create firm 1")
        desk.run_command("account kill 1")
        account = desk.fetch_json("account show 1")
        assert (account["balance"], account["killed"], account["restricted_symbols"]) == (
            "1000003.0000", True, ["NEW"])
        earlier = desk.fetch_json("account balance 1 --sequence", original["sequence"])
        assert earlier["balance"] == "1000005.0000"
        assert desk.fetch_json("login show firm")["account_ids"] == [1]
        assert desk.fetch_json("account top")["killed_count"] == 1
        assert desk.export_trades()


def test_withdrawal_counts_the_resting_orders_of_a_dead_gateway(start_exchange):
    cluster = start_exchange("channel.timeout=3s")
    desk = RiskDesk(cluster)
    session = open_session(cluster)
    session.enter_order(FULL_QUANTITY - 1)
    cluster.gateways[0].kill()
    desk.expect_refusal("insufficient_balance", "account withdraw 1 100.0001")
    desk.run_command("account withdraw 1 100")
    assert desk.fetch_json("account show 1")["balance"] == "999900.0000"


def test_action_that_commits_as_its_admin_node_crashes_applies_once(cluster, desk):
    admin = cluster.nodes["admin-0"]
    admin.set_fault_rules({"kinds": ["channel"], "drop": 1})
    with desk.start_command("account deposit 1 5 --operator ada --json") as process:
        cluster.gateways[0].wait_for_metric("stream_applied_sequence")
        admin.kill()
        assert json.loads(process.stdout.read())["duplicate"]
    cluster.start_nodes()
    assert desk.fetch_json("account show 1")["balance"] == "1000005.0000"
    wait_for_value(lambda: sorted((record["node"], record["operator"], record["outcome"])
                                  for record in desk.fetch_audit_records()),
                   [("admin-0", "ada", "applied"), ("admin-1", "ada", "duplicate")])


def test_unknown_outcome_names_the_request_id_that_resolves_it(cluster, desk):
    kill_nodes(cluster.get_nodes("sequencer"))
    error = desk.run_command("account deposit 1 5 --timeout 1", expected_exit_code=2).stderr
    request_id = json.loads(error.split("--request-id ")[1])
    cluster.start_nodes()
    desk.run_command("account deposit 1 5 --request-id", request_id)
    assert desk.fetch_json("account show 1")["balance"] == "1000005.0000"


@pytest.mark.parametrize("name", ["admin-0", "sequencer"])
def test_import_stays_atomic_when_a_node_dies_in_its_middle(cluster, desk, tmp_path, name):
    path = tmp_path / "import.csv"
    path.write_text("account_id,balance\n" + "".join(f"{1000 + row},1\n" for row in range(40_000)))
    # Without acknowledgements, the channel stops after its first window.
    admin = cluster.nodes["admin-0"]
    admin.set_fault_rules({"kinds": ["channel"], "drop": 1})
    # The command moves to admin-1 as soon as admin-0 reports that the sequencer does not answer.
    cluster.set_fault_rules("sequencer", {"sources": ["admin-1"], "drop": 1})
    leader = cluster.find_leader("sequencer")
    with desk.start_command("account import --json", path) as process:
        staged_count = wait_until(lambda: count_logged_requests(leader))
        assert staged_count < 40_000 and desk.fetch_last_sequence() == 0
        (admin if name == "admin-0" else leader).kill()
        if name != "admin-0":
            admin.set_fault_rules()
        else:
            cluster.set_fault_rules("sequencer")
        assert json.loads(process.stdout.read())["sequence"] == 40_000
    assert desk.fetch_json("account list --limit 0")["account_count"] == 40_100


def test_audit_record_survives_the_loss_of_an_admin_nodes_disk(cluster, desk):
    first, second = cluster.get_nodes("admin")
    desk.run_command("account cancel-orders 1 --reason", "line one\nline two")
    desk.expect_refusal("unknown_account", "account cancel-orders 101")
    records = desk.fetch_audit_records()
    assert [record["account_id"] for record in records] == [1, 101]
    wait_for_value(lambda: read_audit_files(second), read_audit_files(first))
    first.kill()
    shutil.rmtree(first.data_directory)
    assert desk.fetch_json("audit list") == {"records": records, "unreachable_nodes": ["admin-0"]}

    cluster.start_nodes()
    wait_for_value(lambda: read_audit_files(first), read_audit_files(second))
    second.kill()
    assert desk.fetch_audit_records() == records
    assert desk.fetch_audit_records("--account-id", 1) == records[:1]


def test_audit_record_is_on_two_nodes_before_each_answer(cluster, desk):
    first, second = cluster.get_nodes("admin")
    for index in range(10):
        body = json.dumps({"account_id": 1, "amount": "1", "request_id": f"deposit-{index}"})
        assert first.send_request("POST", "/api/v1/account/deposit", body)[0] == 200
        assert read_audit_files(second) == read_audit_files(first)
    second.kill()

    def kill_and_list_warnings():  # A kill that its own disk delays by 100 ms logs another text.
        desk.run_command("account kill 1")
        return [text for text in first.read_log_messages() if "only one disk has" in text]

    assert "account kill" in wait_until(kill_and_list_warnings, "the warning")[0]


def test_kill_but_no_deposit_works_without_an_audit_disk(cluster, desk):
    for node in cluster.get_nodes("admin"):
        wait_until((node.data_directory / "reserved-space").exists)
        shutil.rmtree(node.data_directory)
    body = json.dumps({"account_id": 1, "amount": "1", "request_id": "deposit-1"})
    status, text = cluster.nodes["admin-0"].send_request("POST", "/api/v1/account/deposit",
                                                         body)
    assert status == 503 and "cannot record the action" in text
    assert desk.fetch_json("account kill 1")["sequence"] == 2  # That of its confirmation.
    cluster.nodes["admin-0"].wait_for_log_message("cannot record {")
    wait_for_value(lambda: cluster.nodes["admin-0"].fetch_status()["state"], "failed")

    for node in cluster.get_nodes("admin"):
        node.data_directory.mkdir()
    cluster.start_nodes()
    assert "applied" in [record["outcome"] for record in desk.fetch_audit_records("--account-id=1")]


@pytest.mark.parametrize("failed_count, expected_status", [(1, 200), (2, 504)])
def test_action_is_confirmed_only_with_its_outcome_on_a_disk(cluster, failed_count,
                                                             expected_status):
    first, second = admins = cluster.get_nodes("admin")
    first.set_fault_rules({"kinds": ["channel"], "drop": 1})
    body = json.dumps({"account_id": 1, "amount": "5", "request_id": "wire"})
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(first.send_request, "POST", "/api/v1/account/deposit", body)
        cluster.gateways[0].wait_for_metric("stream_applied_sequence")
        wait_for_value(lambda: read_audit_files(second), read_audit_files(first))
        for node in admins[:failed_count]:
            shutil.rmtree(node.data_directory)
        first.set_fault_rules()
        assert reply.result()[0] == expected_status
    assert ('"applied"' in str(read_audit_files(second))) == (expected_status == 200)


@pytest.mark.parametrize("fault", ["isolation", "stalled disk"])
def test_kill_switch_avoids_an_admin_node_that_looks_healthy(cluster, desk, fault):
    admin = cluster.nodes["admin-0"]
    desk.run_command("account reinstate 1")
    if fault == "isolation":
        cluster.set_fault_rules("sequencer", {"sources": [admin.name], "drop": 1})
        desk.run_command("account kill 1")
        # The command has returned before admin-0 has given up.
        record, = [record for record in desk.fetch_audit_records()[1:]
                   if record["node"] == admin.name]
        assert (record["outcome"], record["error"]) == ("unknown", None)
    else:
        with delay_syncs(admin):
            assert admin.send_request("POST", "/api/v1/account/kill", '{"account_id": 1}')[0] == 200
            desk.run_command("account deposit 1 5")
    assert desk.fetch_json("account show 1")["killed"]
