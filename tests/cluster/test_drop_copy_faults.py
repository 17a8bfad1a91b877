"""Tests that the drop copy continues, in order, through resets, restores and partial faults."""

import concurrent.futures
import contextlib
import http.server
import json
import pathlib
import re
import select
import shutil
import socket
import threading
import time

import pytest

from kestrel_client import RejectReason, TimeInForce
from support.cluster import kill_nodes
from support.fix import (Adapter, DropCopy, RawConnection, check_fields, log_on, make_order,
                         pause_adapter)
from support.recovery import resume_market, start_new_generation
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, SYMBOLS, open_session, send_login
from support.waiting import TIMEOUT_SECONDS, sleep_until, wait_until
from test_slow_disks import stall_disks
from test_tls import TLS_PORTS, write_certificate


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def drop_copy(cluster, desk):
    cluster.passwords["copy"] = desk.create_operator("copy", "viewer").token
    with contextlib.closing(DropCopy(cluster)) as server:
        yield server


def log_on_with_reset(drop_copy):
    connection = RawConnection(drop_copy, login="copy").send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    return connection


def test_copy_of_a_reject_is_not_logged_as_a_refusal(cluster, desk, drop_copy):
    copy = log_on(drop_copy, login="copy")
    desk.run_command("market call")
    session = open_session(cluster)
    session.expect_order_reject(RejectReason.CALL_IN_PROGRESS, client_order_id="other",
                                time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
    copy.skip_to_message(ExecType=8, ClOrdID="other")
    drop_copy.stop_process()
    assert "was refused" not in drop_copy.log_path.read_text()


def test_reset_repeats_the_day_before_its_unacknowledged_reports(cluster, desk, drop_copy):
    copy = log_on(drop_copy, login="copy")
    copy.is_answering = False
    open_session(cluster).enter_order(1, client_order_id="yesterday")
    desk.end_day()
    desk.start_day()
    open_session(cluster).enter_order(10, client_order_id="today")
    copy.skip_to_message(ClOrdID="today")
    copy = log_on_with_reset(drop_copy)
    for name in ["yesterday", "yesterday", "today", "today"]:
        copy.expect_message(ClOrdID=name)
    copy.acknowledge_reports()

    copy.is_answering = False
    open_session(cluster, 2).execute_order(10, side="S")
    copy.skip_to_message(ExecType="F", Account=1)
    drop_copy.stop_process()
    drop_copy.start_process()
    copy = log_on_with_reset(drop_copy)
    assert [copy.skip_to_message(Account=1)["ExecType"] for _ in range(3)] == ["0", "F", "F"]


def test_reset_marks_the_current_day_although_the_stored_one_is_older(cluster, desk, drop_copy):
    log_on(drop_copy, login="copy").log_out()
    desk.end_day()
    desk.start_day()
    open_session(cluster).enter_order(1, client_order_id="repeat")
    log_on_with_reset(drop_copy).expect_message(ClOrdID="repeat", PossResend="Y")


@pytest.mark.parametrize("is_connected", [False, True])
def test_restore_of_an_earlier_day_is_reported_and_skips_no_event(cluster, desk, drop_copy,
                                                                  tmp_path, is_connected):
    drop_copy.stop_process()
    drop_copy.command[2] = tmp_path / "copy-state"  # The restore replaces the cluster's directory.
    drop_copy.log_path = tmp_path / "copy.log"
    drop_copy.start_process()
    copy = log_on(drop_copy, login="copy")
    cluster.run_command("backup", tmp_path / "backup")
    desk.end_day()
    desk.start_day()
    open_session(cluster).enter_order(1, client_order_id="voided")
    copy.expect_message(ClOrdID="voided")
    if not is_connected:
        copy.log_out()
    with pause_adapter(drop_copy):  # A restored token is refused until the market resumes.
        cluster.run_command("down")
        shutil.rmtree(cluster.directory)
        cluster.run_command("restore", tmp_path / "backup")
        cluster.start_nodes()
        resume_market(cluster)
    open_session(cluster).enter_order(1, client_order_id="first")
    desk.end_day()
    desk.start_day()
    open_session(cluster).enter_order(1, client_order_id="second")
    if not is_connected:
        copy = log_on(drop_copy, copy.next_number, login="copy")
    copy.expect_message(Headline="history_unavailable")
    for name, execution_type in [("first", 0), ("first", "C"), ("second", 0)]:
        copy.expect_message(ClOrdID=name, ExecType=execution_type)


def test_stalled_disk_of_any_backup_delays_no_report(cluster, drop_copy):
    copy = log_on(drop_copy, login="copy")
    session, leader = open_session(cluster), cluster.find_leader("engine-0")
    for replica in cluster.get_nodes("engine-0"):
        if replica is not leader:
            with stall_disks([replica]):
                for name in ["first", "second"]:  # A sync may have been in progress.
                    session.enter_order(1, client_order_id=name)
                    copy.expect_message(ClOrdID=name)


def test_admin_node_that_reaches_no_engine_is_left(cluster, desk):
    admin = cluster.nodes["admin-0"]

    class IsolatedNodeHandler(http.server.BaseHTTPRequestHandler):
        """Answers as a node whose connections to the engines are refused."""

        def do_GET(self):
            is_export = self.path.startswith("/api/v1/orders/export")
            status, text = (200, "") if is_export else admin.send_request(
                "GET", self.path, token=cluster.passwords["copy"])
            self.send_response(status)
            for header in [("Kestrel-Admin-Node", admin.name), ("Kestrel-At-End", "true"),
                           ("Kestrel-Cursor", "0-1-0-1-0-0-0-1-0-0-0"),
                           ("Kestrel-Warning", "engine 0 is unavailable"),
                           ("Content-Length", len(text.encode()))]:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(text.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), IsolatedNodeHandler) as server:
        urls = f"http://127.0.0.1:{server.server_port},http://{admin.http_address}"

        class IsolatedDropCopy(DropCopy):
            def list_cluster_options(self):
                return ["--drop-copy", "--admin-urls", urls]

        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.passwords["copy"] = desk.create_operator("copy", "viewer").token
        with contextlib.closing(IsolatedDropCopy(cluster)) as drop_copy:
            open_session(cluster).enter_order(1, client_order_id="order")
            log_on(drop_copy, login="copy").expect_message(ClOrdID="order")
        with desk.start_command("orders export --follow --format jsonl --url", urls) as command:
            try:
                assert select.select([command.stdout], [], [], TIMEOUT_SECONDS)[0]
                assert json.loads(command.stdout.readline())["client_order_id"] == "order"
            finally:
                command.kill()
        server.shutdown()


def start_day_without_engine(cluster, desk):
    kill_nodes(cluster.get_nodes("engine-1"))
    with desk.start_command(desk.format_day_command("start")) as command:
        wait_until(lambda: desk.fetch_json("day show")["day_number"] == 3)
        command.kill()


@pytest.mark.parametrize("interruption", [None, "restart", "reset"])
def test_engine_that_is_down_at_the_open_delays_no_other(cluster, desk, drop_copy, interruption):
    desk.apply_action("account set-engines 1 0")
    desk.end_day()
    desk.start_day()
    copy = log_on(drop_copy, login="copy")
    open_session(cluster, 2).enter_order(7, symbol=SYMBOLS[1], client_order_id="expiring")
    order_id = copy.expect_message(ClOrdID="expiring")["OrderID"]
    copy.acknowledge_reports()
    with pause_adapter(drop_copy):
        desk.end_day()
        start_day_without_engine(cluster, desk)
    open_session(cluster).enter_order(1, client_order_id="order")
    copy.socket.settimeout(5)
    copy.expect_message(ClOrdID="order")
    copy.socket.settimeout(TIMEOUT_SECONDS)
    copy.acknowledge_reports()
    if interruption:
        drop_copy.stop_process()
        drop_copy.start_process()
    if interruption == "restart":
        copy = log_on(drop_copy, copy.next_number, login="copy")
    elif interruption == "reset":
        copy = log_on_with_reset(drop_copy)
        copy.expect_message(ClOrdID="order", PossResend="Y")

    cluster.start_nodes()
    # It has the UserRefNum of the first order.
    open_session(cluster, 2).enter_order(8, symbol=SYMBOLS[1], client_order_id="later")
    copy.expect_message(ExecType="C", ClOrdID="expiring", OrderID=order_id, OrderQty=7)
    copy.expect_message(ExecType=0, ClOrdID="later", OrderQty=8)


@pytest.mark.xfail(reason="absent_drop_copy: an engine can trail by only one day", strict=True,
                   raises=pytest.fail.Exception)
def test_engine_that_is_down_delays_no_other_after_a_whole_days_absence(cluster, desk, drop_copy):
    desk.apply_action("account set-engines 1 0")
    desk.end_day()
    desk.start_day()
    copy = log_on(drop_copy, login="copy")
    copy.log_out()
    for _ in range(2):
        desk.end_day()
        desk.start_day()
    kill_nodes(cluster.get_nodes("engine-1"))
    open_session(cluster).enter_order(1, client_order_id="today")
    copy = log_on(drop_copy, copy.next_number, login="copy")
    copy.socket.settimeout(10)
    try:
        copy.expect_message(ClOrdID="today")
    except TimeoutError:
        pytest.fail("the report waits for the other engine")


def test_reset_repeats_a_late_engines_previous_day_before_its_new_one(cluster, desk, drop_copy):
    desk.apply_action("account set-engines 1 0")
    desk.end_day()
    desk.start_day()
    copy = log_on(drop_copy, login="copy")
    open_session(cluster, 2).enter_order(7, symbol=SYMBOLS[1], client_order_id="yesterday")
    copy.expect_message(ClOrdID="yesterday")
    copy.acknowledge_reports()
    copy.is_answering = False
    with pause_adapter(drop_copy):
        desk.end_day()
        start_day_without_engine(cluster, desk)
    open_session(cluster).enter_order(1, client_order_id="other")
    copy.skip_to_message(ClOrdID="other")
    cluster.start_nodes()
    session = open_session(cluster, 2)
    for client_order_id in "today", "later":  # The second is in a page without the previous day.
        session.enter_order(1, symbol=SYMBOLS[1], client_order_id=client_order_id)
        copy.skip_to_message(ClOrdID=client_order_id)
    copy = log_on_with_reset(drop_copy)
    check_fields(copy.skip_to_message(Account=2), dict(ExecType="C", ClOrdID="yesterday"))
    check_fields(copy.skip_to_message(Account=2), dict(ExecType=0, ClOrdID="today"))


@pytest.mark.parametrize("interruption", ["reset", "disconnect before the open"])
def test_interruption_counts_no_trade_of_a_late_engine_twice(cluster, desk, drop_copy,
                                                             interruption):
    trade_count = 20_000  # Their reports exceed the socket buffers.
    desk.apply_action("account set-engines 1 0")
    desk.end_day()
    desk.start_day()
    copy = log_on(drop_copy, login="copy")
    buyer = open_session(cluster, 99)
    buyer.enter_order(trade_count + 1, symbol=SYMBOLS[1], client_order_id="large")
    buyer.socket.close()
    copy.expect_message(ClOrdID="large")
    copy.acknowledge_reports()
    copy.log_out()
    seller = open_session(cluster, 100)
    for _ in range(trade_count // 100):
        seller.send_requests(*(seller.make_order(1, "S", SYMBOLS[1]) for _ in range(100)))
        for _ in range(200):
            seller.receive_report()
    desk.end_day()

    def disconnect_within_trades(connection):
        connection.skip_to_message(ClOrdID="large", CumQty=100)
        connection.socket.close()

    if interruption != "reset":
        copy = log_on(drop_copy, copy.next_number, login="copy")
        disconnect_within_trades(copy)
    start_day_without_engine(cluster, desk)
    open_session(cluster).enter_order(1, client_order_id="today")
    copy = log_on_with_reset(drop_copy)
    copy.skip_to_message(ClOrdID="today")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_nodes)
        if interruption == "reset":
            disconnect_within_trades(copy)
            copy = log_on_with_reset(drop_copy)
        while (report := copy.skip_to_message(ClOrdID="large"))["ExecType"] != "C":
            assert float(report["AvgPx"]) == float(report["LastPx"])
        start.result()
    assert (int(report["CumQty"]), float(report["AvgPx"])) == (trade_count, 100)


def test_break_of_an_earlier_generation_names_no_later_order(cluster, desk, drop_copy):
    open_session(cluster, 1).enter_order(10)
    match_number = open_session(cluster, 2).execute_order(10, side="S").match_number
    wait_until(desk.export_trades)
    cluster.run_command("down")
    start_new_generation(cluster)
    copy = log_on(drop_copy, login="copy")
    session = open_session(cluster, 1)
    session.enter_order(77, side="S", symbol=SYMBOLS[1])
    desk.run_command("trades break", match_number, "--reason", "error")
    check_fields(copy.skip_to_message(ExecType="H", Account=1),
                 dict(OrderID="NONE", Symbol=SYMBOLS[0], Side=1))


def test_label_of_a_refused_order_names_no_order_of_the_next_session(cluster, desk):
    with contextlib.closing(Adapter(cluster)) as adapter:
        trader = log_on(adapter)
        trader.enter_order("first")
        cluster.gateways[0].set_fault_rules({"delay_ms": 20})  # Lengthens the wait for the grant.
        session = send_login(cluster)
        with contextlib.suppress(ConnectionError):  # The login ends the FIX session.
            for index in range(100):
                trader.send_message(make_order(f"refused-{index}", OrderQty=FULL_QUANTITY + 1))
                sleep_until(time.monotonic() + 0.002)
        cluster.gateways[0].set_fault_rules()
        session.expect_login()
        session.receive_restatement()
        for _ in range(100):
            session.enter_order(1)
    assert [row["label"] for row in desk.export_orders() if row["label"]] == ["first"]


def list_client_addresses(host, port):
    """Return the local addresses of the established connections to `host` and `port`."""
    server = f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
    rows = map(str.split, pathlib.Path("/proc/net/tcp").read_text().splitlines())
    return {row[1] for row in rows if row[2:4] == [server, "01"]}


def test_https_polls_share_a_connection_and_the_trusted_authorities(init_exchange, monkeypatch):
    cluster = init_exchange("tls_certificate_path=tls.crt", "tls_key_path=tls.key",
                            f"nodes.admin-0.tls_port={TLS_PORTS[0]}")
    write_certificate(cluster)
    cluster.start_nodes()
    trust_path = cluster.directory / "trusted.pem"
    trust_path.write_text("# padding\n" * 100_000 + (cluster.directory / "tls.crt").read_text())
    cluster.passwords["copy"] = RiskDesk(cluster).create_operator("copy", "viewer").token
    monkeypatch.setenv("SSL_CERT_FILE", str(trust_path))

    class HttpsDropCopy(DropCopy):
        def list_cluster_options(self):
            return ["--drop-copy", "--admin-urls", f"https://{self.host}:{TLS_PORTS[0]}"]

    start_time = time.monotonic()
    with contextlib.closing(HttpsDropCopy(cluster)) as drop_copy:
        copy, session = log_on(drop_copy, login="copy"), open_session(cluster)
        addresses = set()  # A poll that is slow, as on a busy host, starts a new connection.
        for _ in range(20):
            session.enter_order(1)
            copy.expect_message(ExecType=0)
            addresses |= list_client_addresses(drop_copy.host, TLS_PORTS[0]) or {len(addresses)}
        assert len(addresses) < 10
        counters = pathlib.Path(f"/proc/{drop_copy.process.pid}/io").read_text()
    read_count = int(re.search(r"rchar: (\d+)", counters)[1]) // trust_path.stat().st_size
    assert 1 <= read_count <= 2 + (time.monotonic() - start_time) // 10
