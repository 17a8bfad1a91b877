"""Tests that `orders rejects` has each reject that follows its `complete_after`."""

from kestrel_client.messages import CancelOrder
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_for_value


def test_engine_reject_after_the_end_of_its_session_is_listed(start_exchange):
    cluster = start_exchange("gateway.resume_timeout=100ms")
    desk, gateway = RiskDesk(cluster), cluster.gateways[0]
    desk.apply_action("instrument call SYM000")
    session = open_session(cluster)
    cluster.set_fault_rules("engine-0", {"sources": ["gateway"], "drop": 1})
    session.send_order(1, time_in_force="3")
    gateway.wait_for_metric("gateway_orders_approved_total")
    session.socket.close()
    wait_for_value(lambda: gateway.fetch_metric("gateway_accounts"), 0)
    cluster.set_fault_rules("engine-0")
    open_session(cluster, 2).enter_order(1)  # Its answer follows the reject.
    [row] = [row for row in desk.export_orders() if row["event"] == "rejected"]
    [reject] = desk.fetch_json("orders rejects --account-id 1")["rejects"]
    assert (reject["order_id"], reject["symbol"]) == (int(row["order_id"]), "SYM000")


def test_refused_cancel_after_the_end_of_its_session_is_not_listed(start_exchange):
    cluster = start_exchange("gateway.resume_timeout=100ms")
    desk, gateway = RiskDesk(cluster), cluster.gateways[0]
    session = open_session(cluster)
    order_id = session.enter_order(1)
    cluster.set_fault_rules("engine-0", {"sources": [gateway.name], "drop": 1})
    session.send_requests(CancelOrder(order_id))
    session.query_balance()  # Its answer follows the gateway's handling of the Cancel.
    session.socket.close()
    wait_for_value(lambda: gateway.fetch_metric("gateway_accounts"), 0)
    open_session(cluster, 1, 1).enter_order(1)  # Its fence makes the Cancel's epoch stale.
    cluster.set_fault_rules("engine-0")
    open_session(cluster, 2).enter_order(1)  # Its answer follows the refusal.
    assert desk.fetch_json("orders rejects --account-id 1")["rejects"] == []
