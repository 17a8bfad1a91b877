"""`kestrel-fix` across day rolls, new generations and restores."""

import contextlib
import datetime
import itertools
import shutil
import socket
import sqlite3
import time

import pytest

from kestrel_client import parse_price
from support.cluster import kill_nodes
from support.fix import (Adapter, RawConnection, check_fields, format_time, log_on, make_cancel,
                         make_mass_cancel, make_order, make_status_request, pause_adapter, roll_day,
                         sell_single_shares, wait_for_next_second)
from support.recovery import resume_market
from support.risk_desk import RiskDesk
from support.session import SYMBOLS, open_session
from support.waiting import sleep_until, wait_for_value, wait_until
from test_stored_data import archive_name, release, stopped_cluster, stored_cluster  # noqa: F401

DATING_MARGIN_SECONDS = 2  # The adapter waits this long for the Heartbeat that dates a request.


@pytest.fixture
def cluster(fix_adapter):
    return fix_adapter.cluster


def restore_backup(fix_adapter, cluster, backup_directory):
    """The adapter restarts with its state directory, which is inside the cluster's."""
    saved_directory = backup_directory.with_name("fix")
    fix_adapter.stop_process()
    shutil.move(fix_adapter.state_directory, saved_directory)
    cluster.run_command("down")
    shutil.rmtree(cluster.directory)
    cluster.run_command("restore", backup_directory)
    shutil.rmtree(fix_adapter.state_directory, ignore_errors=True)
    shutil.move(saved_directory, fix_adapter.state_directory)
    cluster.start_nodes()
    resume_market(cluster)
    fix_adapter.start_process()


def restart_gateways(cluster):
    kill_nodes(cluster.gateways)
    cluster.start_nodes()


def restart_cluster(cluster):
    cluster.run_command("down")
    cluster.start_nodes()


def start_generation(cluster):
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()


RESTART_FUNCTIONS = [restart_gateways, restart_cluster, start_generation]


def format_precise_time(offset_seconds):
    value = datetime.datetime.fromtimestamp(time.time() + offset_seconds, datetime.timezone.utc)
    return value.strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def add_sending_time(fields, clock_offset):
    return fields | dict(SendingTime=format_precise_time(clock_offset))


def expect_test_request(connection):
    """Return the next TestRequest, unanswered. Skips the reports before it."""
    connection.is_answering = False
    return connection.skip_to_message(MsgType=1)


def log_on_before_roll(fix_adapter):
    """Return a connection on which only the next close causes a TestRequest.

    Its rejected order "marker" serves `wait_for_next_day`.
    """
    connection = log_on(fix_adapter)
    connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.send_message(make_order("marker", OrdType=1))
    connection.answer_test_request(expect_test_request(connection))
    return connection


def wait_for_next_day(connection):
    """Wait until the adapter has read the start of day, which it reports by no message."""
    def is_marker_unknown():
        connection.send_message(make_status_request("marker"))
        return connection.skip_to_message(ExecType="I")["OrdRejReason"] == "5"

    wait_until(is_marker_unknown)


def send_order(connection, client_order_id, clock_offset=0):
    """Return the order's first report."""
    connection.send_message(add_sending_time(make_order(client_order_id), clock_offset))
    return connection.skip_to_message(ClOrdID=client_order_id)


def wait_for_accepted_order(connection, allowed_reasons=("market_closed", "stale_order")):
    """Orders are refused until the connection has read and answered the day's TestRequest."""
    def try_order():
        report = send_order(connection, f"probe{connection.next_number}")
        assert report["ExecType"] == "0" or report["Text"].startswith(allowed_reasons), report
        return report["ExecType"] == "0"

    connection.is_answering = True
    wait_until(try_order)


def test_order_that_expires_while_its_session_is_disconnected_is_expired(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    log_on(fix_adapter, connection.next_number).expect_message(
        ExecType="C", OrdStatus="C", ClOrdID="a", LeavesQty=0)


def test_missed_expiries_are_verified_day_after_day(fix_adapter, cluster, desk):
    observer = open_session(cluster, 2)
    connection = log_on(fix_adapter)
    for day, absence in enumerate(["none", "one close", "desk cancel", "restart", "two closes"]):
        for symbol in SYMBOLS[:2]:  # They are at different engines.
            connection.enter_order(f"{day}-{symbol}", Symbol=symbol)
        if absence != "none":
            connection.log_out()
        if absence == "desk cancel":
            desk.run_command("account cancel-orders 1 --symbol", SYMBOLS[0])
        elif absence == "restart":
            fix_adapter.stop_process()
            fix_adapter.start_process()
        for _ in range(2 if absence == "two closes" else 1):
            roll_day(cluster, observer)
        if absence != "none":
            connection = log_on(fix_adapter, connection.next_number)
        for _ in range(2):
            connection.expect_message(ExecType=3 if absence == "desk cancel" else "C")
        if absence == "none":  # A Logon confirms the new day.
            connection.log_out()
            connection = log_on(fix_adapter, connection.next_number)


def test_expiry_of_another_clients_order_does_not_stand_for_a_canceled_one(fix_adapter, cluster,
                                                                           desk):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    desk.run_command("account cancel-orders 1")
    observer = open_session(cluster, 2)
    roll_day(cluster, observer)
    assert open_session(cluster).enter_order(10) == 1  # With the terms of "a".
    roll_day(cluster, observer)
    log_on(fix_adapter, connection.next_number).expect_message(ExecType=3, ClOrdID="a")


def test_execution_of_another_earlier_day_is_unknown(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    observer = open_session(cluster, 3)
    roll_day(cluster, observer)
    open_session(cluster, 2).enter_order(10, side="S")
    assert open_session(cluster).execute_order(10).order_id == 1  # With the terms of "a".
    roll_day(cluster, observer)
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ExecType="C", ClOrdID="a", CumQty=0)


def test_execution_of_an_unknown_day_after_an_ouch_login_is_unknown(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    open_session(cluster, 2).execute_order(4, side="S")
    observer = open_session(cluster, 3)
    roll_day(cluster, observer)
    open_session(cluster, 2).enter_order(6, side="S")
    assert open_session(cluster).execute_order(6).order_id == 1  # With the terms of "a".
    roll_day(cluster, observer)
    kill_nodes(cluster.gateways)
    cluster.start_nodes()
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="F", ClOrdID="a", CumQty=4)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ClOrdID="a", CumQty=4, LeavesQty=0)


def test_stored_client_order_id_gets_no_answer_while_the_day_is_unknown(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a", TimeInForce=3)
    connection.expect_message(ExecType=4)
    connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    connection = log_on(fix_adapter, connection.next_number)
    for fields in [make_order("a"), make_status_request("a")]:
        connection.send_message(fields)
        connection.expect_message(MsgType="j", BusinessRejectRefID="a", BusinessRejectReason=4)


@pytest.mark.parametrize("clock_offset, has_later_order",
                         [(0, False), (-100, True), (0, True), (100, True)])
@pytest.mark.parametrize("variant", ["connect_during_pause", "logon_during_pause", "logged_on"])
def test_order_that_waits_in_the_socket_does_not_enter_the_next_day(fix_adapter, cluster, variant,
                                                                    clock_offset, has_later_order):
    observer = open_session(cluster, 2)
    if variant == "logged_on":
        connection = log_on_before_roll(fix_adapter)
    elif variant == "logon_during_pause":
        connection = RawConnection(fix_adapter)
        wait_for_value(lambda: fix_adapter.fetch_metric("tcp_connections"), 1)
    with pause_adapter(fix_adapter):
        if variant == "connect_during_pause":
            connection = RawConnection(fix_adapter)
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if variant != "logged_on":
            connection.send_logon(SendingTime=format_precise_time(clock_offset))
        connection.send_message(add_sending_time(make_order("before_roll"), clock_offset))
        roll_day(cluster, observer)
        if has_later_order:  # The adapter reads both orders at once.
            connection.send_message(add_sending_time(make_order("after_roll"), clock_offset))
    connection.is_answering = True
    assert connection.skip_to_message(ClOrdID="before_roll")["ExecType"] == "8"
    if variant == "logged_on":
        wait_for_accepted_order(connection)
    else:  # The Logon answer has confirmed the day.
        check_fields(send_order(connection, "after_logon", clock_offset), dict(ExecType=0))


def test_backlog_of_a_pause_with_the_gateway_does_not_enter_the_next_day(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    desk = RiskDesk(cluster)
    order_count = 2000
    with pause_adapter(fix_adapter):
        for gateway in cluster.gateways:
            gateway.pause()
        connection.socket.sendall(b"".join(
            connection.encode_message(make_order(f"buy{index}", OrderQty=1))
            for index in range(order_count)))
        for verb in ["end", "start"]:
            desk.run_command(desk.format_day_command(verb))
    for gateway in cluster.gateways:
        gateway.resume()
    for _ in range(order_count):
        assert connection.skip_to_message(MsgType=8)["ExecType"] == "8"
    wait_for_accepted_order(connection, allowed_reasons="")  # The gateway may still be catching up.


@pytest.mark.parametrize("first_offset, second_offset", [(0, 0), (100, -100), (-100, 100)])
def test_only_the_heartbeat_separates_the_orders_of_two_days(fix_adapter, cluster, first_offset,
                                                             second_offset):
    """To the adapter, the first order may have waited in the network since before the close."""
    connection = log_on_before_roll(fix_adapter)
    RiskDesk(cluster).end_day()
    test_request = expect_test_request(connection)
    RiskDesk(cluster).start_day()
    wait_for_next_day(connection)
    check_fields(send_order(connection, "a", first_offset), dict(ExecType=8, OrdRejReason=8))
    connection.send_message(make_mass_cancel("m"))
    connection.expect_message(MsgType="r", MassCancelResponse=0)
    connection.answer_test_request(test_request)
    check_fields(send_order(connection, "a", second_offset), dict(ExecType=0))


def test_answer_to_a_test_request_from_before_the_close_confirms_no_later_day(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("marker", OrdType=1))
    old_request = expect_test_request(connection)
    roll_day(cluster, open_session(cluster, 2))
    wait_for_next_day(connection)
    connection.answer_test_request(old_request)
    connection.send_message(make_order("a"))
    messages = {message["MsgType"]: message
                for message in (connection.receive_message() for _ in range(2))}
    check_fields(messages["8"], dict(OrdRejReason=8))
    connection.answer_test_request(messages["1"])
    connection.is_answering = True
    connection.enter_order("a")


def test_close_that_the_client_has_confirmed_causes_no_refusal_at_the_open(fix_adapter, cluster):
    connection = log_on_before_roll(fix_adapter)
    RiskDesk(cluster).end_day()
    connection.answer_test_request(expect_test_request(connection))
    check_fields(send_order(connection, "closed"), dict(OrdRejReason=2))
    with pause_adapter(fix_adapter):
        RiskDesk(cluster).start_day()
        open_session(cluster, 2).enter_order(10, side="S")
        connection.send_message(make_order("a"))
    check_fields(connection.skip_to_message(ClOrdID="a"), dict(ExecType=0))
    check_fields(connection.skip_to_message(ClOrdID="a"), dict(ExecType="F"))
    connection.send_message(make_order("a"))
    connection.skip_to_message(ClOrdID="a", OrdRejReason=6)


def test_order_enters_while_the_start_of_day_waits_for_an_expiry(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("expiring", Symbol=SYMBOLS[1])
    connection.answer_test_request(expect_test_request(connection))
    sources = [node.name for node in cluster.get_nodes("engine-1")]
    cluster.gateways[0].set_fault_rules({"sources": sources, "drop": 1})
    RiskDesk(cluster).end_day()
    connection.answer_test_request(expect_test_request(connection))
    connection.is_answering = True
    RiskDesk(cluster).start_day()
    connection.send_message(make_order("a"))
    wait_for_value(lambda: fix_adapter.fetch_metric("fix_requests_total"), 2)
    cluster.gateways[0].set_fault_rules()
    connection.expect_message(ExecType="C", ClOrdID="expiring")
    check_fields(connection.skip_to_message(ClOrdID="a"), dict(ExecType=0))
    connection.log_out()
    open_session(cluster, 2).execute_order(10, side="S")
    log_on(fix_adapter, connection.next_number).expect_message(ExecType="F", ClOrdID="a")


@pytest.mark.parametrize("clock_offset", [-100, 0, 100])
def test_order_that_waits_with_its_logon_does_not_enter_the_next_day(fix_adapter, cluster,
                                                                     clock_offset):
    encoder = RawConnection(fix_adapter)
    logon = dict(MsgType="A", EncryptMethod=0, HeartBtInt=300, Username=encoder.username,
                 Password=encoder.password)
    delayed_data = b"".join(encoder.encode_message(add_sending_time(fields, clock_offset))
                            for fields in [logon, make_order("a")])
    roll_day(cluster, open_session(cluster, 2))
    connection = RawConnection(fix_adapter, encoder.next_number)
    connection.is_answering = False
    connection.socket.sendall(delayed_data)  # As a tunnel that resumes.
    connection.expect_message(MsgType="A")
    check_fields(connection.skip_to_message(ClOrdID="a"), dict(OrdRejReason=8))
    check_fields(send_order(connection, "a", clock_offset), dict(ExecType=0))


def test_backlog_since_the_logon_does_not_make_the_next_day_stale(fix_adapter, cluster):
    def try_order():
        client_order_id = f"order{connection.next_number}"
        connection.socket.sendall(encode_backlog()
                                  + connection.encode_message(make_order(client_order_id)))
        return connection.skip_to_message(ClOrdID=client_order_id)["ExecType"] == "0"

    def encode_backlog():
        return b"".join(connection.encode_message(dict(MsgType=0)) for _ in range(300))

    with pause_adapter(fix_adapter):  # The first read fills the buffer.
        connection = RawConnection(fix_adapter)
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.send_logon().socket.sendall(encode_backlog())
    wait_until(try_order)
    roll_day(cluster, open_session(cluster, 2))
    wait_until(try_order)


def test_quickfix_initiator_trades_across_a_roll(fix_adapter, cluster):
    initiator = fix_adapter.start_initiator().wait_for_logon()
    initiator.enter_order("a")
    RiskDesk(cluster).end_day()
    initiator.expect_message(ExecType="C", ClOrdID="a")
    for index in range(3):  # The round trips put the Heartbeat before the next order.
        initiator.send_order(f"closed{index}")
        initiator.expect_message(ExecType=8, Text="market_closed")
    RiskDesk(cluster).start_day()
    open_session(cluster, 2).enter_order(1, side="S", price=parse_price("101"))
    initiator.enter_order("b")
    initiator.log_out()
    roll_day(cluster, open_session(cluster, 3))
    initiator = fix_adapter.start_initiator().wait_for_logon()
    initiator.send_order("c")
    initiator.expect_message(ExecType="C", ClOrdID="b")
    initiator.expect_message(ExecType=0, ClOrdID="c")


@pytest.mark.parametrize("is_day_confirmed", [False, True])
def test_resent_order_from_shortly_after_the_open_is_accepted(fix_adapter, cluster,
                                                              is_day_confirmed):
    """The initiator sends the order while the adapter is down, and resends it after its Logon."""
    initiator = fix_adapter.start_initiator().wait_for_logon()
    initiator.enter_order("a")
    if not is_day_confirmed:
        fix_adapter.stop_process()
    roll_day(cluster, open_session(cluster, 2))
    if is_day_confirmed:
        def try_order():
            initiator.send_order(client_order_id := f"probe{next(numbers)}", TimeInForce=3)
            while (report := initiator.receive_message())["ClOrdID"] != client_order_id:
                pass
            return report["ExecType"] == "0"

        numbers = itertools.count()
        wait_until(try_order)
        fix_adapter.stop_process()
    wait_until(lambda: initiator.event_counts["logout"] > 0)
    if is_day_confirmed:  # Within the margin, only the stored confirmation admits the order.
        wait_for_next_second()
    else:
        sleep_until(time.monotonic() + DATING_MARGIN_SECONDS)
    initiator.send_order("resent")
    fix_adapter.start_process()
    while (report := initiator.receive_message())["ClOrdID"] != "resent":
        pass
    check_fields(report, dict(ExecType=0))


def test_resend_of_a_live_order_is_not_stale_after_the_state_is_lost(fix_adapter, cluster):
    roll_day(cluster, open_session(cluster, 2))
    check_resend_after_state_loss(fix_adapter, login=1)


def test_resend_of_a_live_order_is_not_stale_without_a_day_start_time(stored_cluster):  # noqa: F811
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        check_resend_after_state_loss(adapter, login=10)


def check_resend_after_state_loss(fix_adapter, login):
    first_time = format_time()
    log_on(fix_adapter, login=login).enter_order("a")
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    restart_gateways(fix_adapter.cluster)
    fix_adapter.start_process()
    wait_for_next_second()
    connection = log_on(fix_adapter, login=login)
    connection.expect_message(ExecType="D")
    connection.send_message(dict(PossResend="Y") | make_order("a", TransactTime=first_time))
    connection.send_message(make_order("a"))
    for _ in range(2):
        connection.expect_message(ExecType=8, OrdRejReason=6)


# The adapter's margin is 1 s. Whole seconds can hide a further 1 s of the resend's age.
@pytest.mark.parametrize("format_clock, age_seconds", [(format_precise_time, 1.5),
                                                       (format_time, 3)])
@pytest.mark.parametrize("restart", [None, *RESTART_FUNCTIONS])
def test_stale_resend_uses_no_client_order_id_after_an_ouch_order(fix_adapter, cluster, restart,
                                                                  format_clock, age_seconds):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.log_out()
    first_time = format_clock(-age_seconds)
    roll_day(cluster, open_session(cluster, 2))
    if restart:
        restart(cluster)
    open_session(cluster).enter_order(1)
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="D")
    header = dict(PossDupFlag="Y", SendingTime=format_clock(0), OrigSendingTime=first_time)
    connection.send_message(header | make_order("a"))
    connection.expect_message(ExecType=8)
    connection.enter_order("a")


def test_late_reports_of_the_previous_day_use_no_client_order_id_of_today(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    sources = [node.name for node in cluster.get_nodes("engine-1")]
    cluster.gateways[0].set_fault_rules({"sources": sources, "delay_ms": 1500})
    for order_count, client_order_id in enumerate("ab", 1):  # Each has its own late report.
        connection.send_message(make_order(client_order_id, Symbol=SYMBOLS[1]))
        wait_for_value(lambda: max(cluster.fetch_metrics("engine-1", "engine_open_orders")),
                       order_count)
    roll_day(cluster, open_session(cluster, 2, gateway_index=1))
    connection.skip_to_message(ExecType="C", ClOrdID="b")
    cluster.gateways[0].set_fault_rules()
    connection.log_out()
    log_on(fix_adapter, connection.next_number).enter_order("b")


def test_execution_of_a_later_generation_is_unknown(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.enter_order("b")  # It does not execute, so the next generation frees its number.
    connection.log_out()
    open_session(cluster, 2).execute_order(4, side="S")
    wait_until(RiskDesk(cluster).export_trades, "the trade to be sequenced")
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    open_session(cluster, 2).enter_order(6, side="S")
    assert open_session(cluster).execute_order(6).order_id == 2
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="F", ClOrdID="a", LastQty=4)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ExecType=4, ClOrdID="a", CumQty=4)
    connection.expect_message(ExecType=4, ClOrdID="b", CumQty=0)


@pytest.mark.parametrize("is_restored", [False, True])
def test_missed_execution_of_an_earlier_day_and_generation_is_a_trade(fix_adapter, cluster,
                                                                      tmp_path, is_restored):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    seller = open_session(cluster, 2)
    seller.execute_order(10, side="S")
    roll_day(cluster, seller)
    if is_restored:
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(fix_adapter, cluster, tmp_path / "backup")
    else:
        cluster.run_command("down")
        cluster.run_command("new-generation", "--accept-data-loss")
        cluster.start_nodes()
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="F", ClOrdID="a", OrdStatus=2)


def test_restated_order_gets_no_average_price_from_an_earlier_generation(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.log_out()
    open_session(cluster, 2).enter_order(4, side="S", price=parse_price("95"))
    assert open_session(cluster).execute_order(4).order_id == 1
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    open_session(cluster, 2).enter_order(4, side="S")
    assert open_session(cluster).enter_order(10) == 2
    connection = log_on(fix_adapter, connection.next_number)
    assert connection.skip_to_message(ExecType="D", CumQty=4)["AvgPx"] == "100.00000000"


def test_day_roll_during_missed_executions_loses_none(fix_adapter, cluster):
    trade_count = 5000
    connection = log_on(fix_adapter)
    # Each Trade echoes the reference, so that they exceed the socket's and the adapter's buffers.
    connection.enter_order("a", OrderQty=trade_count, SecondaryClOrdID="x" * 3000)
    connection.log_out()
    seller = open_session(cluster, 2)
    sell_single_shares(seller, trade_count)
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="F", CumQty=1)
    roll_day(cluster, seller)
    for executed_quantity in range(2, trade_count + 1):
        connection.expect_message(ExecType="F", CumQty=executed_quantity)


@pytest.mark.parametrize("step", [None, "logon", "restart"])
def test_roll_after_a_restore_frees_client_order_ids(fix_adapter, cluster, tmp_path, step):
    cluster.run_command("backup", tmp_path / "backup")
    roll_day(cluster, open_session(cluster, 2))
    connection = log_on(fix_adapter)
    connection.enter_order("a", TimeInForce=3)
    connection.expect_message(ExecType=4)
    connection.log_out()
    restore_backup(fix_adapter, cluster, tmp_path / "backup")
    if step == "logon":
        connection = log_on(fix_adapter, connection.next_number)
        connection.send_message(make_order("a"))
        connection.expect_message(ExecType=8, OrdRejReason=6)
        connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    if step == "restart":
        kill_nodes(cluster.gateways)
        cluster.start_nodes()
    log_on(fix_adapter, connection.next_number).enter_order("a")


def test_logon_after_an_abandoned_generation_gets_history_unavailable(fix_adapter, cluster,
                                                                      tmp_path):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    cluster.run_command("backup", tmp_path / "older")
    session = open_session(cluster)
    session.generate_trade_reports(2, SYMBOLS[1])
    wait_for_value(lambda: len(RiskDesk(cluster).export_trades()), 2)
    cluster.run_command("backup", tmp_path / "newer")
    restore_backup(fix_adapter, cluster, tmp_path / "older")
    connection = log_on(fix_adapter, connection.next_number)
    connection.skip_to_message(ClOrdID="a")
    connection.log_out()
    restore_backup(fix_adapter, cluster, tmp_path / "newer")
    log_on(fix_adapter, connection.next_number).skip_to_message(Headline="history_unavailable")


@pytest.mark.parametrize("account_id, has_stored_owner, is_generation_skipped", [
    (2, True, False), (2, False, False), (1, True, False), (1, False, False), (1, True, True)])
def test_reused_username_gets_no_stored_report(fix_adapter, cluster, tmp_path, account_id,
                                               has_stored_owner, is_generation_skipped):
    def log_on_with_new_login(login_account_id, next_number, needs_new_generation=False):
        password = RiskDesk(cluster).fetch_json("login create NEW", login_account_id)["password"]
        if needs_new_generation:
            cluster.run_command("down")
            cluster.run_command("new-generation", "--accept-data-loss")
            cluster.start_nodes()
        connection = RawConnection(fix_adapter, next_number)
        connection.username, connection.password = "NEW", password
        connection.send_logon().expect_message(MsgType="A")
        return connection

    cluster.run_command("backup", tmp_path / "backup")
    connection = log_on_with_new_login(1, 1)
    order_id = connection.enter_order("secret")["OrderID"]
    restore_backup(fix_adapter, cluster, tmp_path / "backup")
    if not has_stored_owner:  # As after the upgrade from 0.4.0.
        fix_adapter.stop_process()
        path = fix_adapter.state_directory / "fix.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute("DROP TABLE IF EXISTS login_owners")
        fix_adapter.start_process()
    connection = log_on_with_new_login(account_id, connection.next_number, is_generation_skipped)
    connection.send_message({"MsgType": "2", "BeginSeqNo": 1, "EndSeqNo": 0})
    connection.send_message(make_order("own"))
    messages = []
    while (message := connection.receive_message()).get("ClOrdID") != "own":
        messages.append(message)
    assert message["OrderID"] != order_id
    if "secret" in str(messages):
        pytest.fail(f"the new login gets the earlier one's order: {messages}")
    assert "history_unavailable" in str(messages)


def test_login_keeps_its_orders_after_a_password_reset_and_a_new_generation(fix_adapter, cluster):
    desk = RiskDesk(cluster)
    connection = log_on(fix_adapter)
    connection.enter_order("a", OrderQty=10)
    connection.log_out()
    open_session(cluster, 2).execute_order(4, side="S")
    wait_until(desk.export_trades, "the sequenced match")
    cluster.passwords["U00001"] = desk.apply_action("login reset-password U00001")["password"]
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    assert log_on(fix_adapter, connection.next_number).skip_to_message(
        ExecType="F")["ClOrdID"] == "a"


@pytest.mark.parametrize("has_stored_account_id", [True, False])
def test_username_of_another_account_gets_no_trade_for_its_old_order(
        fix_adapter, cluster, tmp_path, has_stored_account_id):
    def log_on_with_password(password):
        connection = RawConnection(fix_adapter)
        connection.username, connection.password = "NEW", password
        connection.send_logon(ResetSeqNumFlag="Y").expect_message(MsgType="A")
        return connection

    def create_login(account_id):
        return RiskDesk(cluster).fetch_json(f"login create NEW {account_id}")["password"]

    open_session(cluster, 3).enter_order(10, side="S")
    assert open_session(cluster, 2).execute_order(10).order_id == 1  # With the terms of "a".
    wait_for_value(lambda: len(RiskDesk(cluster).export_trades()), 2)
    cluster.run_command("backup", tmp_path / "backup")
    connection = log_on_with_password(create_login(1))
    connection.enter_order("a")
    connection.acknowledge_reports()
    restore_backup(fix_adapter, cluster, tmp_path / "backup")
    if not has_stored_account_id:
        fix_adapter.stop_process()
        path = fix_adapter.state_directory / "fix.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE logins SET account_id = 4294967295")  # As after the upgrade.
            database.execute("DROP TABLE login_owners")
        fix_adapter.start_process()
    connection = log_on_with_password(create_login(2))
    connection.expect_message(Headline="history_unavailable")
    connection.expect_message(Headline="unknown_execution")
    connection.enter_order("b")
    connection.log_out()
    open_session(cluster, 3).execute_order(10, side="S")
    log_on_with_password(connection.password).expect_message(ExecType="F", ClOrdID="b")


def test_ouch_use_on_a_later_day_makes_a_resend_a_possible_duplicate(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    for client_order_id in "abc":
        connection.enter_order(client_order_id)
    connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    open_session(cluster).enter_order(10, time_in_force="3")
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(PossResend="Y") | make_order("d"))
    assert "possible_duplicate" in connection.skip_to_message(ClOrdID="d").get("Text", "")


def test_requests_resent_from_before_a_roll_are_rejected(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.log_out()
    old_time = format_time(-1)
    roll_day(cluster, open_session(cluster, 2))
    connection = log_on(fix_adapter, connection.next_number)  # Its answer confirms the day.
    connection.wait_until_recovered()
    connection.log_out()
    new_time = wait_for_next_second()
    number = connection.next_number
    connection = log_on(fix_adapter, number + 4)
    connection.expect_message(MsgType=2)
    connection.resend_order("today", number, new_time)
    connection.expect_message(ExecType=0, ClOrdID="today")
    connection.resend_message(make_mass_cancel("m"), number + 1, old_time)
    connection.expect_message(MsgType="r", MassCancelResponse=0)
    connection.resend_message(make_order("old", TransactTime=old_time), number + 2, new_time,
                              PossResend="Y")
    connection.expect_message(ExecType=8, OrdRejReason=8)
    connection.resend_message(make_cancel("c", "today", TransactTime=old_time), number + 3,
                              new_time, PossResend="Y")
    connection.expect_message(MsgType=9, CxlRejReason=99)
    connection.enter_order("old")  # The ClOrdID is free today.


@pytest.mark.parametrize("clock_offset", [-30, 30])
def test_clock_offset_has_no_effect_on_the_day_of_a_resend(fix_adapter, cluster, clock_offset):
    def resend_order(client_order_id, flag, fields):
        header = add_sending_time({flag: "Y"}, clock_offset) | fields
        connection.send_message(header | make_order(client_order_id, **fields))
        return connection.skip_to_message(ClOrdID=client_order_id)

    old_time = format_precise_time(clock_offset - 1)
    roll_day(cluster, open_session(cluster, 2))
    connection = RawConnection(fix_adapter)
    connection.send_logon(SendingTime=format_precise_time(clock_offset))
    connection.expect_message(MsgType="A")
    wait_for_next_second()
    new_time = format_precise_time(clock_offset)
    for flag, time_field in [("PossDupFlag", "OrigSendingTime"), ("PossResend", "TransactTime")]:
        check_fields(resend_order(f"old{flag}", flag, {time_field: old_time}), dict(OrdRejReason=8))
        check_fields(resend_order(f"new{flag}", flag, {time_field: new_time}), dict(ExecType=0))


@pytest.mark.parametrize("is_logon_after_roll", [False, True])
def test_delayed_resends_from_before_a_roll_are_rejected(fix_adapter, cluster, is_logon_after_roll):
    """Each resend is delayed by more than the close. An initiator gives the PossDup one a MsgSeqNum
    above its Logon's if that Logon waits across the roll."""
    observer = open_session(cluster, 2)
    if not is_logon_after_roll:
        connection = log_on_before_roll(fix_adapter)
    start_time = time.monotonic()
    old_time = format_precise_time(-1)  # Other SendingTimes have whole seconds.
    roll_day(cluster, observer)
    if is_logon_after_roll:
        connection = log_on(fix_adapter)
    wait_for_accepted_order(connection)
    connection.enter_order("reused")
    sending_time = format_precise_time(0)
    delay_seconds = time.monotonic() - start_time + 1.1
    sleep_until(time.monotonic() + delay_seconds)
    resend = dict(PossResend="Y", SendingTime=sending_time)
    duplicate = dict(PossDupFlag="Y", SendingTime=sending_time, OrigSendingTime=old_time)
    # A delayed message cannot follow the answer to a TestRequest that was sent during its delay.
    connection.is_answering = False
    reports = (message for message in iter(connection.receive_message, None)
               if message["MsgType"] != "1")
    for request, expected_fields in [
            (resend | make_order("old", TransactTime=old_time), dict(ExecType=8, OrdRejReason=8)),
            (duplicate | make_order("duplicate", TransactTime=old_time),
             dict(ExecType=8, OrdRejReason=8)),
            (resend | make_cancel("c", "reused", TransactTime=old_time),
             dict(MsgType=9, CxlRejReason=99)),
            (resend | make_order("today", TransactTime=sending_time), dict(ExecType=0))]:
        connection.send_message(request)
        check_fields(next(reports), expected_fields | dict(ClOrdID=request["ClOrdID"]))


def test_order_that_waits_behind_a_gap_does_not_enter_the_next_day(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    number = connection.next_number
    connection.next_number += 1
    connection.send_message(make_order("waiting"))
    connection.expect_message(MsgType=2)
    roll_day(cluster, open_session(cluster, 2))
    connection.expect_message(ExecType="C")
    connection.send_gap_fill(number, number + 1)
    connection.expect_message(ExecType=8, ClOrdID="waiting")


def test_status_does_not_describe_another_order_of_the_previous_day(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="C")
    connection.send_message(make_status_request("a", Symbol=SYMBOLS[1], Side=2))
    connection.expect_message(ExecType="I", OrdRejReason=5)
    connection.send_message(make_status_request("a"))
    assert "previous_day" in connection.expect_message(ExecType="I", OrdStatus="C")["Text"]


def test_status_does_not_describe_a_rejection_of_the_previous_day(fix_adapter, cluster):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a", OrdType=1))
    connection.expect_message(ExecType=8, OrdRejReason=11)
    connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(make_status_request("a", Symbol=SYMBOLS[1]))
    connection.expect_message(ExecType="I", OrdRejReason=5)


@pytest.mark.parametrize("restart", RESTART_FUNCTIONS)
def test_order_of_today_is_not_stale_after_the_gateways_restart(fix_adapter, cluster, restart):
    connection = log_on(fix_adapter)
    connection.wait_until_recovered()
    connection.log_out()
    roll_day(cluster, open_session(cluster, 2))
    first_time = wait_for_next_second()
    wait_for_next_second()
    restart(cluster)
    connection = log_on(fix_adapter, connection.next_number)
    connection.send_message(dict(PossResend="Y") | make_order("a", TransactTime=first_time))
    connection.expect_message(ExecType=0)


@pytest.mark.parametrize("has_rolled", [False, True])
def test_logon_during_a_kill_keeps_the_generation_and_the_day(fix_adapter, cluster, has_rolled):
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    if has_rolled:
        roll_day(cluster, open_session(cluster, 3))
    connection = log_on(fix_adapter)
    if has_rolled:
        connection.expect_message(Headline="history_unavailable")
    connection.enter_order("a")
    connection.log_out()
    open_session(cluster, 2).execute_order(10, side="S")
    RiskDesk(cluster).apply_action("account kill 1")
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(ExecType="F", ClOrdID="a")
    RiskDesk(cluster).apply_action("account reinstate 1")
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=8, OrdRejReason=6)
    connection.enter_order("b")
    connection.log_out()
    open_session(cluster, 2).execute_order(10, side="S")
    log_on(fix_adapter, connection.next_number).expect_message(ExecType="F", ClOrdID="b")


@pytest.mark.parametrize("offset_seconds", [-100, 0, 100])
def test_order_of_today_that_precedes_the_logon_answer_is_accepted(fix_adapter, cluster, desk,
                                                                   offset_seconds):
    def format_client_time():
        return format_precise_time(offset_seconds)

    connection = RawConnection(fix_adapter).send_logon(SendingTime=format_client_time())
    connection.expect_message(MsgType="A")
    connection.is_answering = False
    connection.wait_until_recovered(SendingTime=format_client_time())
    fix_adapter.stop_process()
    fix_adapter.start_process()
    first_time = format_client_time()
    desk.end_day()
    desk.start_day()
    sleep_until(time.monotonic() + DATING_MARGIN_SECONDS)
    connection = RawConnection(fix_adapter)
    connection.is_answering = False
    logon = dict(MsgType="A", EncryptMethod=0, HeartBtInt=300, Username=connection.username,
                 Password=connection.password, ResetSeqNumFlag="Y", SendingTime=first_time)
    connection.socket.sendall(b"".join(map(connection.encode_message, [
        logon, make_order("yesterday", SendingTime=first_time),
        make_order("today", SendingTime=format_client_time())])))
    test_request = connection.skip_to_message(MsgType=1)
    connection.send_message(dict(MsgType=0, TestReqID=test_request["TestReqID"],
                                 SendingTime=format_client_time()))
    check_fields(connection.skip_to_message(ClOrdID="yesterday"), dict(OrdRejReason=8))
    check_fields(connection.skip_to_message(ClOrdID="today"), dict(ExecType=0))
