"""Tests the drop copy and the rebuild of a FIX adapter's state, with QuickFIX clients."""

import os
import shutil
import signal

import pytest

from kestrel_client import Executed
from support.cluster import BUILD_DIRECTORY, run_program
from support.fix import DropCopy, RawConnection, format_admin_urls, log_on, make_status_request
from support.session import LARGE_ACCOUNT_IDS, PRICE, open_session
from support.waiting import wait_for_value
from test_rolling_upgrade import set_max_rule_version, wait_for_activation

LONG_ID = "7c9e6679-7425-40de-944b-e07fc1f90ae7"
SHARED_FIELDS = ["ExecType", "OrdStatus", "OrderID", "ClOrdID", "OrigClOrdID", "Symbol", "Side",
                 "OrderQty", "Price", "LeavesQty", "CumQty", "AvgPx", "LastQty", "LastPx",
                 "LastLiquidityInd", "ExecRefID"]


@pytest.fixture
def cluster(fix_adapter):
    return fix_adapter.cluster


@pytest.fixture
def drop_copy(cluster, desk):
    """The operator acme-copy sees the firm ACME, which has the accounts 1 and 99."""
    desk.run_command("firm create ACME")
    for account_id in [1, LARGE_ACCOUNT_IDS[0]]:
        desk.run_command("account set-firm", account_id, "ACME")
    cluster.passwords["acme-copy"] = desk.create_operator("acme-copy", "viewer", "ACME").token
    server = DropCopy(cluster)
    yield server
    server.close()


def select_shared_fields(report):
    has_shared_id = report["ExecType"] in "FH"
    return {name: report.get(name) for name in SHARED_FIELDS + ["ExecID"] * has_shared_id}


def receive_messages(initiator, count):
    return [initiator.receive_message() for _ in range(count)]


def compare_reports(copy, reports):
    """The drop copy has no pending OrdStatus, so `reports` must have none."""
    copies = receive_messages(copy, len(reports))
    assert list(map(select_shared_fields, copies)) == list(map(select_shared_fields, reports))


def run_rebuild(adapter, token, *options, expected_exit_code=0):
    return run_program(BUILD_DIRECTORY / "kestrel-fix", "--rebuild", *options, "--state-directory",
                       adapter.state_directory, "--admin-urls", format_admin_urls(adapter.cluster),
                       env=os.environ | {"KESTREL_ADMIN_TOKEN": token},
                       expected_exit_code=expected_exit_code)


def lose_state(adapter, initiator):
    initiator.close()
    adapter.stop_process()
    shutil.rmtree(adapter.state_directory)


def test_drop_copy_has_the_trading_sessions_reports_and_only_the_firms(cluster, desk, fix_adapter,
                                                                       drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    trader = fix_adapter.start_initiator().wait_for_logon()
    rival = open_session(cluster, 2)
    reports = [trader.enter_order(LONG_ID, OrderQty=10)]
    rival.execute_order(2, side="S")
    reports.append(trader.expect_message(ExecType="F"))
    trader.send_replace("repriced", LONG_ID, OrderQty=12, Price=101)
    reports.append(trader.expect_message(ExecType=5))
    match_number = rival.execute_order(3, side="S").match_number
    reports.append(trader.expect_message(ExecType="F", CumQty=5))
    trader.send_replace("reduced", "repriced", OrderQty=8, Price=101)
    reports.append(trader.expect_message(ExecType=5, LeavesQty=3))
    trader.send_cancel("cancel", "reduced")
    reports.append(trader.expect_message(ExecType=4))
    desk.run_command("trades break", match_number, "--reason", "error")
    reports.append(trader.expect_message(ExecType="H"))

    copies = receive_messages(copy, len(reports))
    assert list(map(select_shared_fields, copies)) == list(map(select_shared_fields, reports))
    assert {(row["Account"], row["CopyMsgIndicator"]) for row in copies} == {("1", "Y")}
    assert copies[3]["SecondaryExecID"] == str(match_number)

    open_session(cluster, LARGE_ACCOUNT_IDS[0]).enter_order(4, client_order_id="a\x0138=1\nb")
    copy.expect_message(ExecType=0, ClOrdID="a?38=1?b", OrderQty=4, Account=LARGE_ACCOUNT_IDS[0])
    copy.send_order("refused")
    copy.expect_message(MsgType="j", BusinessRejectReason=6)
    desk.end_day()
    desk.start_day()
    copy.expect_message(ExecType="C", ClOrdID="a?38=1?b")
    assert desk.export_orders("--day-number", 1)[-1]["client_order_id"] == r"a\x0138=1\x0ab"
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).enter_order(5, client_order_id="next")
    copy.expect_message(ExecType=0, ClOrdID="next", OrderQty=5)


@pytest.mark.parametrize("exchange_settings", [["max_rule_version=3"]])
@pytest.mark.parametrize("is_activated", [False, True])
def test_drop_copy_reports_an_account_that_left_the_firm_before_the_activation(
        cluster, desk, fix_adapter, drop_copy, is_activated):
    desk.run_command("account create 5001 --firm ACME")
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    session.enter_order(1, client_order_id="first")
    copy.expect_message(ExecType=0, ClOrdID="first")
    copy.log_out()
    copy.close()
    drop_copy.stop_process(signal.SIGTERM)

    fix_adapter.start_initiator().wait_for_logon().enter_order(LONG_ID)
    for command in ["account kill 5001", "account close 5001", "account create 5002 --firm ACME",
                    "login delete U00001", "firm create RIVAL", "account set-firm 1 RIVAL"]:
        desk.run_command(command)
    session.enter_order(1, client_order_id="second")
    if is_activated:
        set_max_rule_version(cluster, 255)
        wait_for_activation(cluster, 4)
    drop_copy.start_process()
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    news = copy.expect_message(MsgType="B", Headline="history_unavailable")
    assert news["Text"].endswith(": 1")
    copy.expect_message(ExecType=0, ClOrdID="second")

    rival = desk.create_operator("rival", "viewer", "RIVAL")
    assert [row["username"] for row in rival.export_orders()] == [""]  # Only Accepted.
    assert "U00001" in [row["username"] for row in desk.export_orders()]


def test_drop_copy_has_the_client_order_id_of_an_unchanged_replace(cluster, fix_adapter, drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    trader = fix_adapter.start_initiator().wait_for_logon()
    reports = [trader.enter_order("original")]
    trader.send_replace("unchanged", "original")
    reports.append(trader.expect_message(ExecType=5, ClOrdID="unchanged"))
    open_session(cluster, 2).execute_order(2, side="S")
    reports.append(trader.expect_message(ExecType="F", ClOrdID="unchanged"))
    trader.send_replace("last", "unchanged")
    reports.append(trader.expect_message(ExecType=5, ClOrdID="last", LeavesQty=8))
    compare_reports(copy, reports)

    lose_state(fix_adapter, trader)
    run_rebuild(fix_adapter, cluster.admin_token)
    fix_adapter.start_process()
    trader = fix_adapter.start_initiator(ResetOnLogon="Y").wait_for_logon()
    trader.expect_message(ExecType="F", ClOrdID="unchanged")
    trader.expect_message(ExecType="I", ClOrdID="last", LeavesQty=8)


def test_replace_to_the_executed_quantity_fills_the_order_in_the_record(cluster, fix_adapter,
                                                                        drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    trader = fix_adapter.start_initiator().wait_for_logon()
    reports = [trader.enter_order("original")]
    open_session(cluster, 2).execute_order(4, side="S")
    reports.append(trader.expect_message(ExecType="F"))
    trader.send_replace("reduced", "original", OrderQty=3)
    reports.append(trader.expect_message(ExecType=5, OrdStatus=2, OrderQty=4))
    compare_reports(copy, reports)

    lose_state(fix_adapter, trader)
    run_rebuild(fix_adapter, cluster.admin_token)
    fix_adapter.start_process()
    trader = fix_adapter.start_initiator(ResetOnLogon="Y").wait_for_logon()
    trader.expect_message(ExecType="F", ClOrdID="original")
    trader.expect_message(ExecType="I", ClOrdID="reduced", OrdStatus=2, OrderQty=4)


def expect_order_status(trader, client_order_id, expected_status):
    trader.send_message(make_status_request(client_order_id))
    trader.expect_message(ExecType="I", OrdStatus=expected_status)


def test_drop_copy_confirms_an_overtaken_reduction_at_its_last_step(cluster, fix_adapter,
                                                                    drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    trader = fix_adapter.start_initiator().wait_for_logon()
    reports = [trader.enter_order("original")]
    seller = open_session(cluster, 2, gateway_index=1)
    cluster.set_fault_rules("engine-0", {"sources": ["gateway-0"], "drop": 1})
    trader.send_replace("reduced", "original", OrderQty=5)
    expect_order_status(trader, "original", "E")
    seller.execute_order(3, side="S")
    cluster.set_fault_rules("engine-0")
    reports.append(trader.expect_message(ExecType="F", LeavesQty=7) | dict(OrdStatus="1"))
    reports.append(trader.expect_message(ExecType="D", LeavesQty=5) | dict(OrdStatus="1"))
    reports.append(trader.expect_message(ExecType=5, ClOrdID="reduced", LeavesQty=2))
    compare_reports(copy, reports)


def test_drop_copy_has_the_client_order_id_of_a_cancel_during_a_failover(cluster, fix_adapter,
                                                                         drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    trader = fix_adapter.start_initiator().wait_for_logon()
    reports = [trader.enter_order("original")]
    cluster.set_fault_rules("engine-0", {"sources": ["gateway-0"], "drop": 1})
    trader.send_cancel("cancel", "original")
    expect_order_status(trader, "original", 6)
    cluster.gateways[0].kill()
    reports.append(trader.expect_message(ExecType=4, ClOrdID="cancel"))
    compare_reports(copy, reports)


def test_drop_copy_sends_each_fill_once_through_failovers_and_restarts(cluster, desk, drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    reports = []

    def restart_drop_copy():
        drop_copy.stop_process()
        drop_copy.start_process()

    def restart_client():
        nonlocal copy
        copy.log_out()
        reports.extend(copy.drain_messages())
        copy = drop_copy.start_initiator("acme-copy")

    faults = [node.kill for node in [*cluster.get_nodes("engine-0"), cluster.nodes["admin-0"]]]
    faults += [restart_drop_copy, lambda: cluster.find_leader("sequencer").kill(), restart_client,
               restart_drop_copy]
    for inject_fault in faults:
        session.generate_trade_reports(2000)
        reports += receive_messages(copy, 100)  # The fault interrupts a page.
        inject_fault()
        session.generate_trade_reports(200)
        cluster.start_nodes()
    rows = desk.export_orders()
    reports += receive_messages(copy, len(rows) - len(reports))
    expected_ids = [row["match_number"] + {"maker": "A", "taker": "R"}[row["liquidity"]]
                    if row["event"] == "executed" else row["event_id"] for row in rows]
    assert [report["ExecID"] for report in reports] == expected_ids

    copy.log_out()
    copy = drop_copy.start_initiator("acme-copy", ResetOnLogon="Y")
    repeats = receive_messages(copy, len(rows))
    assert [report["ExecID"] for report in repeats] == expected_ids
    assert list(map(select_shared_fields, repeats)) == list(map(select_shared_fields, reports))
    assert {report["PossResend"] for report in repeats} == {"Y"}


def test_drop_copy_login_needs_its_own_current_token(cluster, desk, drop_copy):
    open_session(cluster, 1).enter_order(1, client_order_id="secret")
    rival_token = desk.create_operator("rival", "viewer", "default").token
    for password in [rival_token, cluster.admin_token, cluster.passwords["U00001"], "a\r\nb"]:
        connection = RawConnection(drop_copy, login="acme-copy")
        connection.send_logon(Password=password, ResetSeqNumFlag="Y").expect_message(MsgType=5)
        assert connection.receive_message() is None

    connection = RawConnection(drop_copy, login="acme-copy").send_logon()
    connection.skip_to_message(ClOrdID="secret")
    connection.send_message(dict(MsgType=2, BeginSeqNo=1, EndSeqNo=0))
    connection.skip_to_message(ClOrdID="secret", PossDupFlag="Y")
    desk.run_command("operator revoke acme-copy")
    assert "revoked" in connection.skip_to_message(MsgType=5)["Text"]

    desk.run_command("firm create OTHER")
    cluster.passwords["acme-copy"] = desk.create_operator("acme-copy", "viewer", "OTHER").token
    connection = RawConnection(drop_copy, login="acme-copy").send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    desk.run_command("account set-firm 2 OTHER")
    open_session(cluster, 2).enter_order(1, client_order_id="own")
    connection.expect_message(ClOrdID="own")
    connection.log_out()
    wait_for_value(lambda: drop_copy.fetch_metric("fix_sessions"), 0)
    assert drop_copy.stop_process(signal.SIGTERM) == 0


def test_drop_copy_reports_a_new_generation_and_continues(cluster, desk, drop_copy):
    copy = drop_copy.start_initiator("acme-copy").wait_for_logon()
    open_session(cluster, 1).enter_order(1, client_order_id="old")
    copy.expect_message(ClOrdID="old")
    cluster.run_command("down")
    wait_for_value(lambda: drop_copy.fetch_metric("fix_unready_sessions"), 1)
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    copy.expect_message(MsgType="B", Headline="history_unavailable")
    open_session(cluster, 1).enter_order(1, client_order_id="new")
    copy.expect_message(ClOrdID="new")


def test_rebuilt_adapter_has_its_orders_and_reports_each_missed_fill(cluster, desk, fix_adapter):
    trader = fix_adapter.start_initiator().wait_for_logon()
    seller = open_session(cluster, 2)
    trader.enter_order("yesterday", OrderQty=5, Price=99)
    trader.close()
    first_match = seller.execute_order(2, side="S", price=PRICE - 10000).match_number
    desk.end_day()
    desk.start_day()
    trader = fix_adapter.start_initiator(3).wait_for_logon()
    order_id = trader.enter_order(LONG_ID)["OrderID"]
    trader.send_replace("replaced", LONG_ID, OrderQty=20)
    trader.expect_message(ExecType=5)
    trader.enter_order("filled", OrderQty=1, Price=101)
    lose_state(fix_adapter, trader)
    seller = open_session(cluster, 2)
    seller.enter_order(4, side="S")
    matches = [seller.expect_report(Executed).match_number for _ in range(2)]

    token = desk.create_operator("rebuild", "viewer").token
    assert "2 logins" in run_rebuild(fix_adapter, token, "--first-day", 1).stdout
    assert "in use" in run_rebuild(fix_adapter, token, expected_exit_code=1).stderr
    matches.append(seller.execute_order(5, side="S").match_number)
    fix_adapter.start_process()

    trader = fix_adapter.start_initiator(3, ResetOnLogon="Y").wait_for_logon()
    trader.expect_message(ClOrdID="filled", ExecID=f"{matches[0]}A", OrdStatus=2, PossResend="Y")
    trader.expect_message(ClOrdID="replaced", ExecID=f"{matches[1]}A", OrderID=order_id, CumQty=3)
    trader.expect_message(ClOrdID="replaced", ExecType="I", LeavesQty=17)
    trader.expect_message(ClOrdID="replaced", ExecID=f"{matches[2]}A", CumQty=8,
                          AvgPx="100.00000000")
    trader.send_order("filled")
    trader.expect_message(ExecType=8, OrdRejReason=6, OrdStatus=2)
    trader.send_cancel("cancel", "replaced")
    trader.expect_message(ExecType=4, OrigClOrdID="replaced", OrderID=order_id)
    trader.enter_order("new")

    trader = fix_adapter.start_initiator(1, ResetOnLogon="Y").wait_for_logon()
    trader.expect_message(ClOrdID="yesterday", ExecID=f"{first_match}A", PossResend="Y")
    trader.expect_message(ClOrdID="yesterday", ExecType="I", OrdStatus="C", CumQty=2)
    trader.enter_order("today")


def test_rebuilt_order_is_in_doubt_if_its_day_ends_before_the_logon(cluster, desk, fix_adapter):
    trader = fix_adapter.start_initiator().wait_for_logon()
    trader.enter_order("open")
    lose_state(fix_adapter, trader)
    run_rebuild(fix_adapter, cluster.admin_token)
    open_session(cluster, 2).execute_order(10, side="S")
    desk.end_day()
    desk.start_day()
    fix_adapter.start_process()
    trader = fix_adapter.start_initiator(ResetOnLogon="Y").wait_for_logon()
    trader.expect_message(ClOrdID="open", ExecType="I")
    trader.expect_message(MsgType="B", Headline="history_unavailable")
    trader.expect_message(ClOrdID="open", ExecType=3, Text="history_unavailable")


def test_refused_drop_copy_logon_leaves_the_working_session(cluster, drop_copy):
    working = log_on(drop_copy, login="acme-copy")
    working.acknowledge_reports()
    assert RawConnection(drop_copy, login="acme-copy").send_logon().receive_message() is None
    open_session(cluster, 1).enter_order(4)
    working.expect_message(ExecType=0, OrderQty=4)
