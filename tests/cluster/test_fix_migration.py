"""`kestrel-fix` continues from the databases that earlier releases wrote. See tests/fixtures."""

import contextlib
import shutil

from support.fix import Adapter, log_on, make_status_request
from support.session import open_session
from test_stored_data import (FIXTURE_DIRECTORY, release, stopped_cluster,  # noqa: F401
                              stored_cluster)

STORED_ORDER_IDS = {"cb9feb4": 1, "22a83c2": "U00005-1"}


def test_stored_session_and_order_continue(release, stored_cluster):  # noqa: F811
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        connection = log_on(adapter, next_number=4, login=5, MsgSeqNum=5)
        connection.send_message(dict(MsgType=2, BeginSeqNo=3, EndSeqNo=3))
        connection.expect_message(ExecType="F", ClOrdID="resting", PossDupFlag="Y")
        connection.send_message(make_status_request("resting"))
        connection.expect_message(ExecType="I", LeavesQty=7)
        open_session(stored_cluster, 9).execute_order(7, side="S", symbol="SYM004")
        connection.expect_message(ExecType="F", OrderID=STORED_ORDER_IDS[release], CumQty=10,
                                  OrdStatus=2)
        assert connection.enter_order("new")["OrderID"] == "U00005-2"


def test_stored_requests_in_flight_are_each_answered(fix_adapter):
    """The new cluster has none of the orders, as after a day roll."""
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    fix_adapter.state_directory.mkdir()
    shutil.copy(FIXTURE_DIRECTORY / "cb9feb4/fix_pending.sqlite",
                fix_adapter.state_directory / "fix.sqlite")
    fix_adapter.start_process()
    connection = log_on(fix_adapter, next_number=10, MsgSeqNum=7)
    connection.expect_message(ExecType="C", OrderID=2, ClOrdID="second", OrderQty=20)
    connection.expect_message(MsgType=9, ClOrdID="third", OrigClOrdID="second")
    connection.expect_message(ExecType=4, OrderID=3, ClOrdID="cancel-2")
    connection.expect_message(ExecType=8, ClOrdID="unanswered")
    connection.send_message(make_status_request("first"))
    connection.expect_message(ExecType="I", OrderID=2)
    assert connection.enter_order("closed")["OrderID"] == "U00001-7"
