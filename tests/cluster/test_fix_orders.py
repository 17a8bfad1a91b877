"""Order entry through `kestrel-fix` with a QuickFIX initiator, with and without failures."""

import collections
import itertools
import random
import shutil
import signal

import pytest

from kestrel_client import parse_price
from support.cluster import run_kestrel
from support.fix import (format_time, log_on, make_order, make_status_request, pause_adapter,
                         roll_day)
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.waiting import wait_for_value


@pytest.fixture
def initiator(fix_adapter):
    return fix_adapter.start_initiator().wait_for_logon()


def test_order_is_filled_replaced_and_canceled(fix_adapter, initiator):
    seller = open_session(fix_adapter.cluster, 2)
    first_id = "longer-than-the-14-characters-of-OUCH"
    order_id = initiator.enter_order(first_id, Price="100.07")["OrderID"]
    match_number = seller.execute_order(1, side="S").match_number
    initiator.expect_message(ExecType="F", OrdStatus=1, ExecID=f"{match_number}A", LastQty=1,
                             LastPx="100.0700", CumQty=1, LeavesQty=9)
    initiator.send_replace("b", first_id, OrderQty="20.0", Price="100.29000000")
    initiator.expect_message(ExecType=5, OrdStatus=1, OrderID=order_id, ClOrdID="b",
                             OrigClOrdID=first_id, OrderQty=20, LeavesQty=19, Price="100.2900")
    assert seller.execute_order(2, side="S").price == 1002900
    initiator.expect_message(ExecType="F", ClOrdID="b", CumQty=3, AvgPx="100.21666667")
    initiator.send_cancel("c", "b")
    initiator.expect_message(ExecType=4, OrdStatus=4, OrderID=order_id, ClOrdID="c",
                             OrigClOrdID="b", CumQty=3, LeavesQty=0)
    initiator.enter_order("d", TimeInForce=3)
    initiator.expect_message(ExecType=4, ClOrdID="d", Text="immediate_or_cancel")


def test_size_reduction_keeps_its_priority(fix_adapter, initiator):
    seller = open_session(fix_adapter.cluster, 2)
    initiator.enter_order("a")
    initiator.enter_order("later")
    seller.execute_order(2, side="S")
    initiator.expect_message(ExecType="F", ClOrdID="a")
    for client_order_id, original_id in ["ba", "cb"]:  # The second changes nothing.
        initiator.send_replace(client_order_id, original_id, OrderQty=6)
        initiator.expect_message(ExecType=5, ClOrdID=client_order_id, OrigClOrdID=original_id,
                                 OrderQty=6, CumQty=2, LeavesQty=4)
    seller.enter_order(5, side="S")
    initiator.expect_message(ExecType="F", ClOrdID="c", LastQty=4, OrdStatus=2)
    initiator.expect_message(ExecType="F", ClOrdID="later", LastQty=1)


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="a replace that keeps its priority reserves nothing")
def test_unchanged_replace_lets_a_resting_sell_take_part_in_an_auction(fix_adapter, initiator):
    desk = RiskDesk(fix_adapter.cluster)
    initiator.enter_order("a", Side=2)
    desk.apply_action("instrument call", SYMBOLS[0])
    initiator.send_replace("b", "a", Side=2)
    initiator.expect_message(ExecType=5, ClOrdID="b")
    open_session(fix_adapter.cluster, 2).enter_order(50, price=parse_price("105"))
    desk.apply_action("instrument uncross", SYMBOLS[0])
    initiator.expect_message(ExecType="F", ClOrdID="b", LastPx="105.0000")


def test_mass_cancel_selects_by_symbol_and_side(fix_adapter, initiator):
    for client_order_id, fields in dict(
            buy={}, sell=dict(Side=2, Price=101), short=dict(Side=5, Price=101),
            other=dict(Symbol=SYMBOLS[1], Side=2)).items():
        initiator.enter_order(client_order_id, **fields)
    for request_type, fields, expected_reason in [
            (3, {}, "0"), (1, {}, "1"), (1, dict(Symbol=SYMBOLS[0], SecurityType="OPT"), None),
            (1, dict(Symbol=SYMBOLS[0], Side=8), None), (7, dict(Side=3), None)]:
        initiator.send_mass_cancel("refused", request_type, **fields)
        report = initiator.expect_message(MsgType="r", MassCancelResponse=0)
        assert report.get("MassCancelRejectReason") == expected_reason and report["Text"]
    for index, (request_type, fields, expected_ids) in enumerate([
            (1, dict(Symbol=SYMBOLS[0], Side=2), {"sell", "short"}), (7, {}, {"buy", "other"}),
            (7, {}, set())]):
        initiator.send_mass_cancel(index, request_type, **fields)
        initiator.expect_message(MsgType="r", ClOrdID=index, MassCancelResponse=request_type,
                                 TotalAffectedOrders=len(expected_ids), **fields)
        assert {initiator.expect_message(ExecType=4)["ClOrdID"]
                for _ in expected_ids} == expected_ids
    initiator.enter_order("new")
    initiator.send_mass_cancel(1, 7, PossResend="Y")
    initiator.expect_message(MsgType="r", MassCancelResponse=0)
    initiator.log_out()
    assert list(open_session(fix_adapter.cluster).restated_orders.values()) == [10]


def test_logins_share_no_identifiers(fix_adapter, initiator):
    first_report = initiator.enter_order("a")
    second_report = fix_adapter.start_initiator(2).wait_for_logon().enter_order("a")
    for name in ["OrderID", "ExecID"]:
        assert first_report[name].startswith("U00001-")
        assert second_report[name].startswith("U00002-")


def test_invalid_orders_get_specific_rejects(fix_adapter, initiator):
    for index, (fields, expected_code, expected_text) in enumerate([
        (dict(Symbol="NOSUCH"), 1, "unknown_symbol"),
        (dict(Symbol="SYM000000"), 1, "Symbol (55)"),
        (dict(OrderQty=10001), 3, "insufficient_balance"),
        (dict(OrdType=1), 11, "OrdType (40)"),
        (dict(TimeInForce=1), 11, "TimeInForce (59)"),
        (dict(ExecInst="G"), 11, "ExecInst (18)"),
        (dict(SecurityType="OPT"), 11, "SecurityType (167)"),
        (dict(Currency="EUR"), 11, "Currency (15)"),
        (dict(Side=8), 11, "Side (54)"),
        (dict(Account="2"), 15, "Account (1)"),
        (dict(Price=111), 99, "outside_price_band"),
        (dict(Price="100.001"), 99, "invalid_tick"),
        *((dict(OrderQty=value), 13, "OrderQty (38)")
          for value in [None, 0, -1, 1.5, 10**6, 2**32 + 1, 10**30]),
        *((dict(Price=value), 99, "Price (44)")
          for value in [None, 0, -100, "100.000000000000000001", 200000, 10**30]),
    ]):
        initiator.send_order(index, **fields)
        report = initiator.expect_message(ClOrdID=index, ExecType=8, OrdRejReason=expected_code)
        assert expected_text in report["Text"]
        fix_adapter.wait_for_log_message(f"ClOrdID {index} was refused: {report['Text']}")
    for fields, expected_tag in [(dict(ClOrdID=None), 11), (dict(Side="Z"), 54),
                                 (dict(OrderQty="x"), 38), (dict(Price="1e2"), 44),
                                 (dict(Price="."), 44)]:
        initiator.send_order("malformed", **fields)
        initiator.expect_message(MsgType=3, RefTagID=expected_tag)
    initiator.send_order("symbol", Symbol=None)
    initiator.expect_message(MsgType="j", BusinessRejectReason=5)
    initiator.send_message(dict(MsgType="M", ListID="list"))
    initiator.expect_message(MsgType="j", BusinessRejectReason=3)
    initiator.log_out()
    assert open_session(fix_adapter.cluster).restated_orders == {}


def test_refused_requests_leave_the_order_unchanged(initiator):
    initiator.enter_order("a")
    for index, fields in enumerate([dict(OrderQty=0), dict(OrderQty=10001), dict(Price=111),
                                    dict(Side=2), dict(Symbol=SYMBOLS[1]),
                                    dict(OrderCapacity="P"), dict(OrderQty=5, MaxFloor=1)]):
        initiator.send_replace(index, "a", **fields)
        initiator.expect_message(MsgType=9, ClOrdID=index, OrigClOrdID="a", OrdStatus=0,
                                 CxlRejResponseTo=2, CxlRejReason=99)
    initiator.send_cancel("b", "unknown")
    initiator.expect_message(MsgType=9, CxlRejResponseTo=1, CxlRejReason=1, OrdStatus=8)
    initiator.send_cancel("b", "a", OrderID="other")
    initiator.expect_message(MsgType=9, CxlRejReason=1)
    initiator.send_cancel("a", "a")
    initiator.expect_message(MsgType=9, CxlRejReason=6)
    initiator.send_order("a")
    initiator.expect_message(ExecType=8, OrdRejReason=6, OrdStatus=0)
    for fields in [make_order("a", PossResend="Y"), make_status_request("a")]:
        initiator.send_message(fields)
        initiator.expect_message(ExecType="I", OrdStatus=0, LeavesQty=10, Price="100.0000")
    initiator.send_cancel("c", "a")
    initiator.expect_message(ExecType=4)
    initiator.send_cancel("d", "a")
    initiator.expect_message(MsgType=9, CxlRejReason=0, OrdStatus=4)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_execution_during_an_outage_is_reported_once(fix_adapter, initiator, signal_number):
    initiator.enter_order("a")
    seller = open_session(fix_adapter.cluster, 2)
    for executed_quantity in [4, 8]:
        assert fix_adapter.stop_process(signal_number) in [0, -signal.SIGKILL]
        seller.execute_order(4, side="S")
        fix_adapter.start_process()
        initiator.expect_message(ExecType="F", ClOrdID="a", LastQty=4, CumQty=executed_quantity)
    initiator.send_cancel("b", "a")
    initiator.expect_message(ExecType=4, CumQty=8)


def test_open_orders_are_restated_after_the_state_is_lost(fix_adapter, initiator):
    initiator.enter_order("a")
    initiator.close()
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    fix_adapter.start_process()
    initiator = fix_adapter.start_initiator(ResetOnLogon="Y")
    initiator.expect_message(ExecType="D", ClOrdID="OUCH-1", LeavesQty=10)
    initiator.send_cancel("b", "OUCH-1")
    initiator.expect_message(ExecType=4, OrderID="U00001-1")
    assert initiator.enter_order("c")["OrderID"] == "U00001-2"


def test_each_unsolicited_cancel_names_its_cause(fix_adapter, initiator):
    def expect_cancel(client_order_id, text):
        initiator.expect_message(ExecType=4, ClOrdID=client_order_id, Text=text)

    desk = RiskDesk(fix_adapter.cluster)
    initiator.enter_order("band")
    desk.apply_action("instrument set-bands", SYMBOLS[0], "80", "99")
    expect_cancel("band", "price_band")
    desk.apply_action("instrument set-bands", SYMBOLS[0], "90", "110")
    desk.apply_action("account set-limits 1 --self-trade-prevention cancel_newest")
    initiator.enter_order("buy")
    initiator.enter_order("own_sell", Side=2)
    expect_cancel("own_sell", "self_trade")
    desk.apply_action("account cancel-orders 1")
    expect_cancel("buy", "supervisory")
    open_session(fix_adapter.cluster, LARGE_ACCOUNT_IDS[0]).enter_order(
        FULL_QUANTITY, price=parse_price("110"))
    initiator.enter_order("whole_balance", Side=2, OrderQty=FULL_QUANTITY)
    expect_cancel("whole_balance", "reserve_price")


def test_kill_switch_and_day_roll_are_reported(fix_adapter, initiator):
    def run_admin_command(*arguments):
        run_kestrel(*arguments, "--config", fix_adapter.cluster.directory)

    def send_probe_order():
        initiator.send_order(next(client_order_ids))
        return initiator.receive_message().get("Text", "accepted")

    client_order_ids = itertools.count()
    initiator.enter_order("a")
    run_admin_command("account", "kill", 1)
    initiator.expect_message(ExecType=4, ClOrdID="a", Text="supervisory")
    wait_for_value(send_probe_order, "account_killed")
    run_admin_command("account", "reinstate", 1)
    wait_for_value(send_probe_order, "accepted")
    run_admin_command("day", "end", "--day-number", 1)
    initiator.expect_message(ExecType="C", OrdStatus="C", LeavesQty=0)
    wait_for_value(send_probe_order, "market_closed")
    run_admin_command("day", "start", "--day-number", 2)
    wait_for_value(send_probe_order, "accepted")
    initiator.enter_order("a")
    initiator.send_order("a")
    initiator.expect_message(ExecType=8, OrdRejReason=6)


def test_reused_user_ref_num_is_not_taken_for_an_order_of_the_day_before(fix_adapter):
    connection = log_on(fix_adapter)
    connection.enter_order("a")
    connection.log_out()
    seller = open_session(fix_adapter.cluster, 2)
    roll_day(fix_adapter.cluster, seller)
    assert open_session(fix_adapter.cluster).enter_order(10) == 1
    seller.execute_order(4, side="S")
    connection = log_on(fix_adapter, connection.next_number)
    connection.expect_message(Headline="unknown_execution")
    connection.expect_message(ExecType="C", ClOrdID="a", CumQty=0)
    connection.expect_message(ExecType="D", ClOrdID="OUCH-1", CumQty=4)


def test_day_roll_while_the_adapter_is_down(fix_adapter):
    connection = log_on(fix_adapter)
    first_time = format_time(-1)
    order_id = connection.enter_order("a")["OrderID"]
    fix_adapter.stop_process()
    seller = open_session(fix_adapter.cluster, 2)
    seller.execute_order(4, side="S")
    roll_day(fix_adapter.cluster, seller)
    fix_adapter.start_process()

    connection = log_on(fix_adapter, connection.next_number + 1)
    missing_number = connection.expect_message(MsgType=2)["BeginSeqNo"]
    connection.expect_message(ExecType="F", OrderID=order_id, LastQty=4)
    connection.expect_message(ExecType="C", OrderID=order_id, CumQty=4)
    connection.resend_order("b", missing_number, first_time)
    connection.expect_message(ExecType=8, ClOrdID="b", OrdRejReason=8)
    connection.send_message(dict(PossResend="Y") | make_order("a"))
    connection.expect_message(ExecType="I", OrderID=order_id, OrdStatus="C")
    assert connection.enter_order("a")["OrderID"] != order_id
    connection.send_message(make_order("c", MsgType="F", OrigClOrdID="a", OrdType=None, Price=None))
    connection.expect_message(ExecType=4, CumQty=0)


class SelfTradingClient:
    """Trades with itself, and checks each report against the earlier reports of its order."""

    def __init__(self, adapter):
        self.initiator = adapter.start_initiator(LARGE_ACCOUNT_IDS[0]).wait_for_logon()
        self.trades = []
        self._cluster = adapter.cluster
        self._random = random.Random(1)
        self._request_count = 0
        self._unanswered_ids = set()
        self._execution_ids = set()
        self._last_reports = {}  # By OrderID.

    def send_requests(self, order_count=200):
        open_orders = self._list_open_orders()
        for order in self._random.sample(open_orders, len(open_orders) // 2):
            send = self._random.choice([self.initiator.send_cancel, self.initiator.send_replace])
            send(self._allocate_id(), order["ClOrdID"], Symbol=order["Symbol"], Side=order["Side"],
                 OrderQty=self._random.randint(1, 20))
        for _ in range(order_count):
            self.initiator.send_order(
                self._allocate_id(), Symbol=self._random.choice(SYMBOLS),
                Side=self._random.choice("12"), OrderQty=self._random.randint(1, 20),
                Price=self._random.choice(["99.99", "100", "100.01"]))

    def receive_answers(self, remaining_count=0):
        while len(self._unanswered_ids) > remaining_count:
            self._receive_report()

    def verify_account(self):
        for symbol in SYMBOLS:  # Each answer follows all earlier trades of its engine.
            self.initiator.send_order(self._allocate_id(), Symbol=symbol, Price=90)
        self.receive_answers()
        side_counts = collections.Counter(trade["ExecID"][:-1] for trade in self.trades)
        assert set(side_counts.values()) == {2}
        self.initiator.log_out()
        session = open_session(self._cluster, LARGE_ACCOUNT_IDS[0], gateway_index=1)
        assert (sorted(session.restated_orders.values())
                == sorted(int(order["LeavesQty"]) for order in self._list_open_orders()))
        filled = sum(int(trade["LastQty"]) * parse_price(trade["LastPx"]) for trade in self.trades)
        assert filled > 1000 * PRICE
        wait_for_value(lambda: session.query_balance().filled, filled)

    def _list_open_orders(self):
        return [report for report in self._last_reports.values() if report["LeavesQty"] != "0"]

    def _allocate_id(self):
        self._request_count += 1
        self._unanswered_ids.add(str(self._request_count))
        return self._request_count

    def _receive_report(self):
        report = self.initiator.receive_message()
        # A replace below the executed quantity whose answer was lost appears as a cancel.
        is_unsolicited = report.get("ExecType") == "4" and "OrigClOrdID" not in report
        if report.get("ExecType") == "F":
            self.trades.append(report)
        elif is_unsolicited:
            assert report["Text"] == "not_live_after_reconnect"
        elif report.get("ExecType") == "D":  # One step of a reduction that a trade overtook.
            assert report["OrdStatus"] == "E"
        else:
            assert report["ClOrdID"] in self._unanswered_ids, f"a second answer: {report}"
            self._unanswered_ids.remove(report["ClOrdID"])
        assert "6" not in [report.get("OrdRejReason"), report.get("CxlRejReason")], "a duplicate"
        if report["MsgType"] == "8":
            self._check_execution_report(report)

    def _check_execution_report(self, report):
        assert report["ExecID"] not in self._execution_ids
        self._execution_ids.add(report["ExecID"])
        assert int(report["LeavesQty"]) in [0, int(report["OrderQty"]) - int(report["CumQty"])]
        if previous := self._last_reports.get(report["OrderID"]):
            assert int(report["CumQty"]) == int(previous["CumQty"]) + int(report.get("LastQty", 0))
        else:
            assert report["ExecType"] in "08"
        self._last_reports[report["OrderID"]] = report


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("fix_adapter", ["tcp", "shm"], indirect=True)
def test_session_continues_across_a_gateway_failover(fix_adapter, fault):
    client = SelfTradingClient(fix_adapter)
    for round_index in range(6):
        client.send_requests()
        if round_index == 2:
            client.receive_answers(remaining_count=180)
            getattr(fix_adapter.cluster.gateways[0], fault)()
            client.send_requests()
        client.receive_answers()
    assert fix_adapter.cluster.gateways[1].fetch_metric("gateway_orders_approved_total") > 0
    assert client.initiator.event_counts == {"logon": 1}
    client.verify_account()


def test_adapter_crashes_under_load_lose_and_double_nothing(fix_adapter):
    client = SelfTradingClient(fix_adapter)
    for crash_index, remaining_count in enumerate([2000, 999, 900, 700, 500, 300, 100, 0]):
        client.send_requests(order_count=1000)
        client.receive_answers(remaining_count)
        fix_adapter.stop_process()
        client.send_requests(order_count=20)  # The initiator stores these and resends them.
        fix_adapter.start_process()
        client.initiator.wait_for_logon(crash_index + 2)
        client.receive_answers()
    client.verify_account()


def test_busy_sessions_share_a_bounded_round(fix_adapter):
    """Output waits for a round's end. The messages of one round have the same SendingTime."""
    order_count, max_round_size = 300, 16384
    connections = [log_on(fix_adapter, login=login) for login in range(1, 81)]
    for connection in connections:
        for index in range(order_count):
            connection.send_message(make_order(f"a{index}", OrderQty=1))
        connection.skip_to_message(ClOrdID=f"a{order_count - 1}", ExecType=0)
    desk = RiskDesk(fix_adapter.cluster)
    with pause_adapter(fix_adapter):
        desk.apply_action("instrument set-bands", SYMBOLS[0], "80", "99")
        show_command = f"account show {len(connections)}"
        wait_for_value(lambda: desk.fetch_json(show_command)["open_order_count"], 0)
    round_sizes = collections.Counter(connection.expect_message(ExecType=4)["SendingTime"]
                                      for connection in connections for _ in range(order_count))
    assert max(round_sizes.values()) <= max_round_size + 1000  # A short one may share its time.
