"""Sequence gaps, resends and input limits of `kestrel-fix`."""

import contextlib
import pathlib
import shutil
import signal
import socket
import sqlite3
import threading
import time

import pytest

from support.cluster import kill_nodes
from support.fix import (RawConnection, check_fields, format_time, log_on, log_on_with_reset,
                         make_cancel, make_mass_cancel, make_order, make_status_request,
                         pause_adapter, sell_single_shares)
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import sleep_until, wait_until


def open_gap(connection, size=1):
    """Skip `size` sequence numbers, and return the first."""
    first_number = connection.next_number
    connection.next_number += size
    connection.send_message(dict(MsgType=0))
    connection.expect_message(MsgType=2, BeginSeqNo=first_number)
    return first_number


def read_resident_bytes(process):
    return int(pathlib.Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * 4096


def test_messages_behind_a_partly_filled_gap_are_bounded(fix_adapter):
    connection = log_on(fix_adapter)
    number = open_gap(connection, size=2)
    connection.send_gap_fill(number, number + 1)
    initial_size = read_resident_bytes(fix_adapter.process)
    for _ in range(60_000):
        connection.send_message(dict(MsgType=0))
    connection.send_message(dict(MsgType=2, BeginSeqNo=1, EndSeqNo=1))  # Answered despite the gap.
    connection.skip_to_message(MsgType=4)
    assert read_resident_bytes(fix_adapter.process) - initial_size < 48 << 20
    connection.send_gap_fill(number + 1, number + 2)
    connection.send_message(dict(MsgType=4, NewSeqNo=connection.next_number + 1))
    connection.enter_order("a")


def test_reset_forgets_the_messages_behind_a_gap(fix_adapter):
    connection = log_on(fix_adapter, next_number=3)
    connection.send_gap_fill(connection.expect_message(MsgType=2)["BeginSeqNo"], 4)
    connection.next_number = 1
    connection.send_logon(ResetSeqNumFlag="Y").expect_message(MsgType="A")
    for client_order_id in "abc":
        connection.enter_order(client_order_id)


def test_mass_cancels_behind_a_gap_spare_later_orders(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("earlier")
    number = open_gap(connection)
    for fields in [make_mass_cancel("m1"), make_mass_cancel("m2"), make_order("later")]:
        connection.send_message(fields)
    connection.send_gap_fill(number, number + 1)
    messages = [connection.receive_message() for _ in range(4)]
    assert {message["ClOrdID"]: message.get("ExecType", "r") for message in messages} == dict(
        m1="r", m2="r", earlier="4", later="0")
    connection.send_message(make_status_request("later"))
    connection.expect_message(ExecType="I", OrdStatus=0)


def test_order_behind_a_gap_waits_for_a_failover(fix_adapter):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    number = open_gap(connection)
    connection.send_message(make_order("a"))
    start_time = time.monotonic()
    kill_nodes(fix_adapter.cluster.gateways)
    fix_adapter.wait_for_log_message("lost gateway")
    connection.send_gap_fill(number, number + 1)
    connection.send_message(dict(MsgType=1, TestReqID="behind"))
    message = connection.receive_message()
    # On a slow host, the hold's 5 s may have passed.
    assert message["MsgType"] == "0" or time.monotonic() - start_time >= 5


def test_oversized_message_is_rejected_and_the_session_continues(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    for size in [4100, 1 << 20]:
        connection.send_message(make_order("long", Text="x" * size))
        connection.expect_message(MsgType=3, RefSeqNum=connection.next_number - 1,
                                  Text="The message exceeds 4096 bytes")
    connection.send_message(make_cancel("b", "a"))
    connection.expect_message(ExecType=4)


def test_held_input_above_the_limit_is_delayed_and_not_refused(fix_adapter):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    kill_nodes(fix_adapter.cluster.gateways)
    fix_adapter.wait_for_log_message("lost gateway")
    order_count = 5000

    def send_orders():
        for index in range(order_count):
            connection.send_message(make_order(index, Text="x" * 3800))

    connection.is_answering = False  # An answer would race the thread for a MsgSeqNum.
    thread = threading.Thread(target=send_orders)
    thread.start()
    reports = (message for message in iter(connection.receive_message, None)
               if message["MsgType"] != "1")
    for index in range(order_count):
        check_fields(next(reports), dict(ClOrdID=index, Text="unavailable"))
    thread.join()


def test_slow_readers_heartbeats_and_cancels_are_processed(fix_adapter):
    connection = RawConnection(fix_adapter)
    connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.send_logon().expect_message(MsgType="A")
    # Each Trade echoes the reference, so that they exceed the socket's and the adapter's buffers.
    connection.enter_order("a", OrderQty=9000, SecondaryClOrdID="x" * 3000)
    sell_single_shares(open_session(fix_adapter.cluster, 2), 5000)
    connection.send_message(make_cancel("b", "a"))
    desk = RiskDesk(fix_adapter.cluster)
    wait_until(lambda: desk.fetch_json("account show 1")["reserved"] == "0.0000")
    assert connection.skip_to_message(ExecType=4)["CumQty"] == "5000"


def test_impossible_resend_ranges_get_no_gap_fill(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.acknowledge_reports()
    # Nothing is missing.
    connection.send_message(dict(MsgType=2, BeginSeqNo=connection.last_number + 1, EndSeqNo=0))
    for first_number, end_number, expected_tag in [(50, 60, 7), (2, 1, 16), (-1, 0, 7)]:
        connection.send_message(dict(MsgType=2, BeginSeqNo=first_number, EndSeqNo=end_number))
        connection.expect_message(MsgType=3, RefTagID=expected_tag)
    connection.enter_order("b")


@pytest.mark.parametrize("statement", ["UPDATE messages SET text = replace(text, '38=10', '38=11')",
                                       "DELETE FROM messages"])
def test_resend_names_a_corrupt_message_and_continues(fix_adapter, statement):
    connection = log_on(fix_adapter)
    numbers = [connection.enter_order(client_order_id)["MsgSeqNum"] for client_order_id in "abc"]
    connection.log_out()
    fix_adapter.stop_process()
    path = fix_adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(f"{statement} WHERE sequence_number = {numbers[1]}")
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(MsgType=2, BeginSeqNo=2, EndSeqNo=numbers[2]))
    connection.expect_message(MsgSeqNum=numbers[0], ClOrdID="a")
    connection.skip_to_message(MsgSeqNum=numbers[1], Headline="message_lost", PossDupFlag="Y")
    connection.skip_to_message(MsgSeqNum=numbers[2], ClOrdID="c")
    fix_adapter.wait_for_log_message(f"stored message {numbers[1]} of login U00001 is corrupt")


@pytest.mark.parametrize("has_resent", [False, True])
def test_stop_sends_no_logout_to_a_client_that_may_be_missing_messages(fix_adapter, has_resent):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    connection = log_on(fix_adapter, connection.next_number)
    connection.is_answering = False
    connection.expect_message(MsgType=1)
    if has_resent:
        connection.send_message(dict(MsgType=2, BeginSeqNo=2, EndSeqNo=0))
        connection.skip_to_message(MsgType=1)
    assert fix_adapter.stop_process(signal.SIGTERM) == 0
    if has_resent:
        connection.expect_message(MsgType=5)
    assert connection.receive_message() is None


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("has_old_copy", [False, True])
def test_reports_wait_for_a_logon_that_the_client_accepts(fix_adapter, tmp_path, is_reset,
                                                          has_old_copy):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.acknowledge_reports()
    shutil.copytree(fix_adapter.state_directory, tmp_path / "old")
    connection.log_out()
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    if has_old_copy:
        shutil.move(tmp_path / "old", fix_adapter.state_directory)
        open_session(fix_adapter.cluster, 2).execute_order(4, side="S")
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.is_answering = False
    connection.expect_message(MsgType=2)
    wait_until(lambda: fix_adapter.fetch_metric("fix_unready_sessions") == 0)
    connection.send_message(dict(MsgType=5))  # As an initiator does for a low MsgSeqNum.
    connection.skip_to_message(MsgType=5)

    if is_reset:
        connection = RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y")
        connection.expect_message(MsgType="A")
    else:
        connection = log_on(fix_adapter, connection.next_number)
        connection.send_gap_fill(connection.expect_message(MsgType=2)["BeginSeqNo"],
                                 connection.next_number)
    client_order_id = "a" if has_old_copy else "OUCH-1"
    connection.send_message(make_status_request(client_order_id))
    connection.expect_message(ExecType="F" if has_old_copy else "D", ClOrdID=client_order_id)
    connection.expect_message(ExecType="I", LeavesQty=6 if has_old_copy else 10)
    connection.log_out()
    log_on(fix_adapter, connection.next_number).wait_until_recovered()


@pytest.mark.parametrize("is_reset", [False, True])
@pytest.mark.parametrize("text", ["MsgSeqNum too low", "bad sequence number", None])
def test_no_report_follows_a_refused_logon(fix_adapter, text, is_reset):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    open_session(fix_adapter.cluster, 2).execute_order(4, side="S")
    connection = log_on(fix_adapter, connection.next_number)
    connection.is_answering = False
    connection.expect_message(MsgType=1)
    wait_until(lambda: fix_adapter.fetch_metric("fix_unready_sessions") == 0)
    connection.send_message(dict(MsgType=5, Text=text))
    connection.expect_message(MsgType=5)
    assert fix_adapter.stop_process(signal.SIGTERM) == 0
    fix_adapter.start_process()
    connection = (log_on_with_reset(fix_adapter) if is_reset
                  else log_on(fix_adapter, connection.next_number))
    assert "PossResend" not in connection.expect_message(ExecType="F", ClOrdID="a")
    connection.log_out()
    log_on_with_reset(fix_adapter).wait_until_recovered()


def disconnect_silently(fix_adapter, connection):
    connection.socket.close()
    wait_until(lambda: fix_adapter.fetch_metric("tcp_connections") == 0)


def expect_all_trades(connection, trade_count):
    for executed_quantity in range(1, trade_count + 1):
        connection.expect_message(ExecType="F", CumQty=executed_quantity)


def log_on_with_repeated_trades(fix_adapter, trade_count, **order_fields):
    connection = log_on(fix_adapter)
    connection.enter_order("a", OrderQty=trade_count, **order_fields)
    connection.log_out()
    sell_single_shares(open_session(fix_adapter.cluster, 2), trade_count)
    connection = log_on_with_reset(fix_adapter)
    connection.is_answering = False
    connection.skip_to_message(ExecType="F", CumQty=trade_count)
    disconnect_silently(fix_adapter, connection)
    return log_on_with_reset(fix_adapter)


def test_repeated_reports_wait_for_the_reader_and_keep_their_order(fix_adapter):
    trade_count = 8000
    # Each Trade echoes the reference, so that they exceed the socket's and the adapter's buffers.
    connection = log_on_with_repeated_trades(fix_adapter, trade_count, SecondaryClOrdID="x" * 3000)
    connection.expect_message(ExecType="F", CumQty=1, PossResend="Y")
    disconnect_silently(fix_adapter, connection)
    assert fix_adapter.fetch_metric("fix_reports_total") < 2 * trade_count
    expect_all_trades(log_on_with_reset(fix_adapter), trade_count)


def test_order_survives_a_slow_read_of_repeated_reports(fix_adapter):
    for account_id in (1, 2):
        RiskDesk(fix_adapter.cluster).apply_action("account deposit", account_id, 9_000_000)
    connection = log_on_with_repeated_trades(fix_adapter, 80_000)
    connection.send_message(make_order("b"))
    connection.send_message(make_cancel("c", "b"))
    start_time = time.monotonic()
    while (report := connection.receive_message())["ClOrdID"] == "a":
        sleep_until(start_time + int(report["CumQty"]) / 5000)  # Longer than a request may wait.
    assert (report["ExecType"], report.get("Text")) == ("0", None)


@pytest.mark.parametrize("has_second_reset", [False, True])
def test_requests_take_effect_before_repeated_reports_are_read(fix_adapter, has_second_reset):
    def fetch_open_order_count():
        return max(fix_adapter.cluster.fetch_metrics("engine-0", "engine_open_orders"))

    trade_count = 8000
    # Each Trade echoes the reference, so that they exceed the socket's and the adapter's buffers.
    connection = log_on_with_repeated_trades(fix_adapter, trade_count, SecondaryClOrdID="x" * 3000)
    wait_until(lambda: fetch_open_order_count() == 0)
    connection.send_message(make_order("b"))
    connection.send_message(make_cancel("c", "a"))
    wait_until(lambda: fetch_open_order_count() == 1)
    if has_second_reset:
        wait_until(lambda: fix_adapter.fetch_metric("fix_requests_total") == 3)
        disconnect_silently(fix_adapter, connection)
        connection = log_on_with_reset(fix_adapter)
    for executed_quantity in range(1, trade_count + 1):
        connection.expect_message(ExecType="F", CumQty=executed_quantity, PossResend="Y")
    assert "PossResend" not in connection.expect_message(MsgType=9, ClOrdID="c", CxlRejReason=0)
    connection.expect_message(ExecType=0, ClOrdID="b")


def test_report_survives_lost_answers_to_logons_with_a_reset(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    open_session(fix_adapter.cluster, 2).execute_order(4, side="S")
    reports = []
    for _ in range(2):  # The client sends only its Logon, as if the answer was lost.
        connection = log_on_with_reset(fix_adapter)
        connection.is_answering = False
        reports.append(connection.expect_message(ExecType="F"))
        connection.socket.shutdown(socket.SHUT_WR)
        wait_until(lambda: connection.receive_message() is None, "the close of the connection")
    assert [report.get("PossResend") for report in reports] == [None, "Y"]
    connection = log_on_with_reset(fix_adapter)
    connection.expect_message(ExecType="F", ExecID=reports[0]["ExecID"], PossResend="Y")
    connection.wait_until_recovered()
    connection.log_out()
    log_on_with_reset(fix_adapter).wait_until_recovered()


def test_pause_of_the_adapter_counts_as_neither_silence_nor_clock_skew(fix_adapter):
    """The simulator's pause does not reach the event loop, which reads the clocks."""
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    silent_connection = RawConnection(fix_adapter, login=2).send_logon(HeartBtInt=1)
    silent_connection.is_answering = False
    silent_connection.expect_message(MsgType="A")
    with pause_adapter(fix_adapter):
        connection.send_message(dict(SendingTime=format_time(-118)) | make_cancel("b", "a"))
        time.sleep(4)  # The message is then older than the limit of 120 s.
    assert silent_connection.receive_message()["MsgType"] != "5"
    silent_connection.send_message(dict(MsgType=1, TestReqID="alive"))
    silent_connection.skip_to_message(TestReqID="alive")
    connection.expect_message(ExecType=4, ClOrdID="b")


def test_reject_is_resent(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_cancel("b", "a"), suffix="5000=x\x01")
    text = connection.expect_message(MsgType=3)["Text"]
    connection.log_out()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(MsgType=2, BeginSeqNo=1, EndSeqNo=0))
    connection.expect_message(MsgType=4, NewSeqNo=2)
    connection.expect_message(MsgType=3, MsgSeqNum=2, PossDupFlag="Y", RefTagID=5000, Text=text)
    connection.expect_message(MsgType=4, MsgSeqNum=3, NewSeqNo=6)


def test_one_resend_answers_the_waiting_requests_that_it_covers(fix_adapter):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.acknowledge_reports()
    connection.socket.sendall(  # One round answers them, so no TestRequest comes between.
        b"".join(connection.encode_message(make_status_request(name)) for name in "abc"))
    a, b, c = (connection.expect_message(ClOrdID=name)["MsgSeqNum"] for name in "abc")
    connection.acknowledge_reports()
    ranges = [(b, b), (b, b), (b, c), (b, c), (c, c), (a, a)]
    requests = [dict(MsgType=2, BeginSeqNo=first, EndSeqNo=last) for first, last in ranges]
    connection.socket.sendall(b"".join(map(connection.encode_message, requests)))
    for number in [b, b, c, a]:
        connection.expect_message(MsgSeqNum=number)
    connection.send_message(requests[-1])  # It follows the resend, so it needs another.
    connection.expect_message(MsgSeqNum=a)


def test_closed_connection_builds_no_resend(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.acknowledge_reports()
    fix_adapter.stop_process()
    path = fix_adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("DELETE FROM messages")  # A resend then logs an error.
    fix_adapter.start_process()
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_before_framing_error(dict(MsgType=2, BeginSeqNo=2, EndSeqNo=2),
                                         make_cancel("b", "unknown"))
    fix_adapter.wait_for_log_message("ClOrdID b was refused")
    assert "corrupt or missing" not in fix_adapter.log_path.read_text()
