"""Tests `trades break`, through commands, OUCH, the Python library, FIX and the feed."""

import functools

import pytest

from kestrel_client import (
    Accepted, AccountQueryResponse, BrokenTrade, Client, Executed, RejectReason, SessionConfig,
    ouch, soup,
)
from kestrel_client.messages import AccountQuery
from support.cluster import STREAM_KINDS, kill_nodes
from support.feed import describe_messages, fetch_feeds, request_session
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import (
    FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, get_credentials, send_login,
)
from support.session import open_session as open_any_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value

REASON = ("--reason", "erroneous price")

open_session = functools.partial(open_any_session, reports_breaks=True)


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def make_trade(buyer, seller, quantity, symbol=SYMBOLS[0]):
    """The buyer is the maker. Return the match number."""
    buyer.enter_order(quantity, symbol=symbol)
    seller.execute_order(quantity, side="S", symbol=symbol)
    return buyer.expect_report(Executed).match_number


def break_trade(desk, match_number, *arguments):
    return desk.apply_action("trades break", match_number, *REASON, *arguments)


def fetch_filled(desk, account_id, *arguments):
    return desk.fetch_json("account balance", account_id, *arguments)["filled"]


def connect_client(cluster, account_id=1):
    config = SessionConfig(silence_timeout=1, login_timeout=TIMEOUT_SECONDS)
    return Client(cluster.gateway_addresses, *get_credentials(cluster, account_id), config=config)


def test_break_returns_the_credit_once_and_shows_everywhere(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, LARGE_ACCOUNT_IDS[0], 1)
    match_number = make_trade(buyer, seller, FULL_QUANTITY - 1)
    make_trade(buyer, seller, 1)
    buyer.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
    wait_for_value(lambda: fetch_filled(desk, 1), "1000000.0000")
    earlier_sequence = desk.fetch_last_sequence()

    result = break_trade(desk, match_number, "--request-id=break-1")
    terms = {"match_number": match_number, "order_id": 1, "order_symbol": SYMBOLS[0],
             "broken_quantity": FULL_QUANTITY - 1, "broken_price": PRICE, "is_restated": False}
    buyer.expect_report(BrokenTrade, order_side="B", sided_liquidity="A", **terms)
    seller.expect_report(BrokenTrade, order_side="S", sided_liquidity="R", **terms)
    repeat = break_trade(desk, match_number, "--request-id=break-1")
    assert (repeat["sequence"], repeat["duplicate"]) == (result["sequence"], True)
    desk.expect_refusal("already_broken", "trades break", match_number, *REASON)
    buyer.spend_remaining_balance(FULL_QUANTITY - 1)

    assert fetch_filled(desk, 1) == "100.0000"
    assert fetch_filled(desk, 1, "--sequence", earlier_sequence) == "1000000.0000"
    assert desk.fetch_json("account positions", 1)["positions"][0]["bought"] == 1
    row = desk.fetch_json("account history", 1)["events"][0]
    assert (row["type"], row["details"]["match_number"]) == ("trade_broken", str(match_number))
    assert [(row["account_id"], row["side"], row["quantity"], row["liquidity"], row["match_number"])
            for row in desk.export_trades("--after", earlier_sequence)] == [
        (account_id, side, "-9999", "broken", str(match_number))
        for account_id, side in [("1", "buy"), ("99", "sell")]]
    assert [(row["account_id"], row["order_id"], row["quantity"], row["match_number"])
            for row in desk.export_orders() if row["event"] == "broken"] == [
        (account_id, "1", "9999", str(match_number)) for account_id in ["1", "99"]]
    assert ("B", match_number) in describe_messages(request_session(fetch_feeds(desk)[0]))
    assert [(record["outcome"], record["arguments"]["reason"])
            for record in desk.fetch_audit_records()] == [
        (outcome, REASON[1]) for outcome in ["applied", "duplicate", "refused"]]


def test_only_a_match_of_the_current_day_can_be_broken(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    first_match, second_match = (make_trade(buyer, seller, quantity) for quantity in [1, 2])
    assert "--reason" in desk.expect_refusal("invalid_argument", "trades break", first_match)
    for match_number in [0, second_match + 1, 5 << 56, 2**63 - 1]:
        desk.expect_refusal("unknown_match", "trades break", match_number, *REASON)
    desk.create_operator("risk", "risk").run_command("trades break", first_match, *REASON,
                                                     expected_exit_code=1)
    desk.end_day()
    break_trade(desk, first_match, "--request-id=after-close")
    desk.expect_refusal("unknown_match", "trades break", second_match + 1, *REASON)  # The break's.
    assert fetch_filled(desk, 1) == "200.0000"
    desk.start_day()
    desk.expect_refusal("unknown_match", "trades break", second_match, *REASON)
    assert break_trade(desk, first_match, "--request-id=after-close")["duplicate"]
    assert fetch_filled(desk, 1) == "0.0000"


def test_break_of_a_match_that_the_sequencer_lacks_is_not_refused(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    cluster.set_fault_rules("sequencer", {"kinds": ["channel"], "sources": ["engine"], "drop": 1})
    match_number = make_trade(buyer, seller, 1)
    result = desk.run_command("trades break --timeout=2 --json --request-id early", match_number,
                              *REASON, expected_exit_code=2)
    assert "unknown_match" not in result.stdout
    cluster.set_fault_rules("sequencer")
    break_trade(desk, match_number, "--request-id", "early")
    assert buyer.expect_report(BrokenTrade).match_number == match_number


def test_repeated_break_of_an_earlier_day_needs_no_engine(cluster, desk):
    match_number = make_trade(open_session(cluster), open_session(cluster, 2, 1), 1)
    break_trade(desk, match_number, "--request-id", "first-day")
    desk.apply_action("day end --day-number 1")
    desk.apply_action("day start --day-number 2")
    kill_nodes(cluster.get_nodes("engine"))
    assert desk.fetch_json("trades break --request-id first-day", match_number,
                           *REASON)["duplicate"]


def test_every_match_is_found_among_those_of_another_engine(cluster, desk):
    trader, buyer, seller = (open_session(cluster, login) for login in [LARGE_ACCOUNT_IDS[0], 1, 2])
    match_numbers = []
    for report_count in [0, 2, 20_000, 600]:
        trader.generate_trade_reports(report_count, SYMBOLS[1])
        match_numbers.append(make_trade(buyer, seller, 1))
    wait_for_value(lambda: fetch_filled(desk, 1), "400.0000")
    for match_number in [*match_numbers, (1 << 56) + 5000]:
        break_trade(desk, match_number)
    assert fetch_filled(desk, 1) == "0.0000"
    assert {trader.expect_report(BrokenTrade).order_side for _ in range(2)} == {"B", "S"}


def test_break_binds_a_net_account_whose_gateway_lags(start_exchange):
    cluster = start_exchange("stream.silence_timeout=600s")
    desk = RiskDesk(cluster)
    desk.apply_action("firm create north --limit 2000000")
    desk.apply_action("account set-firm 1 north")
    desk.apply_action("account set-mode 1 net")
    trader, other = open_session(cluster), open_session(cluster, LARGE_ACCOUNT_IDS[0], 1)
    match_number = make_trade(trader, other, FULL_QUANTITY // 2)
    make_trade(other, trader, FULL_QUANTITY + 1, SYMBOLS[1])
    wait_for_value(lambda: fetch_filled(desk, 1), "1500100.0000")
    cluster.gateways[0].set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    desk.fetch_json("trades break", match_number, *REASON)
    trader.expect_report(BrokenTrade)
    trader.expect_order_reject(RejectReason.STALE_CONTROL, side="S", symbol=SYMBOLS[1])
    cluster.gateways[0].set_fault_rules()
    desk.apply_action("firm set-warning north 90")

    trader.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, side="S", symbol=SYMBOLS[1])
    trader.spend_remaining_balance(2 * FULL_QUANTITY + 1)
    firm = desk.fetch_json("firm show north")
    assert (firm["credit"], firm["used"]) == ("1000100.0000", "1000100.0000")


def test_position_limit_counts_a_break_also_on_the_next_day(cluster, desk):
    desk.apply_action("account set-position-limit 1 --max-long 5 --max-short 0")
    trader, other = open_session(cluster), open_session(cluster, 2, 1)
    match_number = make_trade(trader, other, 5)
    trader.expect_order_reject(RejectReason.POSITION_LIMIT)
    wait_for_value(lambda: fetch_filled(desk, 1), "500.0000")
    break_trade(desk, match_number)
    trader.expect_report(BrokenTrade)
    other.expect_report(BrokenTrade)
    trader.expect_order_reject(RejectReason.POSITION_LIMIT, side="S")
    trader.enter_order(5)
    desk.end_day()
    desk.start_day()
    trader, other = open_session(cluster), open_session(cluster, 2, 1)
    make_trade(trader, other, 4)
    open_session(cluster, gateway_index=1).expect_order_reject(RejectReason.POSITION_LIMIT, 2)


def test_break_completes_once_its_engine_returns(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    match_number = make_trade(buyer, seller, 1)
    wait_for_value(lambda: fetch_filled(desk, 1), "100.0000")
    replicas = cluster.get_nodes("engine-0")
    kill_nodes(replicas)
    result = desk.run_command("trades break --timeout=1 --request-id=break-1", match_number,
                              *REASON, expected_exit_code=2)
    assert "engine-0" in result.stderr and fetch_filled(desk, 1) == "100.0000"
    cluster.find_leader("sequencer").kill()
    cluster.start_nodes()
    assert break_trade(desk, match_number, "--request-id=break-1")["duplicate"]
    buyer.expect_report(BrokenTrade)
    buyer.wait_for_exposure(filled=0)
    assert len(desk.export_trades()) == 4


@pytest.mark.parametrize("rule_version", [3, 4])
def test_library_gets_each_break_once_through_an_absence_and_a_kill(start_exchange, rule_version):
    cluster = start_exchange(f"max_rule_version={rule_version}")
    desk = RiskDesk(cluster)
    seller = open_session(cluster, 2, 1)
    with connect_client(cluster) as client:
        client.enter_order(SYMBOLS[0], "B", 3, PRICE)
        client.wait_for_event(Accepted, TIMEOUT_SECONDS)
        matches = [seller.execute_order(1, side="S").match_number for _ in range(3)]
        assert [client.wait_for_event(Executed, TIMEOUT_SECONDS).match_number
                for _ in matches] == matches
        wait_for_value(lambda: fetch_filled(desk, 1), "300.0000")

        def expect_break(match_number, is_restated):
            report = client.wait_for_event(BrokenTrade, TIMEOUT_SECONDS)
            assert (report.match_number, report.is_restated) == (match_number, is_restated)

        break_trade(desk, matches[0])
        expect_break(matches[0], False)
        kill_nodes(cluster.gateways)
        desk.fetch_json("trades break", matches[1], *REASON)
        cluster.start_nodes()
        expect_break(matches[1], True)
        desk.apply_action("account kill 1")
        break_trade(desk, matches[2])
        expect_break(matches[2], rule_version == 3)
        client.wait_until_ready(TIMEOUT_SECONDS)
        client.query_balance()
        assert client.wait_for_event(AccountQueryResponse, TIMEOUT_SECONDS).filled == 0
        assert not any(isinstance(event, (BrokenTrade, Executed)) for event in client.poll_events())


def test_plain_client_gets_the_days_breaks_after_their_executions(cluster, desk):
    match_number = make_trade(open_session(cluster), open_session(cluster, 2, 1), 1)
    wait_for_value(lambda: fetch_filled(desk, 1), "100.0000")
    break_trade(desk, match_number)
    session = send_login(cluster)
    session.expect_login()
    session.send_requests(AccountQuery())
    session.expect_report(Executed, match_number=match_number)
    session.expect_report(BrokenTrade, match_number=match_number, is_of_current_day=True)
    session.expect_report(AccountQueryResponse)


def test_cursor_that_does_not_count_breaks_repeats_no_execution(cluster, desk):
    def recover_session(cursor):
        session = send_login(cluster)
        session.expect_login()
        session.send_requests(AccountQuery(is_restated=True, execution_cursor=cursor))
        marker = session.expect_report(AccountQueryResponse)
        session.next_order_id = marker.next_order_id
        return session, marker.execution_cursor

    buyer, _ = recover_session({})
    match_number = make_trade(buyer, open_session(cluster, 2, 1), 1)
    wait_for_value(lambda: fetch_filled(desk, 1), "100.0000")
    break_trade(desk, match_number)
    assert b"BrokenTrades" in buyer.receive_packet().payload and buyer.receive_packet() is None
    assert recover_session({0: 1})[1] == {0: 2}


def test_match_of_an_earlier_generation_is_broken_once(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    first_match, second_match = (make_trade(buyer, seller, quantity) for quantity in [1, 2])
    wait_for_value(lambda: fetch_filled(desk, 1), "300.0000")
    break_trade(desk, first_match)
    cluster.run_command("down")
    start_new_generation(cluster)
    desk.expect_refusal("already_broken", "trades break", first_match, *REASON)
    break_trade(desk, second_match)
    desk.expect_refusal("already_broken", "trades break", second_match, *REASON)
    assert fetch_filled(desk, 1) == "0.0000"
    session = send_login(cluster)
    session.expect_login()
    session.send_requests(AccountQuery(is_restated=True, execution_cursor={0: 2},
                                       reports_breaks=True))
    for match_number in [first_match, second_match]:
        session.expect_report(BrokenTrade, match_number=match_number)
    session.expect_report(AccountQueryResponse, is_history_unavailable=False)


def test_fix_client_gets_a_trade_cancel_also_after_the_adapters_outage(fix_adapter):
    desk = RiskDesk(fix_adapter.cluster)
    seller = open_session(fix_adapter.cluster, 2, 1)
    initiator = fix_adapter.start_initiator().wait_for_logon()
    initiator.enter_order("buy", OrderQty=3)
    matches = [seller.execute_order(quantity, side="S").match_number for quantity in [1, 2]]
    fills = [initiator.expect_message(ExecType="F") for _ in matches]
    wait_for_value(lambda: fetch_filled(desk, 1), "300.0000")

    def expect_trade_cancel(fill):
        initiator.expect_message(ExecType="H", ExecRefID=fill["ExecID"], ClOrdID="buy",
                                 ExecID=fill["ExecID"] + "B", OrderID=fill["OrderID"],
                                 LastQty=fill["LastQty"], LastPx=fill["LastPx"], LeavesQty=0)

    break_trade(desk, matches[0])
    expect_trade_cancel(fills[0])
    fix_adapter.stop_process()
    break_trade(desk, matches[1])
    fix_adapter.start_process()
    initiator.wait_for_logon(2)
    expect_trade_cancel(fills[1])
    initiator.enter_order("next")


def test_no_execution_follows_a_break_that_the_session_omits(cluster, desk):
    """The client's cursor would miss one report, so its next login would repeat the execution."""
    buyer = open_any_session(cluster)
    seller = open_session(cluster, LARGE_ACCOUNT_IDS[0], 1)
    match_number = make_trade(buyer, seller, 1)
    buyer.enter_order(2)
    # The engine then resends the break and the execution in one datagram.
    cluster.gateways[0].set_fault_rules({"kinds": ["channel"], "drop": 1})
    break_trade(desk, match_number)
    seller.expect_report(BrokenTrade)
    seller.execute_order(2, side="S")
    cluster.gateways[0].set_fault_rules()
    assert [packet.packet_type for packet in iter(buyer.receive_packet, None)] == [soup.DEBUG]


@pytest.mark.parametrize("logs_in_while_killed", [False, True])
def test_killed_account_gets_its_break_and_keeps_its_session(cluster, desk, logs_in_while_killed):
    buyer = open_session(cluster)
    match_number = make_trade(buyer, open_session(cluster, 2, 1), 1)
    desk.apply_action("account kill 1")
    if logs_in_while_killed:
        buyer = open_session(cluster, gateway_index=1)
    buyer.wait_for_exposure(filled=PRICE)
    break_trade(desk, match_number)
    buyer.expect_report(BrokenTrade, match_number=match_number)
    buyer.wait_for_exposure(filled=0)
    desk.apply_action("account reinstate 1")
    buyer.spend_remaining_balance(FULL_QUANTITY)


def test_break_frees_the_retained_credit_of_a_gross_account(cluster, desk):
    desk.apply_action("firm create north --limit 2000000")
    desk.apply_action("account set-firm 1 north")
    match_number = make_trade(open_session(cluster), open_session(cluster, 2, 1), 8)
    wait_for_value(lambda: fetch_filled(desk, 1), "800.0000")
    desk.apply_action("account set-balance 1 100")
    assert desk.fetch_json("firm show north")["credit"] == "800.0000"
    break_trade(desk, match_number)
    wait_for_value(lambda: desk.fetch_json("firm show north")["credit"], "100.0000")


def test_break_of_one_match_keeps_its_auction_in_the_prices(cluster, desk):
    def fetch_last_trade():
        row = desk.fetch_json("market prices")["prices"][0]
        return row["last"], row["last_quantity"]

    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    desk.apply_action("instrument call", SYMBOLS[0])
    for quantity in [1000, 1]:
        buyer.enter_order(quantity)
    seller.enter_order(1001, side="S")
    desk.apply_action("instrument uncross", SYMBOLS[0])
    first_match_number = buyer.expect_report(Executed).match_number
    break_trade(desk, buyer.expect_report(Executed).match_number)
    buyer.expect_report(BrokenTrade)
    buyer.enter_order(7)  # The feed has it after the break.
    wait_for_value(lambda: len(desk.fetch_json("market depth", SYMBOLS[0])["bids"]), 1)
    [trade] = desk.fetch_json("market depth", SYMBOLS[0])["trades"]
    assert (trade["quantity"], trade["broken_quantity"]) == (1000, 1)
    assert "1000" in desk.run_command("market depth", SYMBOLS[0]).stdout
    assert fetch_last_trade() == ("100.0000", 1000)
    break_trade(desk, first_match_number)
    wait_for_value(lambda: desk.fetch_json("market depth", SYMBOLS[0])["trades"], [])
    assert fetch_last_trade() == (None, None)


@pytest.mark.parametrize("kill_count", [1, 2, 3])
def test_killed_account_gets_its_break_after_each_kill_count(cluster, desk, kill_count):
    buyer = open_session(cluster, reports_breaks=True)
    buyer.enter_order(1)
    match_number = open_session(cluster, 2, 1).execute_order(1, side="S").match_number
    buyer.receive_report()
    cluster.gateways[0].pause()  # So that no kill probe precedes the break.
    for _ in range(kill_count):
        desk.run_command("account kill 1")
    desk.run_command("trades break", match_number, "--reason=error")
    cluster.gateways[0].resume()
    packet = buyer.receive_packet()
    if packet is None or packet.packet_type != soup.SEQUENCED_DATA:
        pytest.fail("the session was closed without a Broken Trade")
    assert isinstance(ouch.decode_report(packet.payload), BrokenTrade)
