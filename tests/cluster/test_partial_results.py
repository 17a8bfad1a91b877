"""A command that did less than it was asked to says so."""

import http.server
import json
import re
import secrets
import subprocess
import sys
import threading

import pytest

from kestrel_client import parse_price
from kestrel_client.messages import Replaced, ReplaceOrder
from support.cluster import run_kestrel
from support.recovery import remove_generation_markers
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_until


@pytest.fixture
def start_proxy():
    """Return a function that starts a server with one fixed response, and returns its URL."""
    servers = []

    def start_server(status, body):
        class Handler(http.server.BaseHTTPRequestHandler):
            def send_page(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.send_response(status)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_POST = send_page

        servers.append(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, daemon=True).start()
        return "http://{}:{}".format(*servers[-1].server_address)

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize("status, body", [
    (200, b"<html>Sign in</html>"), (200, b'{"sequence": 1}'), (204, b""), (302, b"")])
def test_answer_of_a_proxy_is_no_success(start_exchange, start_proxy, status, body):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    url = start_proxy(status, body)
    for command, exit_code in [("account kill 1 --json", 2), ("account show 1 --json", 1),
                               ("trades export", 1)]:
        result = desk.run_command(f"{command} --timeout 0.3 --url", url,
                                  expected_exit_code=exit_code)
        assert result.stdout == ""
        assert "has no Kestrel-Admin-Node header" in result.stderr
    assert not desk.fetch_json("account show 1")["killed"]
    admin_address = cluster.nodes["admin-0"].http_address
    desk.run_command("account kill 1 --url", f"{url},http://{admin_address}")
    assert desk.fetch_json("account show 1")["killed"]


def test_queries_refuse_an_unknown_account(start_exchange):
    desk = RiskDesk(start_exchange())
    desk.apply_action("account create 998")
    for command in ["trades export --account-id", "trades export --format jsonl --account-id",
                    "account exposure", "login list --account-id"]:
        desk.run_command(command, 998)
        assert "999" in desk.run_command(command, 999, expected_exit_code=1).stderr


def test_import_applies_halted_refuses_other_controls_and_names_unknown_columns(start_exchange,
                                                                                tmp_path):
    desk = RiskDesk(start_exchange())
    path = tmp_path / "import.csv"
    for column, value in [("killed", "TRUE"), ("kill_pending", "1"),
                          ("restricted_symbols", "SYM000")]:
        path.write_text(f"account_id,balance,{column}\n901,1000,\n902,1000,{value}\n")
        assert f"row 3, column {column}" in desk.expect_refusal("invalid_argument",
                                                                "account import", path)
    path.write_text("account_id,balance,killed,Status,#note,Restaurant\n901,1000,false,off,a,b\n")
    result = desk.run_command("account import", path, "--json")
    assert json.loads(result.stdout)["ignored_columns"] == ["Status", "Restaurant"]
    assert 'ignored the unknown columns "Status", "Restaurant"' in result.stderr

    path.write_text("symbol,tick_size,reference_price,halted\nIPO,0.01,100,yes\nOLD,0.01,100,\n")
    assert desk.run_command("instrument import", path).stderr == ""
    halted_symbols = [instrument["symbol"] for instrument in
                      desk.fetch_json("instrument list")["instruments"] if instrument["halted"]]
    assert halted_symbols == ["IPO"]


@pytest.mark.parametrize("option, header, row", [
    ("accounts", "account_id,balance,owner", "1,100,north"),
    ("instruments", "symbol,tick_size,reference_price,owner", "A,1,100,north")])
def test_init_refuses_a_file_without_rows_and_names_unknown_columns(tmp_path, option, header, row):
    path = tmp_path / "input.csv"
    path.write_text(f"{header}\n")
    result = run_kestrel("cluster", "init", tmp_path / "cluster", f"--{option}", path,
                         expected_exit_code=1)
    assert f"contains no {option}" in result.stderr
    assert not (tmp_path / "cluster").exists()
    path.write_text(f"{header}\n{row}\n")
    result = run_kestrel("cluster", "init", tmp_path / "cluster", f"--{option}", path)
    remove_generation_markers(tmp_path / "cluster/cluster.toml")
    assert 'ignored the unknown columns "owner"' in result.stderr


def test_journal_warns_once_its_start_is_trimmed(start_exchange):
    cluster = start_exchange("replication.checkpoint_interval_bytes=131072",
                             "replication.segment_bytes=131072")
    directory = cluster.nodes["engine-0-0"].data_directory
    open_session(cluster, 1).enter_order(1, price=parse_price("91"))

    def read_log():
        return run_kestrel("journal", "log", directory, "--account-id", 1)

    wait_until(lambda: "type=enter" in read_log().stdout, "the order's entry")
    assert read_log().stderr == ""
    RiskDesk(cluster).apply_action("account deposit 6 100000000")
    session = open_session(cluster, 6)

    def trade_until_trimmed():
        session.fill_sequencer_log(4000)
        summary = json.loads(run_kestrel("journal", "summary", directory, "--json").stdout)
        return summary["journals"][0]["first"] > 1

    wait_until(trade_until_trimmed, "the log's first segment to be removed")
    assert "the output is partial" in read_log().stderr


def test_order_counts_once_while_its_replaces_are_unanswered(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    session = open_session(cluster, 1)
    order_id = session.enter_order(10, price=parse_price("95"))
    reserved = desk.fetch_gateway_view(1)["reserved"]
    cluster.set_fault_rules("gateway", dict(sources=["engine"], drop=1))
    session.send_requests(ReplaceOrder(order_id, session.allocate_order_id(), 10,
                                       parse_price("96")))
    wait_until(lambda: desk.fetch_gateway_view(1)["reserved"] != reserved, "the reservation")
    assert desk.fetch_json("account show 1")["open_order_count"] == 1
    cluster.set_fault_rules("gateway")
    session.expect_report(Replaced)
    assert desk.fetch_json("account show 1")["open_order_count"] == 1


@pytest.mark.parametrize("is_recorded_by_node", [False, True])
def test_other_password_key_starts_no_node_until_its_record_is_deleted(init_exchange,
                                                                       is_recorded_by_node):
    cluster = init_exchange()
    record_path = cluster.directory / "password_key.fingerprint"
    if is_recorded_by_node:  # As on a further host, or after an upgrade.
        record_path.unlink()
        cluster.start_nodes()
        wait_until(record_path.exists, "the fingerprint")
        cluster.run_command("down")
    path = cluster.directory / "secrets.toml"
    path.write_text(re.sub('password_key = ".*"', f'password_key = "{secrets.token_hex(32)}"',
                           path.read_text()))
    for arguments in [["cluster", "up"], ["cluster", "restart"],
                      ["gateway", "--node", "gateway-0", "--config"]]:
        result = run_kestrel(*arguments, cluster.directory, expected_exit_code=1)
        assert "is not the key of the stored passwords" in result.stderr
    assert cluster.fetch_running_nodes() == []

    record_path.unlink()
    cluster.start_nodes()
    result = RiskDesk(cluster).apply_action("login reset-password U00001")
    cluster.passwords["U00001"] = result["password"]
    open_session(cluster, 1).enter_order(1)


def test_up_replaces_nodes_that_are_still_exiting(init_exchange):
    """The kernel frees a killed process's memory before it releases the lock on its pid file."""
    cluster = init_exchange()
    (cluster.directory / "run").mkdir(exist_ok=True)
    program = ("import fcntl, signal, sys; file = open(sys.argv[1], 'w');"
               "fcntl.lockf(file, fcntl.LOCK_EX); memory = b'x' * (1 << 30);"
               "print(flush=True); signal.pause()")
    with subprocess.Popen([sys.executable, "-c", program, cluster.directory / "run/gateway-0.pid"],
                          stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        process.kill()
        cluster.start_nodes()
    assert len(cluster.fetch_running_nodes()) == len(cluster.nodes)
