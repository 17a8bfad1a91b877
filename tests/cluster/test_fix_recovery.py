"""Cancels and answers of `kestrel-fix` while a gateway or an engine is down, and after a close."""

import contextlib
import select
import shutil
import signal
import socket
import sqlite3
import tempfile
import threading
import time

import pytest

from kestrel_client import Executed, parse_price, soup
from support.cluster import kill_nodes
from support.fix import (RawConnection, format_time, log_on, log_on_with_reset, make_cancel,
                         make_mass_cancel, make_order, make_status_request, pause_adapter, roll_day,
                         sell_single_shares)
from support.risk_desk import RiskDesk
from support.session import SYMBOLS, open_session
from support.waiting import TIMEOUT_SECONDS, sleep_until, wait_for_value, wait_until


def wait_for_empty_book(cluster):
    """Ask engine 0, without a login that would take account 1."""
    wait_for_value(lambda: max(cluster.fetch_metrics("engine-0", "engine_open_orders")), 0)


def stop_second_engine(cluster):
    kill_nodes(cluster.get_nodes("engine-1")[:2])


def test_killed_accounts_logon_reports_what_it_missed(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    open_session(fix_adapter.cluster, 2).execute_order(4, side="S")
    RiskDesk(fix_adapter.cluster).apply_action("account kill 1")
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(make_status_request("a"))
    connection.expect_message(ExecType="F", LastQty=4)
    connection.expect_message(ExecType=4, CumQty=4)
    connection.expect_message(ExecType="I", OrdStatus=4)


def test_slow_recovery_gives_no_stale_answer_and_loses_no_mass_cancel(fix_adapter):
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.enter_order("filled")
    connection.log_out()
    open_session(cluster, 2).execute_order(10, side="S")
    session = open_session(cluster)
    for symbol in SYMBOLS:
        session.enter_order(10, symbol=symbol)
    stop_second_engine(cluster)
    connection = log_on(fix_adapter, connection.next_number)
    for fields in [make_status_request("filled"),
                   make_order("b", MsgType="G", OrigClOrdID="filled"), make_mass_cancel("m")]:
        connection.send_message(fields)
    connection.expect_message(MsgType="j", BusinessRejectRefID="filled", BusinessRejectReason=4)
    connection.expect_message(MsgType=9, ClOrdID="b", Text="unavailable")
    connection.expect_message(MsgType="r", MassCancelResponse=7)
    wait_for_empty_book(cluster)
    cluster.start_nodes()
    connection.expect_message(ExecType="F", ClOrdID="filled")
    canceled_ids = {connection.skip_to_message(ExecType=4)["ClOrdID"] for _ in SYMBOLS}
    assert canceled_ids == {"OUCH-2", "OUCH-3"}


def store_lost_cancel(fix_adapter, connection, client_order_id="a"):
    """Leave a cancel of `client_order_id` in the stopped adapter's database, and in no gateway."""
    for gateway in fix_adapter.cluster.gateways:
        gateway.pause()
    connection.send_message(make_cancel("cancel", client_order_id))
    connection.send_message(make_cancel("repeated", client_order_id))
    connection.expect_message(MsgType=9, CxlRejReason=3)
    fix_adapter.stop_process()
    kill_nodes(fix_adapter.cluster.gateways)
    fix_adapter.cluster.start_nodes()


def test_stored_cancel_is_sent_while_another_engine_is_down(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    store_lost_cancel(fix_adapter, connection)
    stop_second_engine(fix_adapter.cluster)
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    wait_for_empty_book(fix_adapter.cluster)


def test_stored_cancel_spares_the_next_days_order_with_its_number(fix_adapter):
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    store_lost_cancel(fix_adapter, connection)
    seller = open_session(cluster, 2)
    seller.execute_order(4, side="S")
    roll_day(cluster, seller)
    assert open_session(cluster).enter_order(10) == 1
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.skip_to_message(ExecType="D", ClOrdID="OUCH-1")
    connection.enter_order("b", Price=99)  # Follows any cancel at the engine.
    connection.log_out()
    assert open_session(cluster).restated_orders == {1: 10, 2: 10}


def store_lost_cancel_of_an_imported_order(fix_adapter):
    open_session(fix_adapter.cluster).enter_order(10)
    connection = log_on(fix_adapter)
    connection.expect_message(ExecType="D", ClOrdID="OUCH-1")
    store_lost_cancel(fix_adapter, connection, "OUCH-1")
    return connection.next_number


def test_stored_cancel_of_an_imported_order_is_sent_while_another_engine_is_down(fix_adapter):
    next_number = store_lost_cancel_of_an_imported_order(fix_adapter)
    stop_second_engine(fix_adapter.cluster)
    fix_adapter.start_process()
    connection = log_on(fix_adapter, next_number)
    wait_for_empty_book(fix_adapter.cluster)
    fix_adapter.cluster.start_nodes()
    connection.skip_to_message(ExecType=4, OrigClOrdID="OUCH-1")


def test_stored_cancel_of_an_imported_order_spares_the_next_days_order(fix_adapter):
    cluster = fix_adapter.cluster
    next_number = store_lost_cancel_of_an_imported_order(fix_adapter)
    roll_day(cluster, open_session(cluster, 2))
    assert open_session(cluster).enter_order(100) == 1
    fix_adapter.start_process()
    connection = log_on(fix_adapter, next_number)
    connection.skip_to_message(ExecType="D", ClOrdID="OUCH-1")
    connection.send_message(make_order("b", Price=99))  # Follows any cancel at the engine.
    connection.skip_to_message(ExecType=0, ClOrdID="b")
    assert open_session(cluster).restated_orders == {1: 100, 2: 10}


@pytest.mark.parametrize("is_answered", [False, True])
def test_imported_order_is_recognized_after_its_replace(fix_adapter, is_answered):
    """The replace gives the order a new reference."""
    open_session(fix_adapter.cluster).enter_order(10)
    connection = log_on(fix_adapter)
    connection.expect_message(ExecType="D", ClOrdID="OUCH-1")
    seller = open_session(fix_adapter.cluster, 2)
    seller.enter_order(4, side="S", price=parse_price("101"))
    replace = make_order("a", MsgType="G", OrigClOrdID="OUCH-1", OrderQty=20, Price=101)
    if not is_answered:
        log_out_unanswered(fix_adapter, connection, replace)
        seller.expect_report(Executed)
        connection = log_on(fix_adapter, connection.next_number)
    else:
        connection.send_message(replace)
    connection.expect_message(ExecType=5, ClOrdID="a")
    connection.expect_message(ExecType="F", ClOrdID="a")
    connection.log_out()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(make_cancel("b", "a"))
    connection.expect_message(ExecType=4, ClOrdID="b", OrderQty=20, Text="user")


def test_cancel_before_a_logout_survives_its_gateway(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    fix_adapter.cluster.gateways[0].pause()
    connection.send_message(make_cancel("b", "a"))
    connection.send_message(dict(MsgType=5))
    connection.skip_to_message(MsgType=5)
    fix_adapter.cluster.gateways[0].kill()
    wait_for_empty_book(fix_adapter.cluster)


def log_out_with_pending_cancel(fix_adapter):
    """Leave every gateway down."""
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    for gateway in reversed(fix_adapter.cluster.gateways):  # The adapter's is last: no failover.
        gateway.kill()
    connection.send_message(make_cancel("b", "a"))
    connection.log_out()
    return connection


def test_aborted_logon_does_not_end_a_pending_cancel(fix_adapter):
    connection = log_out_with_pending_cancel(fix_adapter)
    attempt = RawConnection(fix_adapter, connection.next_number).send_logon()
    # This Logon is refused at once, and not before the adapter has read the earlier one.
    assert RawConnection(fix_adapter).send_logon(Username="OTHER").receive_message() is None
    attempt.socket.close()
    fix_adapter.wait_for_log_message("disconnected")
    fix_adapter.cluster.start_nodes()
    wait_for_empty_book(fix_adapter.cluster)


def test_stop_waits_for_a_pending_cancel(fix_adapter):
    log_out_with_pending_cancel(fix_adapter)
    fix_adapter.process.terminate()
    fix_adapter.cluster.start_nodes()
    assert fix_adapter.process.wait(TIMEOUT_SECONDS) == 0
    assert open_session(fix_adapter.cluster).restated_orders == {}


@pytest.mark.parametrize("cancel", [make_cancel("b", "a"), make_mass_cancel("b")])
def test_stop_pursues_the_held_cancel_of_a_connected_client(fix_adapter, cancel):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    for gateway in reversed(fix_adapter.cluster.gateways):  # The adapter's is last: no failover.
        gateway.kill()
    fix_adapter.wait_for_log_message("lost gateway")
    connection.send_message(cancel)
    # This Logon is refused at once, and not before the adapter has read the cancel.
    assert RawConnection(fix_adapter).send_logon(Username="OTHER").receive_message() is None
    fix_adapter.process.terminate()
    connection.skip_to_message(MsgType=5, Text="the adapter is stopping")
    assert connection.receive_message() is None
    fix_adapter.cluster.start_nodes()
    assert fix_adapter.process.wait(TIMEOUT_SECONDS) == 0
    assert open_session(fix_adapter.cluster).restated_orders == {}
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(MsgType=0))
    connection.skip_to_message(ExecType=4, LeavesQty=0)


def stop_with_held_input(fix_adapter, connection):
    """Send SIGTERM once the adapter has read `connection`'s input, and restart the killed nodes."""
    # This Logon is refused at once, and not before the adapter has read the earlier input.
    assert RawConnection(fix_adapter).send_logon(Username="OTHER").receive_message() is None
    fix_adapter.process.terminate()
    wait_until(lambda: connection.receive_message() is None, "the close of the FIX connection")
    fix_adapter.cluster.start_nodes()
    assert fix_adapter.process.wait(TIMEOUT_SECONDS) == 0


def test_stop_does_not_reject_a_held_resent_mass_cancel(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    lost_number, sending_time = connection.next_number, format_time()
    connection.socket.close()
    fix_adapter.wait_for_log_message("disconnected")

    def resend_mass_cancel(logon_number):
        connection = log_on(fix_adapter, logon_number)
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.resend_message(make_mass_cancel("m"), lost_number, sending_time)
        connection.send_gap_fill(lost_number + 1, connection.next_number)
        return connection

    stop_second_engine(fix_adapter.cluster)
    connection = resend_mass_cancel(lost_number + 1)
    stop_with_held_input(fix_adapter, connection)
    fix_adapter.start_process()
    connection = resend_mass_cancel(connection.next_number)  # Ignored if already processed.
    connection.send_message(dict(MsgType=2, BeginSeqNo=1, EndSeqNo=0))
    assert "possible_duplicate" not in connection.skip_to_message(MsgType="r").get("Text", "")
    wait_for_empty_book(fix_adapter.cluster)


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_next_logon_decides_a_held_resent_mass_cancel(fix_adapter, is_state_lost):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    fix_adapter.stop_process()
    if is_state_lost:  # The mass cancels may then have preceded "a".
        shutil.rmtree(fix_adapter.state_directory)
    stop_second_engine(fix_adapter.cluster)
    fix_adapter.start_process()
    start_time = time.monotonic()
    connection = log_on_with_reset(fix_adapter)
    resend = dict(PossResend="Y")
    connection.send_message(resend | make_mass_cancel("sells") | dict(Side=2))
    # The delimiter within the data field must not start a field Side when the request is stored.
    connection.send_message(resend | make_mass_cancel("all")
                            | dict(EncodedTextLen=6, EncodedText="x\x0154=2"))
    connection.socket.shutdown(socket.SHUT_WR)
    fix_adapter.wait_for_log_message("disconnected")
    if time.monotonic() - start_time >= 5:
        pytest.skip("the host was so slow that the requests were no longer held")
    fix_adapter.cluster.start_nodes()
    open_session(fix_adapter.cluster, 2)  # Waits for every engine.
    connection = log_on_with_reset(fix_adapter)
    connection.send_message(make_order("new"))
    report = connection.skip_to_message(MsgType="r", ClOrdID="all")
    assert ("possible_duplicate" in report.get("Text", "")) == is_state_lost
    connection.skip_to_message(ExecType=0, ClOrdID="new")
    connection.send_message(dict(MsgType=5))
    connection.skip_to_message(MsgType=5)
    open_orders = open_session(fix_adapter.cluster).restated_orders
    assert (1 in open_orders, len(open_orders)) == (is_state_lost, 1 + is_state_lost)


def test_held_resent_mass_cancel_does_not_delay_a_later_cancel(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    stop_second_engine(fix_adapter.cluster)
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(PossResend="Y") | make_mass_cancel("m"))
    connection.send_message(make_cancel("b", "a"))
    connection.socket.shutdown(socket.SHUT_WR)
    wait_for_empty_book(fix_adapter.cluster)


def test_waiting_order_is_not_entered_after_a_close(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.send_before_framing_error(
        make_order("b"), make_order("c", MsgType="G", OrigClOrdID="a", OrderQty=20),
        make_cancel("d", "a"))
    connection.expect_message(MsgType=5)
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(MsgType=2, BeginSeqNo=1, EndSeqNo=0))
    for client_order_id in "bc":
        report = connection.skip_to_message(ClOrdID=client_order_id)
        assert "connection_closed" in report.get("Text", "")
    wait_for_empty_book(fix_adapter.cluster)


def test_stop_pursues_a_held_size_reduction(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    for gateway in reversed(fix_adapter.cluster.gateways):  # The adapter's is last: no failover.
        gateway.kill()
    fix_adapter.wait_for_log_message("lost gateway")
    connection.send_message(make_order("b", MsgType="G", OrigClOrdID="a", OrderQty=1))
    stop_with_held_input(fix_adapter, connection)
    assert open_session(fix_adapter.cluster).restated_orders == {1: 1}


@pytest.mark.parametrize("is_execution_restated", [False, True])
def test_size_reduction_counts_the_executions_of_an_unfinished_recovery(fix_adapter,
                                                                        is_execution_restated):
    cluster = fix_adapter.cluster
    seller = open_session(cluster, 2)
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.enter_order("other", Price=99)
    connection.log_out()
    stop_second_engine(cluster)
    if is_execution_restated:
        seller.execute_order(4, side="S")
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(make_cancel("c", "other"))  # It takes effect after the fence.
    wait_for_value(lambda: max(cluster.fetch_metrics("engine-0", "engine_open_orders")), 1)
    if not is_execution_restated:
        seller.execute_order(4, side="S")
    connection.send_message(make_order("b", MsgType="G", OrigClOrdID="a", OrderQty=4))
    wait_for_empty_book(cluster)


def test_size_reduction_ignores_the_executions_of_the_logins_other_account(fix_adapter):
    def wait_for_order_count(max_count):
        wait_until(
            lambda: max(cluster.fetch_metrics("engine-0", "engine_open_orders")) <= max_count)

    cluster = fix_adapter.cluster
    cluster.passwords["DESK"] = RiskDesk(cluster).apply_action("login create DESK 1 2")["password"]
    connection = log_on(fix_adapter, login="DESK")
    for client_order_id in ["a", "first", "last"]:
        connection.enter_order(client_order_id, Account=1)
    connection.log_out()
    assert open_session(cluster, 2).enter_order(10, price=101_0000) == 1  # The UserRefNum of "a".
    open_session(cluster, 3).execute_order(3, side="S")
    stop_second_engine(cluster)
    connection = log_on(fix_adapter, connection.next_number, login="DESK")
    connection.send_message(make_cancel("c", "first"))  # It takes effect after the fence.
    wait_for_order_count(3)
    connection.send_message(make_order("b", MsgType="G", OrigClOrdID="a", OrderQty=5))
    connection.send_message(make_cancel("d", "last"))
    wait_for_order_count(2)
    cluster.start_nodes()
    connection.skip_to_message(ExecType=5, ClOrdID="b")
    assert open_session(cluster).restated_orders == {1: 5}


def test_size_reduction_of_a_slow_reader_counts_an_execution_that_overtakes_it(fix_adapter):
    cluster = fix_adapter.cluster
    trade_count = 5000
    connection = log_on(fix_adapter)
    # Each Trade echoes the reference, so that they exceed the socket's and the adapter's buffers.
    connection.enter_order("large", OrderQty=trade_count, SecondaryClOrdID="x" * 3000)
    connection.enter_order("a")
    connection.enter_order("other", Price=99)
    seller = open_session(cluster, 2, gateway_index=1)
    sell_single_shares(seller, trade_count)
    cluster.gateways[0].pause()
    seller.execute_order(4, side="S")
    connection.send_message(make_order("b", MsgType="G", OrigClOrdID="a", OrderQty=4))
    connection.send_message(make_cancel("c", "other"))  # Ends the hold of the reduction.
    wait_for_value(lambda: fix_adapter.fetch_metric("fix_requests_total"), 5)
    cluster.gateways[0].resume()
    wait_for_empty_book(cluster)


@pytest.mark.parametrize("crash_count", [1, 2])
def test_pending_cancel_survives_a_crash_without_a_logon(fix_adapter, crash_count):
    if "kernel's keyring" in fix_adapter.log_path.read_text():
        pytest.xfail("fix-stop-drops-cancels: without keyctl, the cancel waits for a logon")
    connection = log_out_with_pending_cancel(fix_adapter)
    for _ in range(crash_count):
        fix_adapter.stop_process()
        fix_adapter.start_process()
    fix_adapter.cluster.start_nodes()
    assert fix_adapter.stop_process(signal.SIGTERM) == 0  # Waits for the cancels that it pursues.
    assert open_session(fix_adapter.cluster).restated_orders == {}

    fix_adapter.start_process()
    assert "pursuing" not in fix_adapter.log_path.read_text()  # The password is deleted.
    initiator = fix_adapter.start_initiator(ResetOnLogon="Y").wait_for_logon()
    initiator.expect_message(ExecType=4, ClOrdID="b", OrigClOrdID="a")
    assert not any(connection.password.encode() in path.read_bytes()
                   for path in fix_adapter.state_directory.iterdir())


def test_cancel_after_a_crash_applies_although_another_account_was_taken(fix_adapter):
    if "kernel's keyring" in fix_adapter.log_path.read_text():
        pytest.xfail("fix-stop-drops-cancels: without keyctl, the cancel waits for a logon")
    cluster = fix_adapter.cluster
    cluster.passwords["BOTH"] = RiskDesk(cluster).apply_action("login create BOTH 1 2")["password"]
    connection = log_on(fix_adapter, login="BOTH")
    connection.enter_order("a", Account=2)
    for gateway in reversed(cluster.gateways):  # The adapter's is last: no failover.
        gateway.kill()
    connection.send_message(make_cancel("b", "a", Account=2))
    connection.log_out()
    fix_adapter.stop_process()
    cluster.start_nodes()
    other_session = open_session(cluster, 1)
    fix_adapter.start_process()
    assert fix_adapter.stop_process(signal.SIGTERM) == 0  # Waits for the cancels that it pursues.
    assert open_session(cluster, 2).restated_orders == {}
    other_session.enter_order(1)


def test_overdue_cancel_of_a_connected_client_survives_a_crash(fix_adapter):
    if "kernel's keyring" in fix_adapter.log_path.read_text():
        pytest.xfail("fix-stop-drops-cancels: without keyctl, the cancel waits for a logon")
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    cluster.set_fault_rules("engine-0", {"sources": ["gateway-0"], "drop": 1})
    connection.send_message(make_cancel("b", "a"))
    for delay_seconds in 0.1, 0:  # The second request follows the cancel's timeout.
        connection.send_message(make_status_request("a"))
        connection.expect_message(ExecType="I", OrdStatus=6)
        sleep_until(time.monotonic() + delay_seconds)
    fix_adapter.stop_process()
    cluster.gateways[0].kill()
    fix_adapter.start_process()
    assert fix_adapter.stop_process(signal.SIGTERM) == 0  # Waits for the cancels that it pursues.
    assert open_session(cluster, gateway_index=1).restated_orders == {}


def test_cancel_after_a_crash_does_not_take_the_account_from_a_later_login(fix_adapter):
    log_out_with_pending_cancel(fix_adapter)
    fix_adapter.stop_process()
    fix_adapter.cluster.start_nodes()
    session = open_session(fix_adapter.cluster)
    fix_adapter.start_process()
    assert fix_adapter.stop_process(signal.SIGTERM) == 0
    session.enter_order(10)
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10, 2: 10}


def test_cancel_after_a_logout_does_not_take_the_account_from_a_later_login(fix_adapter):
    cluster = fix_adapter.cluster
    fix_adapter.stop_process()
    fix_adapter.command[fix_adapter.command.index("--gateways") + 1] = cluster.gateway_addresses[0]
    fix_adapter.start_process()
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    kill_nodes(cluster.gateways[:1])
    connection.send_message(make_mass_cancel("m"))
    connection.expect_message(MsgType="r")
    connection.log_out()
    session = open_session(cluster, gateway_index=1)
    session.enter_order(10)
    cluster.start_nodes()
    fix_adapter.wait_for_log_message("its next logon repeats them")
    session.enter_order(10)
    assert open_session(cluster).restated_orders == {1: 10, 2: 10, 3: 10}


def test_failover_does_not_take_the_account_from_a_later_login(fix_adapter):
    cluster = fix_adapter.cluster
    initiator = fix_adapter.start_initiator(ReconnectInterval=600).wait_for_logon()
    initiator.enter_order("a")
    with pause_adapter(fix_adapter):
        kill_nodes(cluster.gateways[:1])  # So the adapter gets no End of Session.
        session = open_session(cluster, gateway_index=1)
    wait_until(lambda: initiator.event_counts["logout"] > 0, "the end of the FIX session")
    session.enter_order(10)


def test_held_mass_cancel_survives_a_close(fix_adapter):
    open_session(fix_adapter.cluster).enter_order(10)
    stop_second_engine(fix_adapter.cluster)
    connection = log_on(fix_adapter)
    connection.send_message(make_mass_cancel("m"))
    connection.send_message(dict(MsgType=5))
    connection.socket.shutdown(socket.SHUT_WR)
    wait_for_empty_book(fix_adapter.cluster)


def test_resend_of_a_refused_order_is_not_executed(fix_adapter):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    kill_nodes(fix_adapter.cluster.gateways)
    fix_adapter.wait_for_log_message("lost gateway")
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=8, Text="unavailable")
    fix_adapter.cluster.start_nodes()
    connection.log_out()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(PossResend="Y") | make_order("a"))
    connection.expect_message(ExecType="I", OrdStatus=8, Text="unavailable")
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=8, OrdRejReason=6)


def test_resent_mass_cancel_is_not_repeated_from_an_old_state(fix_adapter, tmp_path):
    log_on(fix_adapter).log_out()
    shutil.copytree(fix_adapter.state_directory, tmp_path / "old")
    connection = log_on(fix_adapter, next_number=3)
    connection.send_message(make_mass_cancel("m"))
    connection.expect_message(MsgType="r")
    connection.enter_order("later")
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    shutil.copytree(tmp_path / "old", fix_adapter.state_directory)
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_gap_fill(3, 4)
    connection.resend_message(make_mass_cancel("m"), 4, format_time())
    assert "possible_duplicate" in connection.skip_to_message(MsgType="r").get("Text", "")


def test_resends_are_not_executed_before_the_first_recovery(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_mass_cancel("m"))
    connection.expect_message(MsgType="r")
    connection.enter_order("later")
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    stop_second_engine(fix_adapter.cluster)
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_gap_fill(1, 2)
    connection.resend_message(make_mass_cancel("m"), 2, format_time())
    connection.resend_order("later", 3, format_time())
    assert "possible_duplicate" in connection.skip_to_message(MsgType="r").get("Text", "")
    connection.expect_message(ClOrdID="later", OrdRejReason=6)
    fix_adapter.cluster.start_nodes()
    connection.expect_message(ExecType="D", LeavesQty=10)


def store_lost_order(fix_adapter):
    """Leave the order "lost" in the stopped adapter's database, and in no gateway."""
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    # The adapter reads the order before it can notice that the gateways are silent.
    fix_adapter.process.send_signal(signal.SIGSTOP)
    for gateway in cluster.gateways:
        gateway.pause()
    connection.send_message(make_order("lost"))
    connection.send_message(make_order("lost"))
    fix_adapter.process.send_signal(signal.SIGCONT)
    if connection.expect_message(ExecType=8)["OrdRejReason"] != "6":
        pytest.skip("the host was so slow that the adapter had begun a failover")
    fix_adapter.stop_process()
    kill_nodes(cluster.gateways)
    cluster.start_nodes()
    return connection


@pytest.mark.parametrize(("is_filled", "symbol"),
                         [(False, SYMBOLS[0]), (True, SYMBOLS[1]), (True, SYMBOLS[0])])
def test_lost_order_is_not_taken_for_an_ouch_order_with_its_number(fix_adapter, is_filled, symbol):
    cluster = fix_adapter.cluster
    connection = store_lost_order(fix_adapter)
    if is_filled:
        open_session(cluster, 2).enter_order(10, side="S", symbol=symbol)
        assert open_session(cluster).execute_order(10, symbol=symbol).order_id == 1
    else:
        assert open_session(cluster).enter_order(10) == 1
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    if is_filled:
        connection.expect_message(Headline="unknown_execution")
    if is_filled and symbol == SYMBOLS[0]:  # The execution has every term of the lost order.
        connection.expect_message(ExecType=3, ClOrdID="lost", CumQty=0, Text="outcome_unknown")
    else:
        connection.expect_message(ExecType=8, ClOrdID="lost", CumQty=0)


def test_drained_gateway_does_not_hide_an_ouch_login(fix_adapter):
    cluster = fix_adapter.cluster
    connection = store_lost_order(fix_adapter)
    cluster.run_command("drain", "gateway-0")
    open_session(cluster, 2, gateway_index=1).enter_order(10, side="S")
    assert open_session(cluster, gateway_index=1).execute_order(10).order_id == 1
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ExecType=3, ClOrdID="lost", CumQty=0, Text="outcome_unknown")


def test_lost_order_does_not_get_the_execution_of_another_fix_login(fix_adapter):
    cluster = fix_adapter.cluster
    password = RiskDesk(cluster).fetch_json("login create SECOND 1")["password"]
    connection = store_lost_order(fix_adapter)
    open_session(cluster, 2).enter_order(10, side="S")
    fix_adapter.start_process()
    other_connection = RawConnection(fix_adapter)
    other_connection.username, other_connection.password = "SECOND", password
    other_connection.send_logon().expect_message(MsgType="A")
    assert other_connection.enter_order("other")["OrderID"] == "SECOND-1"
    other_connection.expect_message(ExecType="F", CumQty=10)
    other_connection.log_out()
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ExecType=3, ClOrdID="lost", CumQty=0, Text="outcome_unknown")


@pytest.mark.parametrize("answer", [b"\x00\x02JS", b""], ids=["login_rejected", "timeout"])
def test_failed_gateway_login_does_not_hide_an_ouch_login(fix_adapter, answer):
    cluster = fix_adapter.cluster
    connection = store_lost_order(fix_adapter)
    open_session(cluster, 2).enter_order(10, side="S")
    assert open_session(cluster).execute_order(10).order_id == 1
    with socket.create_server((fix_adapter.host, 0)) as mock_gateway:
        mock_gateway.settimeout(TIMEOUT_SECONDS)
        addresses = ["%s:%d" % mock_gateway.getsockname(), *cluster.gateway_addresses]
        fix_adapter.command[fix_adapter.command.index("--gateways") + 1] = ",".join(addresses)
        fix_adapter.start_process()
        connection = RawConnection(fix_adapter, connection.next_number).send_logon()
        gateway_socket, _ = mock_gateway.accept()
    with gateway_socket:
        assert gateway_socket.recv(1024)
        gateway_socket.sendall(answer)
        connection.expect_message(MsgType="A")
    connection.expect_message(Headline="unknown_execution")


def log_out_unanswered(fix_adapter, connection, *requests):
    """The adapter reads `requests` and the Logout at once, and so applies none of their reports."""
    connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with pause_adapter(fix_adapter):
        for fields in [*requests, dict(MsgType=5)]:
            connection.send_message(fields)
    if connection.receive_message()["MsgType"] != "5":
        pytest.skip("the host was so slow that the adapter read the messages separately")


def start_without_stored_epoch(fix_adapter):
    path = fix_adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("UPDATE logins SET exclusive_epoch = 0; "
                               "UPDATE identity SET value = ~value")
    fix_adapter.start_process()


def test_executed_order_is_not_entered_again_without_a_stored_epoch(fix_adapter):
    connection = store_lost_order(fix_adapter)
    open_session(fix_adapter.cluster, 2).enter_order(20, side="S")
    state_directory = fix_adapter.state_directory
    saved_directory = state_directory.rename(state_directory.with_name("saved_fix"))
    fix_adapter.start_process()  # A second adapter, which reuses the UserRefNum of "lost".
    other_connection = log_on(fix_adapter)
    other_connection.enter_order("buy")
    other_connection.expect_message(ExecType="F", CumQty=10)
    fix_adapter.stop_process()
    shutil.rmtree(state_directory)
    saved_directory.rename(state_directory)
    start_without_stored_epoch(fix_adapter)
    connection = log_on(fix_adapter, connection.next_number)
    connection.skip_to_message(ClOrdID="lost", Text="outcome_unknown")
    connection.send_message(dict(PossResend="Y") | make_order("buy"))
    assert "possible_duplicate" in connection.skip_to_message(ClOrdID="buy").get("Text", "")


def log_on_after_fill_without_stored_epoch(fix_adapter):
    """The unanswered order "a" fills, and the database is as after a conversion from version 2."""
    seller = open_session(fix_adapter.cluster, 2)
    seller.enter_order(10, side="S")
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    log_out_unanswered(fix_adapter, connection, make_order("a"))
    seller.expect_report(Executed)
    fix_adapter.stop_process()
    start_without_stored_epoch(fix_adapter)
    return log_on(fix_adapter, connection.next_number)


@pytest.mark.xfail(reason="tokens-4: a converted database has no epoch",
                   raises=pytest.fail.Exception, strict=True)
def test_resend_is_entered_after_a_fill_without_a_stored_epoch(fix_adapter):
    connection = log_on_after_fill_without_stored_epoch(fix_adapter)
    connection.skip_to_message(ClOrdID="a", LeavesQty=0)
    connection.send_message(dict(PossResend="Y") | make_order("b"))
    report = connection.expect_message(ClOrdID="b")
    if "possible_duplicate" in report.get("Text", ""):
        pytest.fail("the resent order got possible_duplicate")
    assert report["ExecType"] == "0"


@pytest.mark.xfail(reason="tokens-4: a converted database has no epoch",
                   raises=pytest.fail.Exception, strict=True)
def test_own_fill_is_a_trade_without_a_stored_epoch(fix_adapter):
    connection = log_on_after_fill_without_stored_epoch(fix_adapter)
    report = connection.skip_to_message(ClOrdID="a", LeavesQty=0)
    if report.get("Text") == "outcome_unknown":
        pytest.fail("the filled order got outcome_unknown")
    assert report["ExecType"] == "F"


@pytest.mark.parametrize("has_restart", [False, True])
def test_adapters_own_login_after_a_logout_leaves_an_execution_certain(fix_adapter, has_restart):
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.enter_order("other", Symbol=SYMBOLS[1])
    stop_second_engine(cluster)  # The cancel keeps the adapter's gateway session alive.
    log_out_unanswered(fix_adapter, connection, make_cancel("c", "other", Symbol=SYMBOLS[1]),
                       make_order("a"))
    wait_for_value(lambda: max(cluster.fetch_metrics("engine-0", "engine_open_orders")), 1)
    kill_nodes(cluster.gateways[:1])
    cluster.start_nodes()
    wait_until(lambda: fix_adapter.fetch_metric("fix_recoveries_total") >= 2)
    if has_restart:
        fix_adapter.stop_process(signal.SIGTERM)
        fix_adapter.start_process()
    open_session(cluster, 2).execute_order(10, side="S")
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType=0, ClOrdID="a")
    connection.expect_message(ExecType="F", ClOrdID="a", CumQty=10)


@pytest.mark.parametrize("event", ["unanswered_login", "kill", "copy_of_state"])
def test_only_another_client_makes_an_execution_ambiguous(fix_adapter, tmp_path, event):
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    if event == "kill":
        RiskDesk(cluster).apply_action("account kill 1")
        balance = int(float(RiskDesk(cluster).fetch_json("account show 1")["balance"]))
        RiskDesk(cluster).apply_action(f"account withdraw 1 {balance - 10_000}")
        RiskDesk(cluster).apply_action("account reinstate 1")
        # The balance check waits for the new epoch, and its reject causes no query of that epoch.
        connection.send_message(make_order("rejected", OrderQty=999_999))
        connection.expect_message(ExecType=8, Text="insufficient_balance")
    log_out_unanswered(fix_adapter, connection, make_order("a"))
    wait_for_value(lambda: max(cluster.fetch_metrics("engine-0", "engine_open_orders")), 1)
    if event == "unanswered_login":  # It takes an epoch, but gets no end marker.
        stop_second_engine(cluster)
        connection = log_on(fix_adapter, connection.next_number)
        wait_until(lambda: max(cluster.fetch_metrics("sequencer",
                                                     "sequencer_epoch_grants_total")) >= 2)
        fix_adapter.stop_process()
        cluster.start_nodes()
        fix_adapter.start_process()
    elif event == "copy_of_state":
        fix_adapter.stop_process()
        original_directory = fix_adapter.state_directory.rename(tmp_path / "original")
        shutil.copytree(original_directory, fix_adapter.state_directory)
        fix_adapter.start_process()
        log_on(fix_adapter, connection.next_number).expect_message(ExecType=0)
        fix_adapter.stop_process()
        shutil.rmtree(fix_adapter.state_directory)
        original_directory.rename(fix_adapter.state_directory)
        fix_adapter.start_process()
    open_session(cluster, 2).execute_order(10, side="S")
    connection = log_on(fix_adapter, connection.next_number)
    if event == "copy_of_state":
        connection.expect_message(Headline="unknown_execution")
    else:
        connection.expect_message(ExecType=0, ClOrdID="a")
        connection.expect_message(ExecType="F", ClOrdID="a", CumQty=10)


def read_stored_epoch(fix_adapter):
    """Reads a copy of the database, which the adapter has locked."""
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(fix_adapter.state_directory, directory, dirs_exist_ok=True)
        with contextlib.closing(sqlite3.connect(f"{directory}/fix.sqlite")) as database:
            return database.execute("SELECT exclusive_epoch FROM logins").fetchone()[0]


@pytest.mark.parametrize("is_reinstated", [False, True])
def test_unanswered_order_gets_its_execution_from_before_an_ouch_login(fix_adapter, is_reinstated):
    cluster = fix_adapter.cluster
    seller = open_session(cluster, 2)
    seller.enter_order(10, side="S")
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    if is_reinstated:  # The session then has a later epoch than its end marker.
        first_epoch = read_stored_epoch(fix_adapter)
        connection.enter_order("killed", Price=99)
        RiskDesk(cluster).apply_action("account kill 1")
        RiskDesk(cluster).apply_action("account reinstate 1")
        connection.expect_message(ExecType=4, ClOrdID="killed")
        connection.enter_order("first", Price=99)  # The adapter then queries the epoch.
        wait_until(lambda: read_stored_epoch(fix_adapter) > first_epoch)
    log_out_unanswered(fix_adapter, connection, make_order("a"))
    seller.expect_report(Executed, quantity=10)
    wait_until(lambda: RiskDesk(cluster).fetch_json("account show 1")["filled"] != "0.0000")
    open_session(cluster)
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType=0, ClOrdID="a")
    connection.expect_message(ExecType="F", ClOrdID="a", CumQty=10)


def test_restated_order_has_its_own_order_id_and_true_average_price(fix_adapter):
    cluster = fix_adapter.cluster
    connection = log_on(fix_adapter)
    connection.send_message(make_order("rejected", Price=111))
    rejected_id = connection.expect_message(ExecType=8)["OrderID"]
    connection.log_out()
    seller = open_session(cluster, 2)
    seller.enter_order(9, side="S", price=parse_price("95"))
    assert open_session(cluster).enter_order(10) == 1
    connection = log_on(fix_adapter, connection.next_number)
    assert connection.skip_to_message(ExecType="D", CumQty=9)["OrderID"] != rejected_id
    seller.send_order(1, side="S")
    connection.expect_message(ExecType="F", CumQty=10, AvgPx="95.50000000")


def test_executions_of_the_day_are_reported_once_after_the_state_is_lost(fix_adapter):
    seller = open_session(fix_adapter.cluster, 2)
    seller.enter_order(1, side="S")
    open_session(fix_adapter.cluster).execute_order(1)
    roll_day(fix_adapter.cluster, open_session(fix_adapter.cluster, 3))
    connection = log_on(fix_adapter)
    connection.expect_message(Headline="history_unavailable")
    connection.enter_order("a")
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    match_number = open_session(fix_adapter.cluster, 2).execute_order(4, side="S").match_number
    fix_adapter.start_process()
    connection = log_on(fix_adapter)
    connection.send_message(make_status_request("OUCH-1"))
    connection.expect_message(Headline="history_unavailable")
    assert connection.receive_message().get("Text", "").endswith(
        f"executed 4 at 100.0000 in match {match_number}, as a buy of {SYMBOLS[0]}")
    connection.expect_message(ExecType="D", CumQty=4, AvgPx="100.00000000")
    connection.expect_message(ExecType="I")
    connection.log_out()
    log_on(fix_adapter, connection.next_number).wait_until_recovered()


@pytest.mark.parametrize("has_earlier_execution", [False, True])
@pytest.mark.parametrize("has_new_generation", [False, True])
def test_lost_state_is_reported_if_an_earlier_day_may_have_executions(
        fix_adapter, has_earlier_execution, has_new_generation):
    cluster = fix_adapter.cluster
    log_on(fix_adapter).enter_order("a")
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    seller = open_session(cluster, 2)
    if has_earlier_execution:
        seller.execute_order(4, side="S")
    roll_day(cluster, seller)
    if has_new_generation:
        cluster.run_command("down")
        cluster.run_command("new-generation", "--accept-data-loss")
        cluster.start_nodes()
    open_session(cluster, 2).enter_order(1, side="S")
    open_session(cluster).execute_order(1)
    fix_adapter.start_process()
    connection = log_on(fix_adapter)
    if has_earlier_execution or has_new_generation:
        connection.expect_message(Headline="history_unavailable")
    connection.expect_message(Headline="unknown_execution")
    connection.wait_until_recovered()


@pytest.fixture
def proxied_adapter(fix_adapter):
    """An adapter whose gateway never learns that one of its connections has closed.

    `filter_output(connection, data)` returns the bytes to forward for the gateway's `data`.
    """
    fix_adapter.filter_output = lambda connection, data: data
    host, port = fix_adapter.cluster.gateway_addresses[0].split(":")
    listener = socket.create_server((host, 0))
    sockets = [listener]
    stop_event = threading.Event()

    def forward_data():
        peers = {}
        while not stop_event.is_set():
            for source in select.select([listener, *peers], [], [], 0.05)[0]:
                if source is listener:
                    client, server = listener.accept()[0], socket.create_connection((host, port))
                    sockets.extend([client, server])
                    peers |= {client: server, server: client}
                elif source in peers:
                    with contextlib.suppress(ConnectionError):
                        if data := source.recv(1 << 16):
                            if source in sockets[2::2]:  # The connections to the gateway.
                                data = fix_adapter.filter_output(source, data)
                            peers[source].sendall(data)
                            continue
                    del peers[peers.pop(source)]

    thread = threading.Thread(target=forward_data)
    thread.start()
    try:
        fix_adapter.stop_process()
        address_index = fix_adapter.command.index("--gateways") + 1
        fix_adapter.command[address_index] = f"{host}:{listener.getsockname()[1]}"
        fix_adapter.start_process()
        yield fix_adapter
    finally:
        stop_event.set()
        thread.join()
        for entry in sockets:
            entry.close()


def set_cancel_on_disconnect(cluster, value):
    RiskDesk(cluster).apply_action(f"login update U00001 --cancel-on-disconnect {value}")


@pytest.mark.parametrize("has_crash", [False, True])
def test_next_logon_completes_cancel_on_disconnect(proxied_adapter, has_crash):
    set_cancel_on_disconnect(proxied_adapter.cluster, "true")
    connection = log_on(proxied_adapter)
    connection.enter_order("a")
    if has_crash:
        connection.acknowledge_reports()
        proxied_adapter.stop_process()
        proxied_adapter.start_process()
    else:
        connection.log_out()
    connection = log_on_with_reset(proxied_adapter)
    connection.expect_message(ExecType=4, ClOrdID="a")
    wait_for_empty_book(proxied_adapter.cluster)


@pytest.mark.parametrize("has_crash", [False, True])
def test_next_logon_completes_cancel_on_disconnect_while_an_engine_is_down(proxied_adapter,
                                                                           has_crash):
    cluster = proxied_adapter.cluster
    set_cancel_on_disconnect(cluster, "true")
    connection = log_on(proxied_adapter)
    connection.enter_order("a")
    stop_second_engine(cluster)
    if has_crash:
        proxied_adapter.stop_process()
        proxied_adapter.start_process()
    else:
        connection.log_out()
    connection = log_on_with_reset(proxied_adapter)
    wait_for_empty_book(cluster)
    cluster.start_nodes()
    assert connection.skip_to_message(ExecType=4, ClOrdID="a")["Text"] == "system"


def create_desk_login(cluster):
    """Create a second login for account 1."""
    cluster.passwords["DESK"] = RiskDesk(cluster).apply_action("login create DESK 1")["password"]


def test_cancel_on_disconnect_covers_a_logon_without_an_end_marker(proxied_adapter):
    """The second Logon takes the order from another client, so the third must cancel it."""
    cluster = proxied_adapter.cluster
    set_cancel_on_disconnect(cluster, "true")
    create_desk_login(cluster)
    connection = log_on(proxied_adapter)
    connection.enter_order("a")
    assert open_session(cluster, "DESK").restated_orders == {1: 10}
    connection.expect_message(MsgType=5)
    stop_second_engine(cluster)
    connection = log_on_with_reset(proxied_adapter)
    connection.send_message(dict(MsgType=5))
    connection.skip_to_message(MsgType=5)
    assert max(cluster.fetch_metrics("engine-0", "engine_open_orders")) == 1
    connection = log_on_with_reset(proxied_adapter)
    wait_for_empty_book(cluster)


def expect_open_order(connection, client_order_id):
    connection.enter_order("barrier")  # Its New follows the answer to any earlier cancel.
    connection.send_message(make_status_request(client_order_id))
    connection.expect_message(ExecType="I", OrdStatus=0)


def test_logon_keeps_the_orders_of_a_session_without_cancel_on_disconnect(fix_adapter):
    set_cancel_on_disconnect(fix_adapter.cluster, "true")
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.log_out()
    set_cancel_on_disconnect(fix_adapter.cluster, "false")
    connection = log_on_with_reset(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    set_cancel_on_disconnect(fix_adapter.cluster, "true")
    expect_open_order(log_on_with_reset(fix_adapter), "a")


def test_cancel_on_disconnect_spares_the_orders_that_another_login_has_taken(fix_adapter):
    cluster = fix_adapter.cluster
    set_cancel_on_disconnect(cluster, "true")
    create_desk_login(cluster)
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.acknowledge_reports()
    assert open_session(cluster, "DESK").restated_orders == {1: 10}
    connection.expect_message(MsgType=5)
    expect_open_order(log_on_with_reset(fix_adapter), "a")


@pytest.mark.parametrize("has_takeover", [False, True])
def test_overdue_end_marker_spares_the_orders_that_no_disconnect_cancels(fix_adapter, has_takeover):
    cluster = fix_adapter.cluster
    set_cancel_on_disconnect(cluster, "true" if has_takeover else "false")
    create_desk_login(cluster)
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    if has_takeover:
        connection.acknowledge_reports()
        assert open_session(cluster, "DESK").restated_orders == {1: 10}
        connection.expect_message(MsgType=5)
    else:
        connection.log_out()
    stop_second_engine(cluster)
    connection = log_on_with_reset(fix_adapter)
    connection.send_message(make_status_request("a"))
    connection.expect_message(MsgType="j")  # After kHoldTimeout, long after the restatement.
    assert max(cluster.fetch_metrics("engine-0", "engine_open_orders")) == 1


def make_restatement_filter(last_message_type):
    """Forward the reports through the first of `last_message_type` in one write, and no others."""
    inputs, reports, truncated_connections = {}, {}, set()

    def filter_output(connection, data):
        data, output = inputs.get(connection, b"") + data, b""
        while len(data) >= (size := 2 + int.from_bytes(data[:2], "big")):
            packet, data = data[:size], data[size:]
            if packet[2:3] != soup.SEQUENCED_DATA:
                output += packet
            elif connection not in truncated_connections:
                reports[connection] = reports.get(connection, b"") + packet
                if packet[3:4] == last_message_type:
                    output += reports[connection]
                    truncated_connections.add(connection)
        inputs[connection] = data
        return output

    return filter_output


@pytest.mark.parametrize("last_message_type", [b"E", b"A"])
def test_slow_replay_spares_the_orders_of_an_unseen_takeover(proxied_adapter, last_message_type):
    cluster = proxied_adapter.cluster
    set_cancel_on_disconnect(cluster, "true")
    create_desk_login(cluster)
    connection = log_on(proxied_adapter)
    connection.enter_order("a")
    assert open_session(cluster, "DESK").restated_orders == {1: 10}
    connection.expect_message(MsgType=5)
    proxied_adapter.stop_process()
    open_session(cluster, 2).execute_order(4, side="S")
    proxied_adapter.filter_output = make_restatement_filter(last_message_type)
    proxied_adapter.start_process()
    connection = log_on_with_reset(proxied_adapter)
    connection.send_message(make_status_request("a"))
    connection.skip_to_message(MsgType="j")  # After kHoldTimeout, long after the restatement.
    assert max(cluster.fetch_metrics("engine-0", "engine_open_orders")) == 1
