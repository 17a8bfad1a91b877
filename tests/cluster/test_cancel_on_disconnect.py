"""Tests cancel on disconnect when the gateway cannot send the cancels itself."""

import json

import pytest

from support.session import FULL_QUANTITY, SYMBOLS, open_session
from support.waiting import wait_for_value


def enable_cancel_on_disconnect(cluster, username):
    body = json.dumps({"username": username, "cancel_on_disconnect": True})
    status, text = cluster.nodes["admin-0"].send_request("POST", "/api/v1/login/update", body)
    assert status == 200, text
    sequence = int(json.loads(text)["sequence"])
    cluster.gateways[0].wait_for_metric("stream_applied_sequence", sequence)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["channel_timeout", "gateway_restart"])
def test_engines_cancel_the_orders_when_the_gateway_dies(start_exchange, transport, is_restarted):
    cluster = start_exchange() if is_restarted else start_exchange("channel.timeout=5s")
    enable_cancel_on_disconnect(cluster, "U00001")
    sessions = [open_session(cluster, account_id) for account_id in [1, 2]]
    for session in sessions:
        for symbol in SYMBOLS:
            session.enter_order(10, symbol=symbol)

    cluster.gateways[0].kill()
    if is_restarted:
        cluster.start_nodes()
    wait_for_value(lambda: cluster.fetch_metrics("engine", "engine_open_orders"), [1] * 6)
    open_session(cluster, 1, 1).spend_remaining_balance(FULL_QUANTITY)
    assert open_session(cluster, 2, 1).restated_orders == {1: 10, 2: 10}
