"""Tests that a slow reading of the sequencer's clock does not reorder actions."""

import contextlib
import http.server
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.risk_desk import RiskDesk
from support.waiting import sleep_until, wait_until

DELAY_SECONDS = 1.5
ISSUE_INTERVAL_SECONDS = 0.4  # Above the 250 ms within which actions can apply in either order.


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(options=["--admins", 2])


@pytest.fixture
def slow_proxy(cluster):
    """A proxy of admin-0 that delays each API request, or its reply if `delays_replies` is set."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            is_delayed = self.path.startswith("/api/")
            if is_delayed:
                server.arrival_times.append(time.monotonic())
            time.sleep(DELAY_SECONDS if is_delayed and not server.delays_replies else 0)
            status, text = cluster.nodes["admin-0"].send_request(self.command, self.path, body)
            time.sleep(DELAY_SECONDS if is_delayed and server.delays_replies else 0)
            with contextlib.suppress(ConnectionError):  # A command abandons its health probe.
                self.send_response(status)
                self.send_header("Kestrel-Admin-Node", "admin-0")
                self.send_header("Content-Length", len(text.encode()))
                self.end_headers()
                self.wfile.write(text.encode())

        do_GET = do_POST = forward_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.arrival_times = []
        server.delays_replies = False
        server.url = "http://{}:{}".format(*server.server_address)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_command_on_a_slow_link_does_not_undo_a_later_kill(cluster, slow_proxy):
    desk = RiskDesk(cluster)
    with desk.start_command("account reinstate 1 --json --url", slow_proxy.url) as command:
        sleep_until(wait_until(lambda: slow_proxy.arrival_times)[0] + ISSUE_INTERVAL_SECONDS)
        desk.run_command("account kill 1")
        assert json.loads(command.stdout.read()).get("code") == "superseded"
    assert desk.fetch_json("account show 1")["killed"]
    desk.run_command("account reinstate 1 --url", slow_proxy.url)


def test_earlier_command_does_not_undo_one_on_a_slow_link(cluster, slow_proxy):
    desk = RiskDesk(cluster)
    slow_proxy.delays_replies = True
    issue_time = desk.fetch_json("action time")["issue_time"]
    sleep_until(time.monotonic() + ISSUE_INTERVAL_SECONDS)
    desk.run_command("instrument halt SYM000 --url", slow_proxy.url)
    desk.expect_refusal("superseded", "instrument resume SYM000 --issue-time", issue_time)
    desk.run_command("instrument resume SYM000")


def test_admin_node_on_a_slow_link_does_not_undo_a_later_kill(cluster):
    desk = RiskDesk(cluster)
    first, second = cluster.get_nodes("admin")
    cluster.set_fault_rules("sequencer",
                            {"sources": [first.name], "delay_ms": int(1000 * DELAY_SECONDS)})
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(first.send_request, "POST", "/api/v1/account/reinstate",
                                '{"account_id": 1}')
        sleep_until(time.monotonic() + 2 * ISSUE_INTERVAL_SECONDS)
        desk.run_command(f"account kill 1 --url http://{second.http_address}")
        assert json.loads(reply.result()[1]).get("code") == "superseded"
    assert desk.fetch_json("account show 1")["killed"]
    desk.run_command(f"account reinstate 1 --url http://{first.http_address}")


def test_every_action_accepts_an_issue_time(cluster, desk):
    issue_time = desk.fetch_json("action time")["issue_time"]
    for index, (path, values) in enumerate([
            ("account/withdraw", {"account_id": 1, "amount": "5"}),
            ("account/cancel-orders", {"account_id": 1}),
            ("account/kill", {"account_id": 1}),
            ("firm/kill", {"name": "default"})]):
        body = values | {"request_id": f"action-{index}", "issue_time": issue_time}
        status, text = cluster.nodes["admin-0"].send_request("POST", f"/api/v1/{path}",
                                                             json.dumps(body))
        assert status == 200, text
