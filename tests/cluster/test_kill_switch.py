"""Tests that a kill is committed whatever other requests are waiting."""

import contextlib
import http.client
import json

from kestrel_client import RejectReason
from support.cluster import kill_nodes
from support.risk_desk import RiskDesk
from support.session import SYMBOLS, open_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value, wait_until


def start_action(cluster, path, **values):
    """Return the connection, without reading the response."""
    connection = http.client.HTTPConnection(cluster.nodes["admin-0"].http_address,
                                            timeout=TIMEOUT_SECONDS)
    connection.request("POST", f"/api/v1/{path}", json.dumps(values),
                       {"Authorization": f"Bearer {cluster.admin_token}"})
    return contextlib.closing(connection)


def test_kill_with_a_short_timeout_names_the_unconfirmed_engine(start_exchange):
    cluster = start_exchange()
    kill_nodes(cluster.get_nodes("engine-1"))
    # On a busy host, the response can miss the timeout.
    wait_until(lambda: "not yet confirmed by engine-1:" in RiskDesk(cluster).run_command(
        "account kill 1 --timeout 3", expected_exit_code=2).stderr, "the engine's name")


def test_kill_passes_actions_that_wait_for_an_engine(start_exchange):
    cluster = start_exchange(options=["--admins", 1])
    desk = RiskDesk(cluster)
    session = open_session(cluster, 100)
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    with contextlib.ExitStack() as stack:
        for index in range(200):
            account_id = 1 + index % 50
            stack.enter_context(start_action(cluster, "account/kill", account_id=account_id))
            stack.enter_context(start_action(cluster, "account/set-limits", account_id=account_id,
                                             max_open_orders=5))
        stack.enter_context(start_action(cluster, "account/kill", account_id=100, request_id="end"))
        wait_for_value(lambda: desk.fetch_json("account list --limit 0")["kill_pending_count"], 51)
        desk.apply_action("account deposit 99 5")
        session.expect_order_reject(RejectReason.ACCOUNT_KILLED, symbol=SYMBOLS[0])

    cluster.start_nodes()
    assert desk.fetch_json("account kill 100 --request-id end")["duplicate"]
    assert desk.fetch_json("account list --limit 0")["killed_count"] == 51
