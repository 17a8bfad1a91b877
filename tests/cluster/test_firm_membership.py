"""Tests that an account's firm is checked where it is used, when the account changes firms."""

import contextlib
import http.client
import json
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel_client import RejectReason
from support.cluster import kill_nodes
from support.fix import DropCopy, log_on
from support.recovery import trade_and_wait
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, open_session
from support.waiting import TIMEOUT_SECONDS, wait_until
from test_journal_retention import SMALL_FILES, generate_reports, roll_day, trim_first_file
from test_operators import format_path, list_routes, select_parameters
from test_request_outcomes import fetch_balance, post_action

MOVED_ID = 77001
OWN_VALUES = {"account_id": MOVED_ID, "username": "MOVED", "name": "OWN", "firm": "OWN"}


@pytest.fixture
def cluster(start_exchange, exchange_settings):
    return start_exchange(*exchange_settings, options=["--admins", 2])


@pytest.fixture
def operator(cluster, desk):
    """An administrator of OWN, which has the accounts 1 and MOVED_ID. RIVAL has none."""
    for command in ["firm create OWN", "firm create RIVAL", "account set-firm 1 OWN",
                    f"account create {MOVED_ID} --firm OWN --balance 1000000"]:
        desk.run_command(command)
    cluster.passwords["MOVED"] = desk.apply_action("login create MOVED", MOVED_ID)["password"]
    return desk.create_operator("own", "admin", "OWN")


def send_query(node, command, values, token):
    """Return the response, with its body in `text`."""
    connection = http.client.HTTPConnection(node.http_address, timeout=TIMEOUT_SECONDS)
    connection.request("GET", f"{format_path(command)}?{urllib.parse.urlencode(values)}",
                       headers={"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    response.text = response.read().decode()
    connection.close()
    return response


def has_moved_account(text):
    return any(pattern in "\n" + text
               for pattern in (f",{MOVED_ID},", f":{MOVED_ID},", f"\n{MOVED_ID},", "MOVED"))


def execute_match(cluster, desk, login):
    count = len(desk.export_trades())
    open_session(cluster, login).enter_order(1)
    open_session(cluster, 2).execute_order(1, side="S")
    wait_until(lambda: len(desk.export_trades()) == count + 2, "the trade")


def test_no_query_of_any_admin_node_has_new_data_of_a_former_account(cluster, desk, operator):
    execute_match(cluster, desk, "MOVED")
    session = open_session(cluster, "MOVED")
    session.enter_order(1)
    nodes = cluster.get_nodes("admin")
    routes = list_routes(cluster, desk)
    queries = []
    for command in operator.fetch_json("operator show")["commands"]:
        if routes[command] == "GET":
            names = select_parameters(nodes[0], command, "GET", operator.token).keys()
            values = {name: OWN_VALUES[name] for name in names & OWN_VALUES.keys()}
            queries += [(command, {name: value}) for name, value in values.items()]
    position = send_query(nodes[0], "trades export", {"through": 1},
                          operator.token).getheader("Kestrel-Position")
    queries.append(("trades export", {"after": 1, "position": position}))
    cursor = "0-1-0" + 2 * f"-1-0-{2**64 - 1}-0"  # An edited cursor, with the sequence 0.
    queries += [("orders export", {"cursor": cursor, "follow": follow})
                for follow in ("true", "false")]

    def fetch_account_lines(node):
        """Return the lines with the account, by the index of each query that has some."""
        responses = [send_query(node, *query, operator.token) for query in queries]
        assert all(response.status < 500 for response in responses)
        return {index: list(filter(has_moved_account, response.text.splitlines()))
                for index, response in enumerate(responses)
                if response.status == 200 and has_moved_account(response.text)}

    def select_exports(lines):
        return {index: lines[index] for index in lines if "account_id" not in queries[index][1]
                and queries[index][0] in ("orders export", "trades export")}

    queries.reverse()  # No other query may refresh a cache before those that continue an export.
    for node in nodes:
        lines = fetch_account_lines(node)
        assert list(lines)[:3] == [0, 1, 2]
    for node, firm in [(nodes[0], "RIVAL"), (nodes[0], "OWN"), (nodes[1], "RIVAL")]:
        desk.apply_action("account set-firm", MOVED_ID, firm)
        execute_match(cluster, desk, "MOVED")
        desk.export_orders()  # Waits until the record has the match.
        new_lines = fetch_account_lines(node)
        if firm == "RIVAL":
            assert new_lines == select_exports(lines)
        else:
            assert all(len(new_lines[index]) > len(lines[index]) for index in range(3))
            lines = new_lines


def test_query_that_waits_for_a_gateway_shows_nothing_after_the_move(cluster, desk, operator):
    node = cluster.nodes["admin-0"]
    session = open_session(cluster, "MOVED")
    cluster.set_fault_rules("gateway", {"kinds": ["exposure_request"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        queries = [executor.submit(send_query, node, command, {"account_id": MOVED_ID},
                                   operator.token)
                   for command in ("account show", "account exposure")]
        desk.run_command("account set-firm", MOVED_ID, "RIVAL")
        desk.apply_action("account deposit", MOVED_ID, 4242)
        session.query_balance()
        cluster.set_fault_rules("gateway")
        assert not any("1004242." in query.result().text for query in queries)


def test_session_list_selects_the_firms_logins_after_the_gateways_answer(cluster, desk, operator):
    session = open_session(cluster, "MOVED")
    cluster.gateways[1].pause()
    with ThreadPoolExecutor() as executor:
        query = executor.submit(send_query, cluster.nodes["admin-0"], "login sessions", {},
                                operator.token)
        desk.run_command("account set-firm", MOVED_ID, "RIVAL")
        cluster.gateways[1].resume()
        body = json.loads(query.result().text)
    session.query_balance()
    # Without that gateway, the query has timed out, and may have ended before the move.
    assert body["sessions"] == [] or body["unresponsive_gateways"] == ["gateway-1"]


@pytest.mark.parametrize("command", [
    f"account set-firm {MOVED_ID} RIVAL", "account set-firm 1 RIVAL",
    "account import {path} --update", "operator revoke own", "operator reset-token own"])
def test_pending_withdrawal_does_not_outlast_its_authority(cluster, desk, operator, tmp_path,
                                                           command):
    path = tmp_path / "accounts.csv"
    path.write_text(f"account_id,firm\n1,RIVAL\n{MOVED_ID},RIVAL\n")
    desk.apply_action("login bind MOVED 1")
    open_session(cluster, "MOVED")
    node, gateway = cluster.nodes["admin-0"], cluster.gateways[0]
    request_count = node.fetch_metric("admin_requests_total")
    gateway.pause()
    with ThreadPoolExecutor() as executor:
        attempt = executor.submit(post_action, node, "account withdraw",
                                  {"account_id": MOVED_ID, "amount": "5", "request_id": "wire"},
                                  operator.token)
        node.wait_for_metric("admin_requests_total", request_count + 1)
        desk.run_command(command.format(path=path), f"--url=http://{node.http_address}")
        gateway.resume()
        assert attempt.result()[0] != 200
    desk.run_command("account withdraw", MOVED_ID, 1000000)  # No reservation remains.
    assert fetch_balance(desk, MOVED_ID) == "0.0000"


@pytest.mark.parametrize(("exchange_settings", "expected_usernames"),
                         [([], []), (["max_rule_version=3"], ["MOVED", None])])
@pytest.mark.parametrize("removal", ["login unbind U00001 77001", "login delete U00001"])
def test_rejects_have_only_the_usernames_of_the_callers_firm(cluster, desk, operator, removal,
                                                             exchange_settings, expected_usernames):
    def list_usernames(caller):
        rejects = caller.fetch_json("orders rejects --account-id", MOVED_ID)["rejects"]
        return [reject["username"] for reject in rejects]

    desk.apply_action("login bind U00001", MOVED_ID)
    open_session(cluster, "MOVED").expect_order_reject(RejectReason.INSUFFICIENT_BALANCE,
                                                       FULL_QUANTITY + 1)
    open_session(cluster, 1).expect_order_reject(RejectReason.INSUFFICIENT_BALANCE,
                                                 FULL_QUANTITY + 1, account_index=1)
    desk.run_command("login update U00001 --enabled false")
    desk.run_command(removal)
    if not exchange_settings or "unbind" in removal:  # Version 3 has no deleted login's firm.
        assert list_usernames(operator) == ["MOVED", "U00001"]
    desk.run_command("account set-firm", MOVED_ID, "RIVAL")
    assert list_usernames(desk.create_operator("rival", "viewer", "RIVAL")) == expected_usernames
    assert list_usernames(desk) == ["MOVED", "U00001"]


@pytest.mark.parametrize("exchange_settings", [[], ["max_rule_version=3"]])
@pytest.mark.parametrize("output_format", ["csv", "jsonl"])
def test_firms_export_resumes_after_the_last_rows_account_has_left(cluster, desk, operator,
                                                                   tmp_path, output_format):
    def resume_exports():
        for name, caller in [("venue", desk), ("firm", operator)]:
            caller.run_command("trades export --firm OWN --resume --format", output_format,
                               "--output", tmp_path / name)
        assert (tmp_path / "venue").read_text() == (tmp_path / "firm").read_text()
        return (tmp_path / "firm").read_text()

    execute_match(cluster, desk, "MOVED")
    text = resume_exports()
    desk.run_command("account set-firm", MOVED_ID, "RIVAL")
    assert resume_exports() == text
    execute_match(cluster, desk, 1)
    assert resume_exports().count("\n") == text.count("\n") + 1

    text = resume_exports()
    (tmp_path / "firm").write_text(text.replace("100.0000", "101.0000"))
    result = operator.run_command("trades export --resume --format", output_format, "--output",
                                  tmp_path / "firm", expected_exit_code=1)
    assert "does not contain the file's last row" in result.stderr


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_firm_cannot_resume_another_clusters_export(start_exchange, tmp_path, options):
    operators = []
    for account_id in (1, 2):
        cluster = start_exchange()
        desk = RiskDesk(cluster)
        desk.run_command("firm create OWN")
        desk.run_command("account set-firm", account_id, "OWN")
        operators.append(desk.create_operator("own", "viewer", "OWN"))
        trade_and_wait(cluster, 4 * account_id, account_id)
    path = tmp_path / "trades.csv"
    operators[0].run_command("trades export --output", path, *options)
    text = path.read_text()
    operators[1].run_command("trades export --resume --output", path, expected_exit_code=1)
    assert path.read_text() == text


def start_sharded_exchange(start_exchange, *settings):
    """Return the cluster, and the services of the shard without the firm's account 2."""
    cluster = start_exchange(*settings, options=["--account-services=4"])
    desk = RiskDesk(cluster)
    desk.run_command("firm create OWN")
    desk.run_command("account set-firm 2 OWN")
    cluster.passwords["copy"] = desk.create_operator("copy", "viewer", "OWN").token
    return cluster, [cluster.nodes[f"account-service-{index}"] for index in (1, 3)]


@pytest.mark.parametrize("is_logon_later", [False, True])
def test_drop_copy_continues_while_another_shards_account_services_are_down(start_exchange,
                                                                            is_logon_later):
    cluster, other_shard = start_sharded_exchange(start_exchange)
    with contextlib.closing(DropCopy(cluster)) as server:
        if is_logon_later:
            kill_nodes(other_shard)
        copy = log_on(server, login="copy")
        open_session(cluster, 2).enter_order(1)
        copy.skip_to_message(ExecType=0)
        if not is_logon_later:
            kill_nodes(other_shard)
        open_session(cluster, 4).execute_order(1, side="S")
        copy.skip_to_message(ExecType="F")


def test_drop_copy_needs_no_other_shard_after_the_journal_is_trimmed(start_exchange):
    cluster, other_shard = start_sharded_exchange(
        start_exchange, *SMALL_FILES, "stream.journal_retention_bytes=1",
        "stream.retention_event_count=1000")  # Otherwise the trimmed events remain in memory.
    generate_reports(cluster, 10_000)
    roll_day(RiskDesk(cluster))
    trim_first_file(cluster)
    kill_nodes(other_shard)
    open_session(cluster, 2).enter_order(1, client_order_id="order")
    with contextlib.closing(DropCopy(cluster)) as server:
        copy = log_on(server, login="copy")
        copy.socket.settimeout(15)
        copy.skip_to_message(ClOrdID="order")
