"""Tests a library whose login gets another account while it is disconnected."""

import contextlib

import pytest

from kestrel_client import StopReason
from support.risk_desk import RiskDesk
from support.scripted_client import CppClient, PythonClient
from support.session import get_credentials


@pytest.mark.parametrize("client_class", [CppClient, PythonClient])
def test_library_does_not_continue_on_another_account(start_exchange, client_class):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    cluster.passwords["PAIR"] = desk.apply_action("login create PAIR 1")["password"]
    client = client_class(cluster.gateway_addresses, *get_credentials(cluster, "PAIR"), 1)
    with contextlib.closing(client):
        client.expect_events("system_event", "ready 0 complete")
        client.run_command("enter_order")
        client.expect_events("accepted 1")
        cluster.gateways[0].kill()
        for command in ["update PAIR --enabled false", "bind PAIR 2", "unbind PAIR 1 --renumber",
                        "update PAIR --enabled true"]:
            desk.apply_action(f"login {command}")
        while (event := client.run_command("next_event")) == "system_event":
            pass
        assert event == f"stopped {StopReason.ACCOUNT_CHANGED.value}"
