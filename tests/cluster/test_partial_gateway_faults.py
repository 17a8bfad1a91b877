"""Tests that work avoids a gateway that runs but cannot load ledgers."""

import pytest

from support.risk_desk import RiskDesk


@pytest.mark.parametrize("broken_index", [0, 1])
def test_withdrawal_without_a_session_uses_the_healthy_gateway(start_exchange, broken_index):
    cluster = start_exchange("gateway.login_timeout=10s")
    desk = RiskDesk(cluster)
    broken_gateway = cluster.gateways[broken_index]
    broken_gateway.set_fault_rules({"sources": ["account-service"], "drop": 1})
    desk.run_command("account withdraw --timeout=60", 1, "0.01")
    assert broken_gateway.fetch_metric("gateway_withdrawals_reserved_total") == 0
    events = desk.fetch_json("account history", 1)["events"]
    assert [event["type"] for event in events].count("withdrawal") == 1
