"""Tests that a FIX session, the drop copy and a rebuild agree on each order's names and owner."""

import random
import shutil

import pytest

from kestrel_client import Executed, Replaced
from kestrel_client.messages import ReplaceOrder
from support.fix import RawConnection, log_on, make_cancel, make_order, make_status_request
from support.session import PRICE, open_session
from support.waiting import wait_until
from test_fix_record import cluster, drop_copy, run_rebuild, select_shared_fields  # noqa: F401

LONG_PREFIX = "x" * 64
STATUS_FIELDS = ["OrderID", "ClOrdID", "OrdStatus", "OrderQty", "Price", "CumQty", "LeavesQty",
                 "AvgPx"]


def rebuild_adapter(adapter):
    adapter.stop_process()
    shutil.rmtree(adapter.state_directory)
    run_rebuild(adapter, adapter.cluster.admin_token)
    adapter.start_process()


def collect_recovery(adapter, login=1):
    """Log on with a reset. Return the connection, and the reports of its recovery."""
    connection = RawConnection(adapter, login=login).send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    connection.send_message(make_status_request("unused"))
    reports = []
    while (report := connection.receive_message()).get("ClOrdID") != "unused":
        reports.append(report)
    return connection, reports


def make_replace(client_order_id, original_id, **fields):
    return make_order(client_order_id, MsgType="G", OrigClOrdID=original_id, **fields)


def run_random_chains(generator, connection, seller):
    """Return the session's reports of buys that are entered, replaced, filled and canceled."""
    reports, orders = [], {}
    for index in range(150):
        name = generator.choice(["", "\xdc", "\xd6", "\t", "\\x41", '",', LONG_PREFIX]) + str(index)
        open_orders = [order for order in orders.values() if order["LeavesQty"] != "0"]
        action = generator.choice(["enter", "replace", "reduce", "cancel", "fill"])
        terms = dict(OrderQty=generator.randint(1, 12), Price=generator.randint(95, 99))
        report_count = 1
        if action == "enter" or not open_orders:
            connection.send_message(make_order(name, **terms))
        elif action == "fill":
            quantity = generator.randint(1, int(generator.choice(open_orders)["LeavesQty"]))
            seller.enter_order(quantity, side="S", price=95_0000)
            report_count = 0
            while quantity:
                quantity -= seller.expect_report(Executed).quantity
                report_count += 1
        else:
            order = generator.choice(open_orders)
            if action == "reduce":
                terms = dict(OrderQty=generator.randint(1, int(order["OrderQty"])),
                             Price=order["Price"])
            connection.send_message(make_cancel(name, order["ClOrdID"]) if action == "cancel"
                                    else make_replace(name, order["ClOrdID"], **terms))
        for _ in range(report_count):
            reports.append(connection.expect_message(MsgType=8))
            orders[reports[-1]["OrderID"]] = reports[-1]
    return reports


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_session_drop_copy_and_rebuild_agree_on_random_chains(
        cluster, fix_adapter, drop_copy, seed):  # noqa: F811
    copy = log_on(drop_copy, login="acme-copy")
    reports = run_random_chains(random.Random(seed), log_on(fix_adapter), open_session(cluster, 2))
    labels = {}
    for report in reports:
        expected, actual = map(select_shared_fields, [report, copy.receive_message()])
        for name in ["ClOrdID", "OrigClOrdID"]:
            if len(expected[name] or "") > 64:
                assert actual[name].startswith(expected[name][:47] + "~")
                expected[name] = labels.setdefault(expected[name], actual[name])
        assert actual == expected
    assert len(set(labels.values())) == len(labels) > 0

    rebuild_adapter(fix_adapter)
    connection, rebuilt_reports = collect_recovery(fix_adapter)

    def list_trades(rows):
        return [(row["ExecID"], row["OrderID"], row["CumQty"]) for row in rows
                if row["ExecType"] == "F"]

    assert list_trades(rebuilt_reports) == list_trades(reports) != []
    for last in {report["OrderID"]: report for report in reports}.values():
        name = last["OrigClOrdID" if last["ExecType"] == "4" else "ClOrdID"]
        connection.send_message(make_status_request(name))
        connection.expect_message(**{field: last[field] for field in STATUS_FIELDS}
                                  | dict(ClOrdID=name))
        if last["LeavesQty"] != "0":
            connection.send_message(make_cancel(f"cancel {name}", name))
            connection.expect_message(ExecType=4, OrderID=last["OrderID"])


def test_drop_copy_keeps_the_order_id_of_an_ouch_order_that_fix_replaces(
        cluster, fix_adapter, drop_copy):  # noqa: F811
    copy = log_on(drop_copy, login="acme-copy")
    open_session(cluster).enter_order(10)
    order_id = copy.expect_message(ExecType=0)["OrderID"]
    connection = log_on(fix_adapter)
    session_order_id = connection.expect_message(ClOrdID="OUCH-1")["OrderID"]
    connection.send_message(make_replace("replace", "OUCH-1", Price=99))
    copy.expect_message(ExecType=5, ClOrdID="replace", OrderID=order_id)
    rebuild_adapter(fix_adapter)
    assert [(report["ClOrdID"], report["OrderID"]) for report in collect_recovery(fix_adapter)[1]
            ] == [("replace", session_order_id)]


@pytest.mark.parametrize("has_replace", [False, True])
def test_rebuild_keeps_an_ouch_order_that_a_session_has_reduced(
        cluster, fix_adapter, has_replace):  # noqa: F811
    open_session(cluster).enter_order(10)
    connection = log_on(fix_adapter)
    order_id = connection.skip_to_message(ClOrdID="OUCH-1")["OrderID"]
    requests = [make_replace("lower", "OUCH-1", OrderQty=8)]
    requests += [make_replace("moved", "lower", OrderQty=8, Price=101)] if has_replace else []
    for request in requests:
        connection.send_message(request)
        connection.expect_message(ExecType=5)
    client_order_id = requests[-1]["ClOrdID"]
    connection.log_out()
    open_session(cluster, 2).execute_order(3, side="S")
    rebuild_adapter(fix_adapter)
    connection, reports = collect_recovery(fix_adapter)
    assert [tuple(map(report.get, ["ExecType", "ClOrdID", "OrderID", "LeavesQty"]))
            for report in reports] == [(kind, client_order_id, order_id, "5") for kind in "FI"]
    connection.send_message(make_cancel("cancel", client_order_id))
    connection.expect_message(ExecType=4, OrderID=order_id, CumQty=3)


@pytest.mark.parametrize("request_type", ["replace", "reduction", "ouch_replace"])
def test_rebuild_follows_an_order_that_another_client_changes(
        cluster, desk, fix_adapter, request_type):  # noqa: F811
    cluster.passwords["OTHER"] = desk.fetch_json("login create OTHER 1")["password"]
    connection = log_on(fix_adapter)
    order_id = connection.enter_order("original")["OrderID"]
    connection.log_out()
    if request_type == "ouch_replace":
        session = open_session(cluster, "OTHER")
        session.send_requests(ReplaceOrder(1, 2, 10, PRICE + 100))
        session.expect_report(Replaced)
    else:
        connection = log_on(fix_adapter, login="OTHER")
        other_order_id = connection.expect_message(ClOrdID="OUCH-1")["OrderID"]
        connection.send_message(make_replace("changed", "OUCH-1", OrderQty=8,
                                             Price=101 if request_type == "replace" else 100))
        connection.expect_message(ExecType=5)
        connection.log_out()
    open_session(cluster, 2).execute_order(3, side="S")
    rebuild_adapter(fix_adapter)

    def list_reports(login):
        return [(row["ExecType"], row["ClOrdID"], row["OrderID"], row["LeavesQty"])
                for row in collect_recovery(fix_adapter, login)[1]
                if row.get("ExecType") not in [None, "D"]]

    assert list_reports(1) == (
        [("F", "original", order_id, "5"), ("I", "original", order_id, "5")]
        if request_type == "reduction" else [("I", "original", order_id, "0")])
    if request_type == "replace":
        assert list_reports("OTHER") == [("F", "changed", other_order_id, "5"),
                                         ("I", "changed", other_order_id, "5")]


def test_rebuild_repeats_no_order_id_of_an_order_that_reached_no_engine(fix_adapter):
    order_ids = set()
    for login in [1, 2]:
        connection = log_on(fix_adapter, login=login)
        if login == 1:
            order_ids.add(connection.enter_order("accepted")["OrderID"])
        connection.send_message(make_order("rejected", OrderQty=999_999))
        order_ids.add(connection.expect_message(ExecType=8, OrdRejReason=3)["OrderID"])
    rebuild_adapter(fix_adapter)
    for login in [1, 2]:
        order_ids.add(collect_recovery(fix_adapter, login)[0].enter_order("new")["OrderID"])
    assert len(order_ids) == 5


def test_drop_copy_ignores_the_label_of_an_ignored_replace(
        cluster, fix_adapter, drop_copy):  # noqa: F811
    copy = log_on(drop_copy, login="acme-copy")
    connection, seller = log_on(fix_adapter), open_session(cluster, 2)
    connection.enter_order("original")
    gateway, replicas = cluster.gateways[0], cluster.get_nodes("engine-0")
    for replica in replicas:
        replica.pause()
    for send_request in [
            lambda: seller.send_order(10, side="S"),
            lambda: connection.send_message(make_replace("replace", "original", Price=99))]:
        approved_count = gateway.fetch_metric("gateway_orders_approved_total")
        send_request()
        wait_until(lambda: gateway.fetch_metric("gateway_orders_approved_total") > approved_count)
    for replica in replicas:
        replica.resume()
    connection.skip_to_message(MsgType=9, ClOrdID="replace")
    copy.skip_to_message(ExecType="F")
    open_session(cluster).enter_order(77, client_order_id="00000000000001")
    assert copy.skip_to_message(OrderQty=77)["ClOrdID"] == "00000000000001"


def test_order_of_an_unbound_account_keeps_its_account(
        cluster, desk, fix_adapter):  # noqa: F811
    cluster.passwords["BROKER"] = desk.fetch_json("login create BROKER 1")["password"]
    connection = log_on(fix_adapter, login="BROKER")
    order_id = connection.enter_order("resting")["OrderID"]
    connection.log_out()
    for command in ["bind BROKER 2 3", "update BROKER --enabled false",
                    "unbind BROKER 1 --renumber", "update BROKER --enabled true"]:
        desk.apply_action(f"login {command}")
    connection = log_on(fix_adapter, connection.next_number, login="BROKER")
    assert connection.enter_order("later", Account=2)["OrderID"] != order_id
    connection.log_out()
    desk.apply_action("login bind BROKER 1")
    connection = log_on(fix_adapter, connection.next_number, login="BROKER")
    connection.send_message(make_cancel("cancel", "resting"))
    connection.expect_message(ExecType=4, OrderID=order_id, Account=1)
