"""Tests that the FIX adapter keeps each confirmed cancel, and states only what it knows of one."""

import signal

import pytest

from support.cluster import kill_nodes
from support.fix import (check_fields, log_on, make_cancel, make_mass_cancel, make_order,
                         make_status_request)
from support.session import SYMBOLS, open_session
from support.waiting import wait_for_value, wait_until


@pytest.fixture
def cluster(fix_adapter):
    return fix_adapter.cluster


def make_symbol_cancel(client_order_id, symbol):
    return make_mass_cancel(client_order_id) | dict(MassCancelRequestType=1, Symbol=symbol)


def confirm_mass_cancel_without_engine(fix_adapter, replicas):
    """Return the ended connection, whose recovery has restated no order of `replicas`."""
    for replica in replicas:
        replica.pause()
    connection = log_on(fix_adapter)
    connection.send_message(make_mass_cancel("all"))
    connection.expect_message(MsgType="r", MassCancelResponse=7)
    connection.log_out()
    return connection


@pytest.mark.parametrize("has_restart", [False, True])
def test_mass_cancel_of_an_unrestated_order_survives_a_reconnect(fix_adapter, cluster, has_restart):
    open_session(cluster).enter_order(10, symbol=SYMBOLS[1])
    replicas = cluster.get_nodes("engine-1")
    connection = confirm_mass_cancel_without_engine(fix_adapter, replicas)
    if has_restart:
        fix_adapter.stop_process()
        fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    for replica in replicas:
        replica.resume()
    connection.send_message(make_order("later", Symbol=SYMBOLS[1], OrderQty=7))
    connection.skip_to_message(ClOrdID="later", ExecType=0)
    connection.log_out()
    log_on(fix_adapter, connection.next_number).send_message(make_status_request("later"))
    assert list(open_session(cluster).restated_orders.values()) == [7]


def test_stored_mass_cancel_spares_a_later_order_of_another_client(fix_adapter, cluster):
    replicas = cluster.get_nodes("engine-1")
    connection = confirm_mass_cancel_without_engine(fix_adapter, replicas)
    fix_adapter.stop_process()
    for replica in replicas:
        replica.resume()
    open_session(cluster).enter_order(10)
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="D", OrdStatus=0, LeavesQty=10)
    connection.enter_order("barrier", OrderQty=7)
    assert sorted(open_session(cluster).restated_orders.values()) == [7, 10]


def test_mass_cancel_of_an_unknown_symbol_is_rejected(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("open")
    connection.send_message(make_symbol_cancel("typo", SYMBOLS[0].lower()))
    report = connection.expect_message(ClOrdID="typo", MassCancelResponse=0,
                                       MassCancelRejectReason=1)
    assert "TotalAffectedOrders" not in report

    connection.socket.sendall(b"".join(map(connection.encode_message, [
        make_symbol_cancel("first", SYMBOLS[1]), make_symbol_cancel("second", SYMBOLS[1]),
        make_order("later", Symbol=SYMBOLS[1])])))
    reports = {report["ClOrdID"]: report for report in
               (connection.receive_message() for _ in range(3))}
    assert [reports[name]["MassCancelResponse"] for name in ["first", "second"]] == ["1", "1"]
    connection.enter_order("barrier", Symbol=SYMBOLS[1])
    assert len(open_session(fix_adapter.cluster).restated_orders) == 3


def test_mass_cancel_of_an_unknown_symbol_is_rejected_after_an_outage(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    kill_nodes(cluster.gateways)
    connection.send_message(make_symbol_cancel("typo", "NONE"))
    connection.send_message(make_order("refused"))
    connection.expect_message(ClOrdID="refused", ExecType=8)
    connection.acknowledge_reports()
    fix_adapter.stop_process()
    cluster.start_nodes()
    fix_adapter.start_process()
    log_on(fix_adapter, connection.next_number).expect_message(ClOrdID="typo", MassCancelResponse=0)


def test_cancel_that_is_not_sent_before_the_order_expires_is_rejected(fix_adapter, cluster, desk):
    connection = log_on(fix_adapter)
    connection.enter_order("first")
    connection.enter_order("second", Price=95)
    open_session(cluster, 2).execute_order(4, side="S")
    connection.expect_message(ExecType="F")
    kill_nodes(cluster.gateways)
    wait_for_value(lambda: fix_adapter.fetch_metric("fix_unready_sessions"), 1)
    desk.end_day()
    connection.send_message(make_order("lower", MsgType="G", OrigClOrdID="first", OrderQty=4))
    connection.send_message(make_cancel("cancel", "second"))
    connection.send_message(make_status_request("second"))
    connection.expect_message(MsgType="j")
    cluster.start_nodes()
    for original_id, request_id in [("first", "lower"), ("second", "cancel")]:
        connection.expect_message(ExecType="C", ClOrdID=original_id)
        connection.expect_message(MsgType=9, ClOrdID=request_id, OrdStatus="C")


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_cancel_before_the_day_ends_is_reported_only_if_it_was_confirmed(fix_adapter, cluster, desk,
                                                                         is_confirmed):
    connection = log_on(fix_adapter)
    connection.enter_order("order")
    connection.acknowledge_reports()
    cluster.set_fault_rules("engine-0", {"sources": ["gateway"], "drop": 1})
    connection.send_message(make_cancel("cancel", "order"))
    connection.send_message(make_status_request("order"))
    connection.expect_message(ExecType="I", OrdStatus=6)
    connection.log_out()
    if is_confirmed:
        cluster.set_fault_rules("engine-0")
        wait_until(lambda: any(row["event"] == "canceled" for row in desk.export_orders()))
        assert fix_adapter.stop_process(signal.SIGTERM) == 0
    else:
        fix_adapter.stop_process()
        kill_nodes(cluster.gateways)
        cluster.set_fault_rules("engine-0")
        cluster.start_nodes()
    desk.end_day()
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    if is_confirmed:
        connection.expect_message(ExecType=4, ClOrdID="cancel")
    else:
        connection.expect_message(ExecType=3, ClOrdID="cancel", OrigClOrdID="order", LeavesQty=0)


def test_order_that_a_disconnect_may_have_canceled_is_not_expired(fix_adapter, desk):
    desk.apply_action("login update U00001 --cancel-on-disconnect true")
    connection = log_on(fix_adapter)
    connection.enter_order("order")
    connection.log_out()
    wait_until(lambda: any(row["event"] == "canceled" for row in desk.export_orders()))
    desk.end_day()
    log_on(fix_adapter, connection.next_number).expect_message(ClOrdID="order", ExecType=3)


@pytest.mark.parametrize("cause", ["close", "roll", "cancel"])
def test_accepted_order_whose_answer_is_lost_is_not_reported_as_rejected(fix_adapter, cluster,
                                                                         desk, cause):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.acknowledge_reports()
    cluster.gateways[0].set_fault_rules({"sources": ["engine"], "drop": 1})
    connection.send_message(make_order("lost"))
    wait_until(lambda: any(row["event"] == "accepted" for row in desk.export_orders()))
    fix_adapter.stop_process()
    cluster.gateways[0].set_fault_rules()
    desk.run_command("account cancel-orders 1") if cause == "cancel" else desk.end_day()
    if cause == "roll":
        desk.start_day()
    fix_adapter.start_process()
    report = log_on(fix_adapter, connection.next_number).skip_to_message(ClOrdID="lost")
    assert (report["OrdStatus"], report["Text"]) == ("3", "not_live_after_reconnect")


def test_order_that_the_desk_canceled_is_not_reported_as_expired(fix_adapter, desk):
    connection = log_on(fix_adapter)
    connection.enter_order("order")
    connection.acknowledge_reports()
    fix_adapter.stop_process()
    desk.run_command("account cancel-orders 1")
    desk.end_day()
    fix_adapter.start_process()
    log_on(fix_adapter, connection.next_number).expect_message(
        ExecType=3, OrdStatus=3, ClOrdID="order", Text="not_live_after_reconnect")


def test_order_that_expired_while_the_market_is_closing_is_not_reported_as_canceled(
        fix_adapter, cluster, desk):
    desk.apply_action("account set-engines 1 0")
    desk.end_day()
    desk.start_day()
    connection = log_on(fix_adapter)
    connection.enter_order("order")
    connection.log_out()
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    desk.run_command(desk.format_day_command("end") + " --timeout=1", expected_exit_code=2)
    initiator = fix_adapter.start_initiator(ResetOnLogon="Y").wait_for_logon()
    initiator.expect_message(ExecType="C", ClOrdID="order")


@pytest.mark.parametrize("command", ["day end --day-number 1", "account cancel-orders 1"])
def test_applied_replace_whose_answer_is_lost_is_not_refused(fix_adapter, cluster, desk, command):
    connection = log_on(fix_adapter)
    connection.enter_order("order")
    connection.acknowledge_reports()
    cluster.gateways[0].set_fault_rules({"sources": ["engine"], "drop": 1})
    connection.send_message(make_order("replace", MsgType="G", OrigClOrdID="order", Price=101))
    wait_until(lambda: any(row["event"] == "replaced" for row in desk.export_orders()))
    fix_adapter.stop_process()
    cluster.gateways[0].set_fault_rules()
    desk.apply_action(command)
    fix_adapter.start_process()
    initiator = fix_adapter.start_initiator(ResetOnLogon="Y").wait_for_logon()
    initiator.expect_message(ExecType=3, ClOrdID="replace", OrigClOrdID="order")
    initiator.send_message(make_status_request("replace"))
    initiator.expect_message(ExecType="I", OrdStatus=3)


def enter_partly_filled_order(fix_adapter):
    """Return the connection, and a replace that lowers its order to the executed quantity."""
    connection = log_on(fix_adapter)
    connection.enter_order("order")
    open_session(fix_adapter.cluster, 2, gateway_index=1).execute_order(4, side="S")
    connection.expect_message(ExecType="F", CumQty=4)
    return connection, make_order("lower", MsgType="G", OrigClOrdID="order", OrderQty=4)


def test_reduction_is_not_confirmed_by_cancel_on_disconnect(fix_adapter, cluster, desk):
    """The library cancels the order at its restatement, before the held replace is processed."""
    desk.apply_action("login update U00001 --cancel-on-disconnect true")
    connection, reduction = enter_partly_filled_order(fix_adapter)
    cluster.set_fault_rules("engine-0", {"sources": ["gateway-1"], "delay_ms": 50})
    cluster.gateways[0].kill()
    fix_adapter.wait_for_log_message("lost gateway")
    connection.send_message(reduction)
    check_fields(connection.skip_to_message(MsgType=8), dict(ExecType=4, ClOrdID="order"))


def test_lost_reduction_is_not_confirmed_by_a_cancel_of_the_desk(fix_adapter, cluster, desk):
    connection, reduction = enter_partly_filled_order(fix_adapter)
    cluster.gateways[0].pause()
    connection.send_message(reduction)
    connection.send_message(make_status_request("order"))
    connection.expect_message(ExecType="I", OrdStatus="E")
    fix_adapter.stop_process()
    cluster.gateways[0].kill()
    desk.apply_action("account kill 1")
    fix_adapter.start_process()
    report = log_on(fix_adapter, connection.next_number).skip_to_message(MsgType=8)
    check_fields(report, dict(ExecType=3, ClOrdID="lower", CumQty=4))
