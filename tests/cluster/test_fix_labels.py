"""Tests that the drop copy has a FIX session's ids for exactly the requests of that session."""

import contextlib

import pytest

from kestrel_client import Canceled
from kestrel_client.messages import CancelOrder
from support.cluster import kill_nodes
from support.fix import DropCopy, log_on, make_cancel, make_mass_cancel, make_order
from support.session import FULL_QUANTITY, SYMBOLS, open_session
from support.waiting import wait_until

LABEL_LIFETIME_MILLISECONDS = 10_000


@pytest.fixture
def cluster(fix_adapter):
    return fix_adapter.cluster


@pytest.fixture
def drop_copy(cluster, desk):
    cluster.passwords["copy"] = desk.create_operator("copy", "viewer").token
    with contextlib.closing(DropCopy(cluster)) as server:
        yield server


def test_order_that_is_held_beyond_the_lifetime_keeps_its_label(fix_adapter, cluster, drop_copy):
    """Each order needs the release of the previous one."""
    delay_milliseconds = 40
    client_order_ids = [f"order-{index}" for index in
                        range(LABEL_LIFETIME_MILLISECONDS // delay_milliseconds + 25)]
    trader = log_on(fix_adapter)
    trader.wait_until_recovered()
    cluster.set_fault_rules("gateway", {"sources": ["engine"], "delay_ms": delay_milliseconds})
    for client_order_id in client_order_ids:
        trader.send_message(make_order(client_order_id, OrderQty=FULL_QUANTITY, TimeInForce=3))
    order_ids = [trader.skip_to_message(ExecType=0)["OrderID"] for _ in client_order_ids]
    copy = log_on(drop_copy, login="copy")
    for order_id, client_order_id in zip(order_ids, client_order_ids):
        copy.expect_message(ExecType=0, OrderID=order_id, ClOrdID=client_order_id)
        copy.expect_message(ExecType=4)


@pytest.mark.parametrize("request_fields", [
    make_cancel("request", "order"),
    make_order("request", MsgType="G", OrigClOrdID="order", OrderQty=8)], ids=["cancel", "reduce"])
def test_rejected_cancel_names_no_later_request(fix_adapter, cluster, desk, drop_copy,
                                                request_fields):
    trader = log_on(fix_adapter)
    trader.enter_order("order", OrderQty=10)
    cluster.set_fault_rules("engine", {"sources": ["gateway-0"], "drop": 1})
    trader.send_message(request_fields)
    trader.send_message(make_order("marker", Symbol="UNKNOWN"))
    trader.skip_to_message(ClOrdID="marker")  # The gateway has passed the request on.
    other_session = open_session(cluster, gateway_index=1)
    cluster.set_fault_rules("engine")
    wait_until(lambda: any(row["event"] == "cancel_rejected" for row in desk.export_orders()))
    other_session.send_requests(CancelOrder(1, 6))
    other_session.expect_report(Canceled, quantity=4)
    copy = log_on(drop_copy, login="copy")
    copy.expect_message(ExecType=0, ClOrdID="order")
    copy.expect_message(ExecType="D", ClOrdID="order", LeavesQty=6)


def test_cancel_before_a_deferred_mass_cancel_keeps_its_label(fix_adapter, cluster, drop_copy):
    trader = log_on(fix_adapter)
    trader.enter_order("order", Symbol=SYMBOLS[1])
    trader.log_out()
    kill_nodes(cluster.get_nodes("engine-1"))
    trader = log_on(fix_adapter, trader.next_number)
    trader.send_message(make_cancel("cancel", "order", Symbol=SYMBOLS[1]))
    trader.send_message(make_mass_cancel("all"))
    trader.skip_to_message(MsgType="r")
    cluster.start_nodes()
    for connection in trader, log_on(drop_copy, login="copy"):
        report = connection.skip_to_message(ExecType=4)
        assert (report["ClOrdID"], report.get("OrigClOrdID")) == ("cancel", "order")
