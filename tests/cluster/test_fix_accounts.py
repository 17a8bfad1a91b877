"""Account (1) selects among the accounts of a FIX login. The clients are QuickFIX initiators."""

import contextlib

import pytest

from support.fix import Adapter, Initiator, log_on, make_order, make_status_request, roll_day
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_for_value
from test_fix_migration import log_on_stored_session
from test_fix_record import (drop_copy, lose_state, receive_messages, run_rebuild,  # noqa: F401
                             select_shared_fields)
from test_stored_data import archive_name, release, stopped_cluster, stored_cluster  # noqa: F401

SELLER = 50


def create_login(adapter: Adapter, *arguments: object) -> None:
    command = " ".join(map(str, ["login create BROKER", *arguments]))
    cluster = adapter.cluster
    cluster.passwords["BROKER"] = RiskDesk(cluster).apply_action(command)["password"]


def start_broker(adapter: Adapter, **settings: str) -> Initiator:
    return adapter.start_initiator("BROKER", **settings).wait_for_logon()


def receive_by_account(initiator: Initiator, count: int, *names: str) -> dict[str, list[tuple]]:
    """Only the reports of one account have an order."""
    reports = {}
    for report in receive_messages(initiator, count):
        reports.setdefault(report["Account"], []).append(tuple(map(report.get, names)))
    return reports


@pytest.fixture
def cluster(fix_adapter):
    return fix_adapter.cluster


@pytest.fixture
def broker(fix_adapter: Adapter) -> Initiator:
    """It has the accounts 1, 2 and 3."""
    create_login(fix_adapter, 1, 2, 3)
    return start_broker(fix_adapter)


def test_each_request_acts_on_its_account(cluster, desk, broker):
    order_ids = {broker.enter_order(f"order-{account_id}", Account=account_id)["OrderID"]
                 for account_id in [3, 2, 1]}
    assert len(order_ids) == 3
    open_session(cluster, SELLER).execute_order(4, side="S")
    broker.expect_message(ExecType="F", ClOrdID="order-3", Account=3)
    broker.send_replace("repriced", "order-2", Price=99)
    broker.expect_message(ExecType=5, Account=2)
    broker.send_replace("reduced", "order-3", OrderQty=7, Account=3)
    broker.expect_message(ExecType=5, LeavesQty=3, Account=3)
    broker.send_message(make_status_request("repriced"))
    broker.expect_message(ExecType="I", OrdStatus=0, Account=2)
    broker.send_mass_cancel("all-of-2", 7, Account=2)
    broker.expect_message(MsgType="r", TotalAffectedOrders=1)
    broker.expect_message(ExecType=4, ClOrdID="repriced", Account=2)
    broker.send_cancel("cancel", "order-1")
    broker.expect_message(ExecType=4, OrigClOrdID="order-1", Account=1)
    broker.log_out()
    assert [list(open_session(cluster, account_id).restated_orders.values())
            for account_id in [1, 2, 3]] == [[], [], [3]]


def test_request_for_no_account_or_another_one_changes_nothing(cluster, broker):
    broker.enter_order("a", Account=2)
    for index, account in enumerate([None, 4, "BROKER", "02"]):
        broker.send_order(f"order-{index}", Account=account)
        assert "Account (1)" in broker.expect_message(ExecType=8, OrdRejReason=15)["Text"]
        broker.send_mass_cancel(f"mass-{index}", 7, Account=account)
        assert "Account (1)" in broker.expect_message(MsgType="r", MassCancelResponse=0)["Text"]
    for account in [1, 4]:
        text = "the order has Account (1) 2"
        broker.send_cancel(f"cancel-{account}", "a", Account=account)
        broker.expect_message(MsgType=9, OrdStatus=0, Account=2, Text=text)
        broker.send_replace(f"replace-{account}", "a", OrderQty=5, Account=account)
        broker.expect_message(MsgType=9, OrdStatus=0, Account=2, Text=text)
        broker.send_message(make_status_request("a", Account=account))
        broker.expect_message(ExecType="I", OrdRejReason=15, Text=text)
    broker.send_order("a", Account=3)
    broker.expect_message(ExecType=8, OrdRejReason=6, OrdStatus=0, Account=2)
    broker.log_out()
    assert [list(open_session(cluster, account_id).restated_orders.values())
            for account_id in [1, 2, 3]] == [[], [10], []]


def test_only_account_is_selected_by_its_id_too(fix_adapter):
    trader = fix_adapter.start_initiator().wait_for_logon()
    assert trader.enter_order("a", Account=1)["Account"] == "1"
    trader.send_order("b", Account=2)
    trader.expect_message(ExecType=8, OrdRejReason=15)


def test_accounts_survive_an_adapter_crash_and_a_gateway_crash(cluster, fix_adapter, broker):
    for account_id in [1, 2, 3]:
        broker.enter_order(f"order-{account_id}", Account=account_id, OrderQty=10 * account_id)
    fix_adapter.stop_process()
    open_session(cluster, SELLER).enter_order(15, side="S")
    other_client = open_session(cluster, 3)
    other_order_id = other_client.enter_order(7, side="S", price=101_0000)
    fix_adapter.start_process()
    broker.wait_for_logon(2)
    assert receive_by_account(broker, 3, "ClOrdID", "ExecType", "LeavesQty") == {
        "1": [("order-1", "F", "0")], "2": [("order-2", "F", "15")],
        "3": [(f"OUCH-3-{other_order_id}", "D", "7")]}

    cluster.gateways[0].kill()
    broker.send_cancel("cancel", "order-2")
    broker.expect_message(ExecType=4, CumQty=5, Account=2)
    open_session(cluster, SELLER, gateway_index=1).execute_order(6, side="S")
    broker.expect_message(ExecType="F", ClOrdID="order-3", LeavesQty=24, Account=3)
    broker.send_message(dict(PossResend="Y") | make_order("order-3", Account=3, OrderQty=30))
    broker.expect_message(ExecType="I", LeavesQty=24, Account=3)
    broker.enter_order("last", Account=1)
    assert broker.event_counts["logon"] == 2


def test_client_order_id_is_free_for_another_account_on_the_next_day(cluster, broker):
    broker.enter_order("a", Account=2)
    roll_day(cluster, open_session(cluster, SELLER))
    broker.expect_message(ExecType="C", Account=2)
    broker.enter_order("a", Account=3)
    broker.send_cancel("cancel", "a")
    broker.expect_message(ExecType=4, Account=3)


def test_cancel_on_disconnect_covers_every_account(cluster, fix_adapter):
    create_login(fix_adapter, 1, 2, "--cancel-on-disconnect true")
    broker = start_broker(fix_adapter)
    for account_id in [1, 2]:
        broker.enter_order(f"order-{account_id}", Account=account_id)
    broker.log_out()
    wait_for_value(lambda: max(cluster.fetch_metrics("engine-0", "engine_open_orders")), 0)
    assert receive_by_account(start_broker(fix_adapter), 2, "ClOrdID", "ExecType") == {
        "1": [("order-1", "4")], "2": [("order-2", "4")]}


def test_takeover_of_a_later_account_ends_the_session(cluster, fix_adapter):
    create_login(fix_adapter, 1, 2)
    connection = log_on(fix_adapter, login="BROKER")
    connection.enter_order("a", Account=2)
    open_session(cluster, 2, gateway_index=1)
    assert "another login" in connection.expect_message(MsgType=5)["Text"]


def test_orders_keep_their_account_when_the_login_is_renumbered(cluster, desk, fix_adapter, broker):
    order_ids = {broker.enter_order(f"order-{account_id}", Account=account_id)["OrderID"]
                 for account_id in [3, 2, 1]}
    broker.log_out()
    for command in ["update BROKER --enabled false", "unbind BROKER 1 --renumber",
                    "bind BROKER 4", "update BROKER --enabled true"]:
        desk.run_command(f"login {command}")
    open_session(cluster, SELLER).execute_order(4, side="S")
    broker = start_broker(fix_adapter)
    broker.expect_message(ExecType="F", ClOrdID="order-3", Account=3)
    broker.send_cancel("cancel", "order-2")
    broker.expect_message(ExecType=4, Account=2)
    assert broker.enter_order("order-4", Account=4)["OrderID"] not in order_ids
    broker.send_order("unbound", Account=1)
    broker.expect_message(ExecType=8, OrdRejReason=15)


def test_drop_copy_and_rebuild_have_the_account(cluster, fix_adapter, drop_copy):  # noqa: F811
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    create_login(fix_adapter, 1, 99)
    broker = start_broker(fix_adapter)
    reports = [broker.enter_order(f"order-{account_id}", Account=account_id)
               for account_id in [99, 1]]
    open_session(cluster, SELLER).execute_order(4, side="S")
    reports.append(broker.expect_message(ExecType="F", Account=99))
    broker.send_replace("renamed", "order-99")
    reports.append(broker.expect_message(ExecType=5, Account=99))
    assert [(row["Account"], select_shared_fields(row)) for row in receive_messages(copy, 4)] == [
        (row["Account"], select_shared_fields(row)) for row in reports]

    lose_state(fix_adapter, broker)
    run_rebuild(fix_adapter, cluster.admin_token)
    open_session(cluster, SELLER).enter_order(8, side="S")
    fix_adapter.start_process()
    broker = start_broker(fix_adapter, ResetOnLogon="Y")
    assert receive_by_account(broker, 5, "ClOrdID", "ExecType", "LeavesQty") == {
        "1": [("order-1", "I", "10"), ("order-1", "F", "8")],
        "99": [("order-99", "F", "6"), ("renamed", "I", "6"), ("renamed", "F", "0")]}
    broker.send_cancel("cancel", "order-1")
    broker.expect_message(ExecType=4, Account=1, OrderID=reports[1]["OrderID"])


def test_stored_order_of_an_earlier_release_keeps_its_account(
        release, stored_cluster):  # noqa: F811
    RiskDesk(stored_cluster).run_command("login bind U00005 6")
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        connection = log_on_stored_session(adapter, release)
        connection.send_message(make_status_request("resting"))
        connection.skip_to_message(ExecType="I", LeavesQty=7, Account=5)
        connection.send_message(make_order("resting", Account=6))
        connection.skip_to_message(ExecType=8, OrdRejReason=6, Account=5)


def test_login_trades_256_accounts(start_exchange):
    account_ids = range(1, 257)
    with contextlib.closing(Adapter(start_exchange(account_ids=account_ids))) as adapter:
        create_login(adapter, *account_ids)
        broker = start_broker(adapter)
        for account_id in account_ids:
            broker.send_order(account_id, Account=account_id)
        assert receive_by_account(broker, len(account_ids), "ClOrdID", "ExecType") == {
            str(account_id): [(str(account_id), "0")] for account_id in account_ids}
