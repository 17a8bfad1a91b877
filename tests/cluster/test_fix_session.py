"""Logon, limits and startup errors of `kestrel-fix`, seen through a raw socket."""

import contextlib
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import time

import pytest

from support.cluster import kill_nodes
from support.fix import (Adapter, DropCopy, RawConnection, check_fields, format_time, log_on,
                         log_on_with_reset, make_cancel, make_order, make_status_request,
                         open_connections, pause_adapter, sell_single_shares)
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value, wait_until


def test_refused_logons_name_the_cause_and_change_nothing(fix_adapter):
    log_on(fix_adapter).log_out()
    for fields, expected_text in [
        (dict(Password="wrong"), "rejected the username or password"),
        (dict(Password=None), "rejected the username or password"),
        (dict(Password=fix_adapter.cluster.passwords["U00002"]), "rejected the username"),
        (dict(Password="x" * 11), "Password (554)"),
        (dict(Username="U00002"), "Username (553)"),
        (dict(Username="u00001", SenderCompID="u00001"), "upper case"),
        (dict(TargetCompID="OTHER"), "TargetCompID (56)"),
        (dict(HeartBtInt=0), "HeartBtInt (108)"),
        (dict(MsgType="D"), "MsgType (35)"),
        (dict(SendingTime=format_time(-200)), "SendingTime (52)"),
        (dict(SendingTime=None), "SendingTime (52)"),
        (dict(EncryptMethod=1), "EncryptMethod (98)"),
        (dict(MsgSeqNum=7), "MsgSeqNum (34)"),
        (dict(TestMessageIndicator="Y"), "TestMessageIndicator (464)"),
        (dict(Symbol="X"), "Symbol (55)"),
        (dict(RawDataLength=10**9, RawData="x"), "RawData (96)"),
    ]:
        connection = RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y", **fields)
        assert expected_text in connection.expect_message(MsgType=5)["Text"]
        assert connection.receive_message() is None
        fix_adapter.wait_for_log_message(expected_text)
    connection = RawConnection(fix_adapter, next_number=3).send_logon(Password="wrong")
    assert connection.receive_message() is None
    log_on(fix_adapter, next_number=3, MsgSeqNum=3)


def test_logon_with_a_low_sequence_number_does_not_take_the_account(fix_adapter):
    log_on(fix_adapter).log_out()
    session = open_session(fix_adapter.cluster)
    assert RawConnection(fix_adapter).send_logon().receive_message() is None
    fix_adapter.wait_for_log_message("MsgSeqNum too low, expecting 3 but received 1")
    session.enter_order(1)
    log_on(fix_adapter, next_number=3, MsgSeqNum=3)


def test_one_of_two_simultaneous_logons_keeps_its_session(fix_adapter):
    for login in range(1, 6):
        fix_adapter.process.send_signal(signal.SIGSTOP)
        connections = [RawConnection(fix_adapter, login=login).send_logon() for _ in range(2)]
        fix_adapter.process.send_signal(signal.SIGCONT)
        [connection] = [connection for connection in connections if connection.receive_message()]
        connection.enter_order("a")


def test_invalid_reset_within_a_session_keeps_the_stored_messages(fix_adapter):
    connection = log_on(fix_adapter)
    number = connection.enter_order("a")["MsgSeqNum"]
    connection.acknowledge_reports()
    connection.send_logon(MsgSeqNum=1, ResetSeqNumFlag="Y", SendingTime=format_time(-200))
    connection.expect_message(MsgType=5)
    connection = log_on(fix_adapter, connection.next_number - 1,
                        MsgSeqNum=connection.last_number + 1)
    connection.send_message(dict(MsgType=2, BeginSeqNo=number, EndSeqNo=number))
    connection.expect_message(ClOrdID="a", PossDupFlag="Y")


def test_failed_logons_are_throttled(fix_adapter):
    start_time = time.monotonic()
    for _ in range(7):
        assert RawConnection(fix_adapter).send_logon(Password="wrong").receive_message() is None
    assert time.monotonic() - start_time >= 2
    log_on(fix_adapter)


def test_messages_are_validated_against_the_dictionary(fix_adapter):
    connection = log_on(fix_adapter)
    for index, (suffix, expected_tag, expected_reason) in enumerate([
        ("0=x|", 0, 0),
        ("999=x|", 999, 0),
        ("5000=x|", 5000, 0),
        ("112=x|", 112, 2),
        ("58=|", 58, 4),
        ("21=4|", 21, 5),
        ("126=20270101|", 126, 6),
        ("55=SYM001|", 55, 13),
        ("50=DESK|", 50, 14),
        ("454=2|455=A|456=4|", 454, 16),
        *((f"{length}355=abc|", 355, 6)
          for length in ["", "354=2|", "354=-9|", "354=x|", "354=11|", f"354={2**31 - 1}|"]),
    ]):
        connection.send_message(make_order("a"), suffix.replace("|", "\x01"))
        connection.expect_message(MsgType=3, RefSeqNum=index + 2, RefTagID=expected_tag,
                                  SessionRejectReason=expected_reason)
        fix_adapter.wait_for_log_message(f"message {index + 2} was rejected")
    connection.send_message(dict(MsgType="*"))
    connection.expect_message(MsgType=3, SessionRejectReason=11)
    suffix = "454=2|455=A|456=4|455=B|456=1|354=9|355=|10=000|x|"
    connection.send_message(make_order("a"), suffix.replace("|", "\x01"))
    connection.expect_message(ExecType=0, ClOrdID="a")


def test_missing_header_fields_and_large_integers_are_rejected(fix_adapter):
    connection = log_on(fix_adapter)
    for name, tag in dict(SenderCompID=49, SendingTime=52, TargetCompID=56).items():
        connection.send_message({name: None} | make_order("a"))
        connection.expect_message(MsgType=3, RefTagID=tag, SessionRejectReason=1)
    for suffix, expected_reason in [(f"{2**32 + 44}=100|", 0),
                                    (f"454={2**32 + 1}|455=A|456=4|", 6)]:
        connection.send_message(make_order("a", Price=None), suffix.replace("|", "\x01"))
        connection.expect_message(MsgType=3, SessionRejectReason=expected_reason)
    connection.enter_order(2**64)
    connection.send_message(dict(MsgSeqNum=2**32 + connection.next_number) | make_order("a"))
    connection.expect_message(MsgType=5)


def test_answers_echo_references_and_reverse_the_route(fix_adapter):
    connection = log_on(fix_adapter)
    header = dict(OnBehalfOfCompID="FUND", SenderSubID="DESK")
    route = dict(DeliverToCompID="FUND", TargetSubID="DESK")
    references = dict(Account=connection.username, SecondaryClOrdID="s")
    for fields, expected_fields in [
        (make_order("a"), dict(ExecType=0)),
        (make_order("b", OrdType=3, StopPx=99), dict(ExecType=8, StopPx=99, OrderQty=10)),
        (make_order("c", MsgType="G", OrigClOrdID="unknown"), dict(MsgType=9)),
        (make_status_request("a", OrdStatusReqID="r"), dict(OrdStatusReqID="r", ExecID=0)),
        (make_status_request("x", OrdStatusReqID="r"), dict(OrdStatusReqID="r", OrdRejReason=5)),
    ]:
        connection.send_message(header | fields | references)
        connection.expect_message(**route, **references, **expected_fields)
    connection.send_message(header | make_order("d", Symbol=None))
    connection.expect_message(MsgType="j", BusinessRejectRefID="d", **route)


def test_heartbeats_continue_while_a_request_is_held(fix_adapter):
    connection = RawConnection(fix_adapter).send_logon(HeartBtInt=1)
    connection.expect_message(MsgType="A")
    connection.send_message(make_order("a"))
    while connection.receive_message()["MsgType"] != "8":
        connection.send_message(dict(MsgType=0))
    kill_nodes(fix_adapter.cluster.gateways)
    fix_adapter.wait_for_log_message("lost gateway")
    connection.send_message(make_order("b"))
    connection.send_message(dict(MsgType=1, TestReqID="held"))
    test_ids = []
    while (message := connection.receive_message())["MsgType"] in "01":
        test_ids.append(message.get("TestReqID"))
    assert message["Text"] == "unavailable"
    assert "held" in test_ids and None in test_ids
    connection.send_message(dict(MsgType=1, TestReqID="last"))
    while (test_id := connection.receive_message().get("TestReqID")) != "last":
        assert test_id != "held", "the TestRequest was answered twice"


def test_long_resend_is_complete_and_precedes_new_messages(fix_adapter):
    connection = log_on(fix_adapter)
    order_count = 1500
    for index in range(order_count):
        connection.send_message(make_order(index, OrderQty=1))
    numbers = [connection.expect_message(ExecType=0)["MsgSeqNum"] for _ in range(order_count)]
    connection.acknowledge_reports()
    last_number = connection.last_number
    connection.send_message(dict(MsgType=2, BeginSeqNo=1, EndSeqNo=0))
    connection.send_message(make_order("last"))
    next_number = 1
    while next_number <= last_number:
        message = connection.expect_message(MsgSeqNum=next_number, PossDupFlag="Y")
        next_number = int(message.get("NewSeqNo", next_number + 1))
        if message["MsgType"] != "4":
            index = order_count - len(numbers)
            check_fields(message, dict(ClOrdID=index, MsgSeqNum=numbers.pop(0)))
    assert not numbers
    assert "PossDupFlag" not in connection.expect_message(ClOrdID="last")


def test_many_messages_behind_a_gap_are_each_processed_once(fix_adapter):
    connection = log_on(fix_adapter)
    connection.next_number += 1
    order_count = 1000
    for index in range(1, order_count):
        connection.send_message(make_order(index, OrderQty=1))
    connection.expect_message(MsgType=2, BeginSeqNo=2, EndSeqNo=0)
    for index in range(order_count):
        connection.resend_order(index, index + 2, OrderQty=1)
    for index in range(order_count):
        connection.expect_message(ExecType=0, ClOrdID=index)
    connection.enter_order("last")


def test_second_connection_does_not_disturb_the_first(fix_adapter):
    connection = log_on(fix_adapter)
    RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y").expect_message(
        MsgType=5, Text="the login has another FIX connection")
    parties = "453=2|448=FIRM|447=D|452=1|448=TRADER|447=D|452=11|".replace("|", "\x01")
    connection.send_message(make_order("a"), parties)
    connection.expect_message(ExecType=0, MsgSeqNum=2)


def test_ouch_login_ends_the_fix_session(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=0)
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10}
    assert "another login" in connection.expect_message(MsgType=5)["Text"]


def test_session_ends_when_only_its_account_of_the_login_moves(fix_adapter):
    cluster = fix_adapter.cluster
    cluster.passwords["DESK"] = RiskDesk(cluster).apply_action("login create DESK 1 2")["password"]
    connection = log_on(fix_adapter, login="DESK")
    connection.enter_order("a", Account=1)
    open_session(cluster, 1, gateway_index=1)
    assert "another login" in connection.expect_message(MsgType=5)["Text"]


def test_logout_during_a_gap_does_not_skip_the_missing_request(fix_adapter):
    connection = log_on(fix_adapter)
    connection.next_number += 1
    connection.log_out()
    log_on(fix_adapter, connection.next_number).expect_message(MsgType=2, BeginSeqNo=2)


def test_resent_order_that_never_arrived_is_entered(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=0)
    connection.log_out()
    connection = log_on(fix_adapter, connection.next_number + 1)
    connection.resend_order("b", connection.expect_message(MsgType=2)["BeginSeqNo"])
    connection.expect_message(ExecType=0, ClOrdID="b")


@pytest.mark.parametrize("has_old_copy", [False, True])
def test_resend_makes_no_second_order_after_the_state_is_lost(fix_adapter, tmp_path, has_old_copy):
    log_on(fix_adapter).log_out()
    shutil.copytree(fix_adapter.state_directory, tmp_path / "old")
    connection = log_on(fix_adapter, next_number=3)
    connection.send_message(make_order("a"))
    execution_id = connection.expect_message(ExecType=0)["ExecID"]
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    if has_old_copy:
        shutil.copytree(tmp_path / "old", fix_adapter.state_directory)
    fix_adapter.start_process()

    connection = log_on(fix_adapter, connection.next_number)
    begin_number = connection.expect_message(MsgType=2)["BeginSeqNo"]
    connection.is_answering = False  # The answer would wait behind the gap.
    connection.resend_order("a", begin_number)
    assert connection.skip_to_message(ExecType="D", ClOrdID="OUCH-1")["ExecID"] != execution_id
    assert "possible_duplicate" in connection.skip_to_message(ExecType=8, OrdRejReason=6)["Text"]

    fix_adapter.stop_process()
    fix_adapter.start_process()
    connection = RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    for execution_type in "D8":
        connection.expect_message(ExecType=execution_type, PossResend="Y")
    connection.send_message(dict(PossResend="Y") | make_order("a"))
    connection.expect_message(ExecType=8, OrdRejReason=6)
    connection.send_message(make_order("b"))
    connection.expect_message(ExecType=0)
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10, 2: 10}


def test_malformed_and_oversized_input_closes_only_its_connection(fix_adapter):
    for data, expected_text in [(b"8=FIX.4.4\x019=x\x01", "BodyLength (9) is malformed"),
                                (b"8=FIX.4.4\x019=99999\x01" + b"x" * 5000, "exceeds 4096 bytes")]:
        connection = RawConnection(fix_adapter)
        connection.socket.sendall(data)
        assert connection.receive_message() is None
        fix_adapter.wait_for_log_message(expected_text)
    log_on(fix_adapter)


def test_order_that_cannot_be_stored_reaches_no_gateway(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=0)
    connection.acknowledge_reports()
    number = connection.next_number
    log_size = (fix_adapter.state_directory / "fix.sqlite-wal").stat().st_size
    resource.prlimit(fix_adapter.process.pid, resource.RLIMIT_FSIZE, (log_size, log_size))
    connection.send_message(make_order("b"))
    assert connection.receive_message() is None
    assert fix_adapter.process.wait(TIMEOUT_SECONDS) == 1
    fix_adapter.wait_for_log_message("cannot update")
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10}
    fix_adapter.start_process()
    log_on(fix_adapter, connection.next_number).expect_message(MsgType=2, BeginSeqNo=number)


def test_state_that_is_in_use_or_of_another_version_is_refused(fix_adapter):
    def read_startup_error():
        result = subprocess.run([*fix_adapter.command, "--port=0"], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        assert result.returncode == 1
        return result.stderr

    fix_adapter.stop_process()
    fix_adapter.start_process()  # The lock must not depend on a first write.
    assert "database is locked" in read_startup_error()
    fix_adapter.stop_process()
    path = fix_adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 7")
    assert "schema version is 7; expected 6" in read_startup_error()


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGTERM])
def test_signal_stops_the_adapter_once_its_cancels_have_taken_effect(fix_adapter, signal_number):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    kill_nodes(fix_adapter.cluster.gateways)
    connection.send_message(make_cancel("b", "a"))
    connection.send_message(dict(MsgType=1, TestReqID="behind"))
    connection.expect_message(MsgType=0, TestReqID="behind")
    fix_adapter.process.send_signal(signal_number)
    connection.expect_message(MsgType=5, Text="the adapter is stopping")
    fix_adapter.cluster.start_nodes()
    assert fix_adapter.process.wait(TIMEOUT_SECONDS) == 0
    assert open_session(fix_adapter.cluster).restated_orders == {}


@pytest.mark.parametrize("descriptor_limit, is_drop_copy, expected_text", [
    (264, False, "100 are open, the most that RLIMIT_NOFILE allows"),
    (1024, True, "400 are open, the most that kestrel-fix allows")])
def test_connection_limit_is_logged_with_its_source(fix_adapter, descriptor_limit, is_drop_copy,
                                                    expected_text):
    with contextlib.ExitStack() as stack:
        server = DropCopy(fix_adapter.cluster) if is_drop_copy else fix_adapter
        stack.callback(server.close)
        server.stop_process()
        server.command = ["prlimit", f"--nofile={descriptor_limit}", *server.command]
        server.start_process()
        for _ in range(401):
            stack.enter_context(RawConnection(server).socket)
        server.wait_for_log_message(expected_text)


def test_thousand_sessions_trade_through_a_gateway_crash(start_exchange):
    account_ids = range(1, 1001)
    cluster = start_exchange(account_ids=account_ids)
    with contextlib.closing(Adapter(cluster)) as adapter, open_connections(
            adapter, account_ids) as connections:
        for client_order_id in ["before", "after"]:
            for connection in connections:
                connection.send_message(make_order(client_order_id))
            for connection in connections:
                connection.expect_message(ExecType=0, ClOrdID=client_order_id)
            if client_order_id == "before":
                cluster.gateways[0].kill()
                wait_until(lambda: adapter.fetch_metric("fix_recoveries_total") >= 2000)
                wait_for_value(lambda: adapter.fetch_metric("fix_unready_sessions"), 0)
        assert adapter.fetch_metric("fix_sessions") == len(account_ids)


def test_default_address_is_loopback(fix_adapter):
    fix_adapter.stop_process()
    with subprocess.Popen([*fix_adapter.command, "--port=0"], stderr=subprocess.PIPE) as process:
        first_line = process.stderr.readline()
        process.terminate()
    assert b"listening on 127.0.0.1:" in first_line


BACKLOG_TRADE_COUNT = 4000


def log_on_with_output_backlog(fix_adapter):
    """Return a connection whose unread Trades exceed the buffers of both sockets."""
    connection = RawConnection(fix_adapter)
    connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.send_logon().expect_message(MsgType="A")
    # Each Trade echoes the reference.
    connection.enter_order("a", OrderQty=BACKLOG_TRADE_COUNT, SecondaryClOrdID="x" * 3000)
    sell_single_shares(open_session(fix_adapter.cluster, 2), BACKLOG_TRADE_COUNT)
    wait_until(lambda: fix_adapter.fetch_metric("fix_reports_total") > 1400)  # Over 4 MiB.
    wait_until(lambda: fix_adapter.fetch_metric("tcp_short_writes_total") > 2)
    return connection


def read_remaining_messages(connection):
    messages = []
    with contextlib.suppress(ConnectionResetError):
        while message := connection.receive_message():
            messages.append(message)
    return messages


def get_executed_quantities(messages):
    return [int(message["CumQty"]) for message in messages if message.get("ExecType") == "F"]


def expect_other_trades_after_reset(fix_adapter, received_count):
    """The client has the first `received_count` Trades, so only PossResend may repeat those."""
    connection = log_on_with_reset(fix_adapter)
    messages = []
    while received_count < BACKLOG_TRADE_COUNT:
        messages.append(message := connection.receive_message())
        for quantity in get_executed_quantities([message]):
            assert quantity == received_count + 1 or (
                quantity <= received_count and message.get("PossResend") == "Y")
            received_count = max(received_count, quantity)
    quantities = get_executed_quantities(messages)
    assert quantities == sorted(set(quantities))


@pytest.mark.parametrize("is_reading", [False, True])
@pytest.mark.parametrize("cause", ["logout", "sigterm", "sigkill", "shutdown"])
def test_reset_repeats_the_reports_that_were_not_delivered(fix_adapter, cause, is_reading):
    connection = log_on_with_output_backlog(fix_adapter)
    if cause == "logout":
        connection.send_message(dict(MsgType=5))
    elif cause == "shutdown":
        connection.socket.shutdown(socket.SHUT_WR)
    else:
        fix_adapter.process.send_signal(getattr(signal, cause.upper()))
    messages = read_remaining_messages(connection) if is_reading else []
    if is_reading and cause in ("logout", "sigterm"):
        assert messages[-1]["MsgType"] == "5"
    if cause.startswith("sig"):
        fix_adapter.process.wait(TIMEOUT_SECONDS)
        fix_adapter.start_process()
    else:
        fix_adapter.wait_for_log_message("is logged out" if cause == "logout" else "disconnected")
    if not is_reading:  # Take only what the client's TCP has acknowledged.
        connection.socket.shutdown(socket.SHUT_RDWR)
        messages = read_remaining_messages(connection)
    expect_other_trades_after_reset(fix_adapter, len(get_executed_quantities(messages)))


def test_undelivered_reports_outlast_a_logon_without_a_resend(fix_adapter):
    connection = log_on_with_output_backlog(fix_adapter)
    connection.is_answering = False
    connection.socket.shutdown(socket.SHUT_RDWR)
    received_count = len(get_executed_quantities(read_remaining_messages(connection)))
    fix_adapter.wait_for_log_message("disconnected")
    connection = log_on(fix_adapter, connection.next_number)
    connection.is_answering = False  # As a client that has a gap.
    connection.send_message(dict(MsgType=0))
    connection.skip_to_message(ExecType="F")
    connection.socket.close()
    wait_until(lambda: fix_adapter.fetch_metric("tcp_connections") == 0)
    expect_other_trades_after_reset(fix_adapter, received_count)


@pytest.mark.parametrize("text", [None, "end of day"])
def test_reset_repeats_no_report_after_a_logout_without_a_resend_request(fix_adapter, text):
    connection = log_on_with_output_backlog(fix_adapter)
    connection.socket.close()
    fix_adapter.wait_for_log_message("disconnected")
    connection = log_on(fix_adapter, connection.next_number)  # As a client that has no gap.
    connection.skip_to_message(ExecType="F", CumQty=BACKLOG_TRADE_COUNT)
    connection.send_message(dict(MsgType=5, Text=text))
    assert read_remaining_messages(connection)[-1]["MsgType"] == "5"
    log_on_with_reset(fix_adapter).wait_until_recovered()


def test_reset_repeats_no_report_that_a_resend_has_delivered(fix_adapter):
    connection = log_on_with_output_backlog(fix_adapter)
    connection.socket.close()
    fix_adapter.wait_for_log_message("disconnected")
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(MsgType=2, BeginSeqNo=3, EndSeqNo=0))
    quantities = set()
    while len(quantities) < BACKLOG_TRADE_COUNT:
        quantities.update(get_executed_quantities([connection.receive_message()]))
    connection.send_message(dict(MsgType=5))
    assert read_remaining_messages(connection)[-1]["MsgType"] == "5"
    log_on_with_reset(fix_adapter).wait_until_recovered()


@pytest.mark.parametrize("is_reset", [False, True])
def test_next_logon_gets_the_answers_that_followed_the_close(fix_adapter, is_reset):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.acknowledge_reports()
    connection.send_before_framing_error(make_order("a"), make_cancel("b", "a"))
    fix_adapter.wait_for_log_message("ClOrdID b was refused")
    connection = (log_on_with_reset(fix_adapter) if is_reset
                  else log_on(fix_adapter, connection.next_number))
    assert "connection_closed" in connection.expect_message(ClOrdID="a")["Text"]
    assert "PossResend" not in connection.expect_message(ClOrdID="b", MsgType=9)


@pytest.mark.parametrize("cause", ["logout", "crash", "reset"])
def test_reset_repeats_a_report_that_the_client_received_but_did_not_read(fix_adapter, cause):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.acknowledge_reports()
    open_session(fix_adapter.cluster, 2).execute_order(4, side="S")
    assert b"150=F" in connection.socket.recv(1 << 16, socket.MSG_PEEK)
    if cause == "logout":
        connection.send_message(dict(MsgType=5))  # Its segment acknowledges the Trade.
        fix_adapter.wait_for_log_message("is logged out")
    elif cause == "crash":
        fix_adapter.stop_process()
        fix_adapter.start_process()
    if cause == "reset":
        connection.next_number, connection.is_answering = 1, False
        connection.send_logon(ResetSeqNumFlag="Y").skip_to_message(MsgType="A")
    else:
        connection = log_on_with_reset(fix_adapter)
    connection.expect_message(ExecType="F", ClOrdID="a", PossResend="Y")


@pytest.mark.parametrize("fields", [dict(SendingTime="20000101-00:00:00"),
                                    dict(SenderCompID="OTHER")])
def test_no_order_enters_after_the_adapters_logout(fix_adapter, fields):
    open_session(fix_adapter.cluster, 2).enter_order(10, side="S")
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.socket.sendall(
        b"".join(map(connection.encode_message, [dict(MsgType=0) | fields, make_order("a")])))
    assert [message["MsgType"] for message in read_remaining_messages(connection)] == ["3", "5"]
    assert open_session(fix_adapter.cluster, 2).restated_orders == {1: 10}


def test_logon_directly_after_a_close_waits_for_the_old_sockets_backlog(fix_adapter):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    with pause_adapter(fix_adapter):
        connection.socket.sendall(  # Several reads.
            b"".join(connection.encode_message(dict(MsgType=0)) for _ in range(700)))
        connection.socket.close()
        connection = RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
