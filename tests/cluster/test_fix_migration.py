"""`kestrel-fix` continues from the databases that earlier releases wrote. See tests/fixtures."""

import contextlib
import shutil
import sqlite3

import pytest

from support.fix import (Adapter, RawConnection, log_on, make_order, make_status_request, roll_day,
                         wait_for_next_second)
from support.risk_desk import RiskDesk
from support.session import open_session
from support.stored_data import FIXTURE_DIRECTORY
from support.waiting import wait_until
from test_stored_data import archive_name, release, stopped_cluster, stored_cluster  # noqa: F401

STORED_ORDER_IDS = {"cb9feb4": 1, "22a83c2": "U00005-1", "452669b": "U00005-1",
                    "03d0eda": "U00005-1", "1d88627": "U00005-1", "4b5ebc73": "U00005-1"}
BACKDATE_MESSAGES = "UPDATE messages SET text = replace(text, '52=2027', '52=2000')"


def log_on_stored_session(adapter, commit):
    """Only the session of 4b5ebc73 had a TestRequest and its answer."""
    next_number = 5 if commit == "4b5ebc73" else 4
    return log_on(adapter, next_number, login=5, MsgSeqNum=next_number + 1)


def test_stored_session_and_order_continue(release, stored_cluster):  # noqa: F811
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        connection = log_on_stored_session(adapter, release)
        connection.send_message(dict(MsgType=2, BeginSeqNo=3, EndSeqNo=3))
        connection.expect_message(ExecType="F", ClOrdID="resting", PossDupFlag="Y")
        connection.send_message(make_status_request("resting"))
        connection.expect_message(ExecType="I", LeavesQty=7)
        open_session(stored_cluster, 9).execute_order(7, side="S", symbol="SYM004")
        connection.expect_message(ExecType="F", OrderID=STORED_ORDER_IDS[release], CumQty=10,
                                  OrdStatus=2)
        assert connection.enter_order("new")["OrderID"] == "U00005-2"


def test_converted_database_has_the_current_version(stored_cluster):  # noqa: F811
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        path = adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert database.execute("PRAGMA user_version").fetchone() == (6,)


def restart_with_pending_requests(fix_adapter, statement="", commit="cb9feb4"):
    """`statement` changes the stored database first."""
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    fix_adapter.state_directory.mkdir()
    path = fix_adapter.state_directory / "fix.sqlite"
    shutil.copy(FIXTURE_DIRECTORY / commit / "fix_pending.sqlite", path)
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(statement)
    fix_adapter.start_process()


def test_conversion_of_version_5_keeps_the_delivery_state(fix_adapter):
    """Login 1 lacks the reports from 4 on. Logins 2 and 3 got two reports behind a Logon, which 2
    did not answer and 3 refused. Login 4 has cancel on disconnect, and lost its account."""
    restart_with_pending_requests(fix_adapter, commit="1d88627")
    fix_adapter.stop_process()
    path = fix_adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert database.execute(
            "SELECT acknowledged_number, has_cancel_on_disconnect "
            "FROM sessions JOIN logins USING (username) ORDER BY username"
        ).fetchall() == [(3, 0), (5, 0), (8, 0), (3, 1), (3, 0)]
        assert database.execute(
            "SELECT username, queue FROM deferred_messages").fetchall() == [("U00003", 2)] * 2


@pytest.mark.parametrize("login, expected_ids", [
    (1, ["undelivered0", "undelivered1", "undelivered2"]), (2, ["a", "b"]), (3, ["a", "b"])])
def test_reset_repeats_the_undelivered_reports_of_version_5(fix_adapter, login, expected_ids):
    restart_with_pending_requests(fix_adapter, commit="1d88627")
    connection = RawConnection(fix_adapter, login=login).send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    for client_order_id in expected_ids:
        connection.expect_message(ClOrdID=client_order_id, LeavesQty=0, PossResend="Y")
    connection.wait_until_recovered()


def test_requests_in_flight_of_version_5_are_each_answered(fix_adapter):
    """The new cluster has none of the orders."""
    restart_with_pending_requests(fix_adapter, commit="1d88627")
    connection = log_on(fix_adapter, next_number=6, login=5, MsgSeqNum=4)
    connection.expect_message(ExecType=4, ClOrdID="cancel", OrigClOrdID="OUCH-1")
    connection.expect_message(ExecType=4, ClOrdID="first")
    connection.expect_message(MsgType=9, ClOrdID="second")
    connection.expect_message(ExecType=8, ClOrdID="unanswered")


def test_stored_requests_in_flight_are_each_answered(fix_adapter):
    """The new cluster has none of the orders, as after a day roll."""
    restart_with_pending_requests(fix_adapter)
    connection = log_on(fix_adapter, next_number=10, MsgSeqNum=7)
    connection.expect_message(ExecType=3, OrderID=2, ClOrdID="third", OrigClOrdID="second",
                              OrderQty=20)
    connection.expect_message(ExecType=3, OrderID=3, ClOrdID="cancel-2", OrigClOrdID="canceling")
    connection.expect_message(ExecType=3, ClOrdID="unanswered")
    connection.send_message(make_status_request("first"))
    connection.expect_message(ExecType="I", OrderID=2)
    assert connection.enter_order("closed")["OrderID"] == "U00001-7"


def test_overnight_upgrade_keeps_the_previous_days_client_order_ids(fix_adapter):
    restart_with_pending_requests(fix_adapter, "UPDATE orders SET update_day = 1")
    connection = log_on(fix_adapter, next_number=10)
    connection.skip_to_message(ClOrdID="unanswered")
    connection.send_message(dict(PossResend="Y") | make_order("closed"))
    connection.expect_message(ExecType="I", OrderID=1, OrdStatus=4)


def test_stored_order_does_not_get_an_execution_of_the_next_day(fix_adapter):
    restart_with_pending_requests(fix_adapter, BACKDATE_MESSAGES)
    buyer = open_session(fix_adapter.cluster, 2)
    roll_day(fix_adapter.cluster, buyer)
    buyer.enter_order(10)
    seller = open_session(fix_adapter.cluster)
    seller.next_order_id = 4  # That of the stored buy "second".
    seller.execute_order(10, side="S")
    connection = log_on(fix_adapter, next_number=10)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ExecType=3, OrigClOrdID="second", CumQty=0)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_roll_before_the_stored_orders_does_not_end_their_day(fix_adapter, is_restarted):
    cluster = fix_adapter.cluster
    roll_day(cluster, open_session(cluster, 2))
    sending_time = wait_for_next_second()
    buyer = open_session(cluster)
    buyer.next_order_id = 4
    buyer.enter_order(20)  # The stored buy "second".
    open_session(cluster, 2).execute_order(5, side="S")
    if is_restarted:  # The gateways then apply the roll after the stored messages were sent.
        cluster.run_command("down")
        cluster.start_nodes()
    restart_with_pending_requests(fix_adapter, f"""UPDATE messages SET text = replace(
        text, substr(text, instr(text, char(1) || '52=') + 4, 21), '{sending_time}.000')""")
    log_on(fix_adapter, next_number=10).expect_message(ExecType="F", ClOrdID="second", CumQty=5)


@pytest.mark.parametrize("release", ["cb9feb4", "22a83c2", "452669b"])  # 0.3.0 records that time.
def test_roll_without_a_recorded_time_does_not_end_the_stored_day(stored_cluster):  # noqa: F811
    """The gateways apply the earlier release's roll after the stored messages were sent."""
    buyer = open_session(stored_cluster, 10)
    buyer.next_order_id = 4
    buyer.enter_order(20)  # The stored buy "second".
    open_session(stored_cluster, 9).execute_order(5, side="S")
    statements = [f"UPDATE {table} SET username = 'U00010'"
                  for table in ["logins", "messages", "orders", "requests"]]
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        restart_with_pending_requests(adapter, ";".join([BACKDATE_MESSAGES, *statements]))
        connection = log_on(adapter, next_number=10, login=10)
        connection.expect_message(ExecType="F", ClOrdID="second", CumQty=5)


def test_upgraded_unanswered_order_is_not_taken_for_an_equal_ouch_order(fix_adapter):
    restart_with_pending_requests(fix_adapter)
    open_session(fix_adapter.cluster, 2).enter_order(10, side="S")
    buyer = open_session(fix_adapter.cluster)
    buyer.next_order_id = 6  # That of the stored buy "unanswered".
    buyer.execute_order(10)
    log_on(fix_adapter, next_number=10).expect_message(Headline="unknown_execution")


@pytest.mark.parametrize("event", ["kill", "new_generation"])
def test_first_logon_reports_a_missed_execution(release, stored_cluster, event):  # noqa: F811
    execution = open_session(stored_cluster, 9).execute_order(7, side="S", symbol="SYM004")
    if event == "kill":
        RiskDesk(stored_cluster).apply_action("account kill 5")
    else:
        wait_until(lambda: any(int(row["match_number"]) == execution.match_number
                               for row in RiskDesk(stored_cluster).export_trades()))
        stored_cluster.run_command("down")
        stored_cluster.run_command("new-generation", "--accept-data-loss", "--generation=1")
        stored_cluster.start_nodes()
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        connection = log_on_stored_session(adapter, release)
        connection.expect_message(ExecType="F", ClOrdID="resting", CumQty=10, OrdStatus=2)
