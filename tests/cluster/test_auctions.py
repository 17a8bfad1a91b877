"""Tests halts, call auctions and volatility calls, through commands, OUCH, FIX and the feed."""

import collections

import pytest

from kestrel_client import (
    MARKET_PRICE, Accepted, Canceled, Client, Executed, RejectReason, Replaced, SessionConfig,
    TimeInForce, TradingStatus, parse_price,
)
from kestrel_client.messages import CancelOrder, ReplaceOrder
from support.cluster import STREAM_KINDS, kill_nodes
from support.feed import describe_messages, fetch_feeds, request_session
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import (
    BALANCE, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, get_credentials, open_session,
)
from support.waiting import TIMEOUT_SECONDS, wait_for_value

UPPER_BAND = parse_price("110")


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def status_adapter(fix_adapter):
    fix_adapter.stop_process()
    fix_adapter.command.append("--security-status")
    fix_adapter.start_process()
    return fix_adapter


def fetch_status(desk, symbol=SYMBOLS[0]):
    return desk.fetch_json("instrument status", symbol)


def fetch_feed_messages(desk, message_types):
    return [message for message in describe_messages(request_session(fetch_feeds(desk)[0]))
            if message[0] in message_types and SYMBOLS[0] in message]


def connect_listener(cluster):
    config = SessionConfig(silence_timeout=1, login_timeout=TIMEOUT_SECONDS,
                           reports_trading_status=True)
    return Client(cluster.gateway_addresses, *get_credentials(cluster, 9), config=config)


def receive_state(client):
    status = client.wait_for_event(TradingStatus, TIMEOUT_SECONDS)
    return status.symbol, status.state


def test_market_halt_covers_every_engine_and_keeps_the_credit(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    order_ids = [buyer.enter_order(3, symbol=symbol) for symbol in SYMBOLS]
    seller.execute_order(1, side="S")
    buyer.expect_report(Executed)
    desk.apply_action("instrument halt", SYMBOLS[1])
    desk.apply_action("market halt")
    cluster.find_leader("engine-0").kill()
    for symbol in SYMBOLS:
        seller.expect_order_reject(RejectReason.HALTED, side="S", symbol=symbol)
    buyer.send_requests(CancelOrder(order_ids[0], 1))
    buyer.expect_report(Canceled, quantity=1)

    desk.apply_action("market halt --cancel-orders")
    reports = [buyer.expect_report(Canceled, reason="H") for _ in SYMBOLS]
    assert sorted(report.order_id for report in reports) == order_ids
    desk.apply_action("market resume")
    buyer.wait_for_exposure(filled=PRICE)
    buyer.enter_order(1)
    buyer.expect_order_reject(RejectReason.HALTED, symbol=SYMBOLS[1])
    assert [message[2] for message in fetch_feed_messages(desk, "H")] == ["T", "H", "T"]
    actions = {record["action"] for record in desk.fetch_audit_records()}
    assert {"instrument halt", "market halt", "market resume"} <= actions


def test_instrument_halt_cancels_only_its_own_orders(cluster, desk):
    session = open_session(cluster)
    order_id = session.enter_order(1)
    session.enter_order(2, symbol="SYM002")
    desk.apply_action("instrument halt --cancel-orders", SYMBOLS[0])
    session.expect_report(Canceled, order_id=order_id, reason="H")
    session.expect_order_reject(RejectReason.HALTED)
    session.wait_for_exposure(reserved=2 * PRICE)


def test_client_learns_each_status_once_across_a_failover(cluster, desk):
    desk.apply_action("instrument halt", SYMBOLS[0])
    desk.apply_action("instrument halt", SYMBOLS[1])
    with connect_listener(cluster) as client:
        assert [receive_state(client) for _ in SYMBOLS] == [(symbol, "H") for symbol in SYMBOLS]
        cluster.gateways[0].kill()
        desk.apply_action("instrument resume", SYMBOLS[1])
        assert receive_state(client) == (SYMBOLS[1], "T")
        desk.apply_action("instrument call", SYMBOLS[0])
        assert receive_state(client) == (SYMBOLS[0], "Q")
        desk.apply_action("instrument uncross", SYMBOLS[0])
        assert receive_state(client) == (SYMBOLS[0], "T")


def test_restarted_gateway_reports_the_earlier_statuses(cluster, desk):
    desk.apply_action("instrument call", SYMBOLS[0])
    desk.apply_action("instrument halt", SYMBOLS[1])
    kill_nodes(cluster.gateways)
    cluster.start_nodes()
    with connect_listener(cluster) as client:
        desk.apply_action("instrument halt", "SYM002")
        for expected_state in [(SYMBOLS[0], "Q"), (SYMBOLS[1], "H"), ("SYM002", "H")]:
            assert receive_state(client) == expected_state
        desk.apply_action("instrument resume", SYMBOLS[1])
        assert receive_state(client) == (SYMBOLS[1], "T")


def test_opening_auction_survives_every_failover(cluster, desk):
    desk.end_day()
    desk.apply_action("market call")
    desk.start_day()
    buyer, seller = open_session(cluster, 1, 1), open_session(cluster, 2)
    seller.enter_order(8, side="S", price=parse_price("98"))
    buyer.enter_order(4, price=MARKET_PRICE)
    order_id = buyer.enter_order(1, price=parse_price("99"), cross="O")
    buyer.send_requests(ReplaceOrder(order_id, buyer.allocate_order_id(), 6, parse_price("102")))
    buyer.expect_report(Replaced, cross="O")
    buyer.expect_order_reject(RejectReason.CALL_IN_PROGRESS,
                              time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
    price = parse_price("102")
    wait_for_value(lambda: fetch_feed_messages(desk, "I")[-1:],
                   [("I", 8, 2, "B", SYMBOLS[0], 0, price, price, "O")])
    assert not fetch_feed_messages(desk, "A")

    for node in [cluster.find_leader("engine-0"), cluster.find_leader("sequencer"),
                 cluster.gateways[0]]:
        node.kill()
    seller = open_session(cluster, 2, 1)
    assert seller.restated_orders == {1: 8}
    seller.wait_for_exposure(reserved=8 * UPPER_BAND)
    result = desk.apply_action("instrument uncross", SYMBOLS[0])
    assert (result["auction_price"], result["auction_quantity"]) == ("102.0000", 8)
    for session in [buyer, buyer, seller, seller]:
        session.expect_report(Executed, quantity=4, price=price, liquidity="O")
    buyer.expect_report(Canceled, quantity=2, reason="I")
    for session in [buyer, seller]:
        session.wait_for_exposure(filled=8 * price)
    assert [message[1:4] for message in fetch_feed_messages(desk, "Q")] == [(8, SYMBOLS[0], price)]
    assert (fetch_status(desk)["phase"], fetch_status(desk, SYMBOLS[1])["phase"]) == (
        "continuous", "call")
    assert len(desk.export_trades()) == 4


def test_auction_never_executes_a_sell_above_its_reservation(cluster, desk):
    old_seller, new_seller, buyer = (open_session(cluster, login) for login in [1, 2, 99])
    quantity = BALANCE // UPPER_BAND
    old_seller.enter_order(quantity, side="S", price=parse_price("90"))
    old_seller.wait_for_exposure(reserved=quantity * parse_price("90"))
    old_seller.enter_order(1800, symbol=SYMBOLS[1])  # Uses what the sell has released.
    desk.apply_action("instrument call", SYMBOLS[0])
    new_seller.enter_order(quantity, side="S", price=parse_price("90"))
    new_seller.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, 2, symbol=SYMBOLS[1])
    buyer.enter_order(3 * quantity, price=UPPER_BAND)
    desk.apply_action("instrument uncross", SYMBOLS[0])
    old_seller.expect_report(Canceled, quantity=quantity, reason="K")
    new_seller.expect_report(Executed, quantity=quantity, price=UPPER_BAND)
    new_seller.wait_for_exposure(filled=quantity * UPPER_BAND)


def test_closing_auction_sets_the_closing_price_and_the_next_band(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    price = parse_price("108")
    buyer.enter_order(5, price=MARKET_PRICE, cross="C")
    seller.enter_order(5, side="S", price=price)
    desk.apply_action("market call --auction closing --duration-ms 50")
    buyer.expect_report(Executed, quantity=5, price=price, liquidity="C")
    wait_for_value(
        lambda: {row["phase"] for row in desk.fetch_json("market status")["instruments"]},
        {"closed"})
    buyer.expect_order_reject(RejectReason.MARKET_CLOSED)
    desk.end_day()
    desk.start_day()
    assert [fetch_status(desk, symbol)["closing_price"] for symbol in SYMBOLS] == [
        "108.0000", "100.0000"]
    session = open_session(cluster, 3)
    session.enter_order(1, price=parse_price("118.80"))
    for text in ["118.81", "97.19"]:
        session.expect_order_reject(RejectReason.OUTSIDE_PRICE_BAND, price=parse_price(text))


def test_volatility_call_ends_by_itself_after_a_leader_change(cluster, desk):
    desk.apply_action("market set-rules --volatility-bps 200 --volatility-call-ms 600000")
    desk.apply_action("instrument set-rules --volatility-call-ms 2000", SYMBOLS[0])
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    leader = cluster.find_leader("engine-0")
    for text in ["102", "103"]:
        seller.enter_order(1, side="S", price=parse_price(text))
    with connect_listener(cluster) as client:
        buyer.enter_order(2, price=parse_price("103"))
        buyer.expect_report(Executed, price=parse_price("102"), liquidity="R")
        leader.kill()
        assert [receive_state(client)[1] for _ in range(2)] == ["P", "T"]
    buyer.expect_report(Executed, price=parse_price("103"), liquidity="K")
    assert fetch_feed_messages(desk, "J") == [
        ("J", SYMBOLS[0], PRICE, UPPER_BAND, parse_price("90"), 0)]


def test_large_auction_completes_exactly_once_when_its_leader_dies(cluster, desk):
    order_count = 20_000
    desk.apply_action("instrument call", SYMBOLS[0])
    sessions = [open_session(cluster, login) for login in LARGE_ACCOUNT_IDS]
    for session, side in zip(sessions, "BS"):
        for _ in range(order_count // 1000):
            session.send_requests(*(session.make_order(1, side) for _ in range(1000)))
            assert {session.expect_packet(b"S")[:1] for _ in range(1000)} == {Accepted.TYPE}
    leader = cluster.find_leader("engine-0")
    with desk.start_command("instrument uncross", SYMBOLS[0]) as command:
        first_report = sessions[0].expect_report(Executed)
        leader.kill()
        assert command.wait(TIMEOUT_SECONDS) == 0
    order_ids = collections.Counter([first_report.order_id])
    for session, count in zip(sessions, [order_count - 1, order_count]):
        order_ids.update(session.expect_report(Executed).order_id for _ in range(count))
        session.wait_for_exposure(filled=order_count * PRICE)
    assert set(order_ids.values()) == {2}
    assert fetch_status(desk)["auction_quantity"] == order_count


def test_bad_commands_are_refused_with_their_reason(cluster, desk):
    assert "call" in desk.expect_refusal("wrong_market_phase", "market uncross")
    desk.expect_refusal("unknown_instrument", "instrument call NONE")
    desk.expect_refusal("unknown_instrument", "instrument status NONE")
    for command in ["market set-rules", "market set-rules --volatility-bps 10001",
                    "market call --duration-ms 0"]:
        desk.expect_refusal("invalid_argument", command)
    desk.apply_action("instrument call", SYMBOLS[0])
    desk.apply_action("market halt")
    assert "halt" in desk.expect_refusal("wrong_market_phase", "instrument uncross", SYMBOLS[0])


def test_rules_of_an_instrument_override_those_of_the_market(cluster, desk):
    desk.apply_action("instrument set-rules --market-collar-bps 0", SYMBOLS[0])
    desk.apply_action("market set-rules --market-collar-bps 100 --closing-band-bps 0")
    assert [(status["market_collar_bps"], status["closing_band_bps"])
            for status in (fetch_status(desk, symbol) for symbol in SYMBOLS)] == [(0, 0), (100, 0)]
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    for text in ["100", "100.01"]:
        seller.enter_order(1, side="S", price=parse_price(text))
    buyer.enter_order(2, price=MARKET_PRICE)
    buyer.expect_report(Executed)
    buyer.expect_report(Canceled, reason="K")
    desk.apply_action("instrument set-rules --reset", SYMBOLS[0])
    assert fetch_status(desk)["market_collar_bps"] == 100


def test_fix_client_trades_in_auctions_and_gets_each_status(status_adapter):
    desk, symbol = RiskDesk(status_adapter.cluster), SYMBOLS[0]
    initiator = status_adapter.start_initiator().wait_for_logon()
    initiator.enter_order("close", TimeInForce=7, OrdType=1, Price=None, OrderQty=2)
    initiator.send_order("early", TimeInForce=2)
    initiator.expect_message(ExecType=8)
    desk.apply_action("instrument halt", symbol)
    initiator.expect_message(MsgType="f", Symbol=symbol, SecurityTradingStatus=2)
    desk.apply_action("instrument call --auction opening", symbol)
    initiator.expect_message(MsgType="f", SecurityTradingStatus=21, Text="opening_call")
    initiator.enter_order("open", TimeInForce=2, OrderQty=1)
    initiator.enter_order("sell", Side=2, OrderQty=3)
    desk.apply_action("instrument uncross", symbol)
    messages = [initiator.receive_message() for _ in range(3)]
    assert len({message["ExecID"] for message in messages if message["MsgType"] == "8"}) == 2
    assert [message["Text"] for message in messages if message["MsgType"] == "f"] == ["trading"]

    desk.apply_action("instrument call --auction closing", symbol)
    initiator.expect_message(MsgType="f", Text="closing_call")
    desk.apply_action("instrument uncross", symbol)
    messages = {message.get("ClOrdID"): message
                for message in (initiator.receive_message() for _ in range(3))}
    assert [messages[name]["OrdStatus"] for name in ["close", "sell"]] == ["2", "2"]
    assert (messages[None]["Text"], messages[None]["LastPx"]) == ("closed", "100.0000")


def test_fix_client_learns_of_a_resume_during_the_adapters_outage(status_adapter):
    desk = RiskDesk(status_adapter.cluster)
    initiator = status_adapter.start_initiator().wait_for_logon()
    desk.apply_action("instrument halt", SYMBOLS[0])
    initiator.expect_message(MsgType="f", Symbol=SYMBOLS[0], Text="halted")
    status_adapter.stop_process()
    desk.apply_action("instrument resume", SYMBOLS[0])
    status_adapter.start_process()
    initiator.wait_for_logon(2)
    while (message := initiator.expect_message(MsgType="f", Symbol=SYMBOLS[0]))["Text"] == "halted":
        assert "Y" in (message.get("PossDupFlag"), message.get("PossResend"))
    assert message["Text"] == "trading"


def test_new_generation_keeps_halts_rules_and_calls(cluster, desk):
    desk.apply_action("market set-rules --market-collar-bps 7")
    desk.apply_action("instrument call --auction closing", SYMBOLS[0])
    desk.apply_action("market halt")
    cluster.run_command("down")
    start_new_generation(cluster)
    cluster.start_nodes()
    session = open_session(cluster)
    session.expect_order_reject(RejectReason.HALTED, symbol=SYMBOLS[1])
    desk.apply_action("market resume")
    session.enter_order(1)
    session.enter_order(1, side="S")
    assert desk.apply_action("instrument uncross", SYMBOLS[0])["auction_quantity"] == 1
    status = fetch_status(desk)
    assert (status["phase"], status["market_collar_bps"]) == ("closed", 7)


def test_order_for_one_auction_never_executes_in_another(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    desk.apply_action("instrument call --auction opening", SYMBOLS[0])
    opening_id = buyer.enter_order(1, price=MARKET_PRICE, cross="O")
    market_id = buyer.enter_order(2, price=MARKET_PRICE)
    limit_id = buyer.enter_order(3, cross="O")
    opening_sell_id = seller.enter_order(4, side="S", cross="O")
    seller.enter_order(9, side="S", cross="C")
    desk.apply_action("instrument call --auction opening", SYMBOLS[0])
    buyer.wait_for_exposure(reserved=3 * UPPER_BAND + 3 * PRICE)

    desk.apply_action("market call --auction closing")
    assert desk.apply_action("instrument uncross", SYMBOLS[0])["auction_quantity"] == 2
    for order_id in [opening_id, limit_id]:
        buyer.expect_report(Canceled, order_id=order_id, reason="I")
    buyer.expect_report(Executed, order_id=market_id, quantity=2, liquidity="C")
    seller.expect_report(Canceled, order_id=opening_sell_id, quantity=4, reason="I")
    buyer.wait_for_exposure(filled=2 * PRICE)


@pytest.mark.parametrize("call_kind", ["volatility", "second", "first"])
def test_sell_replaced_before_its_gateway_learns_of_the_call_takes_part(start_exchange, call_kind):
    cluster = start_exchange("stream.silence_timeout=600s")
    desk, price = RiskDesk(cluster), parse_price("103")
    if call_kind == "volatility":
        desk.apply_action("market set-rules --volatility-bps 200 --volatility-call-ms 600000")
    elif call_kind == "second":
        desk.apply_action("instrument call", SYMBOLS[0])
        desk.apply_action("instrument uncross", SYMBOLS[0])
    buyer, seller = open_session(cluster), open_session(cluster, 2, 1)
    order_id = seller.enter_order(1, side="S", price=price)
    cluster.gateways[1].set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    if call_kind != "volatility":
        desk.fetch_json("instrument call", SYMBOLS[0])
    buyer.enter_order(2, price=parse_price("104"))
    seller.send_requests(ReplaceOrder(order_id, seller.allocate_order_id(), 1, price))
    seller.expect_report(Replaced)
    cluster.gateways[1].set_fault_rules()
    if desk.apply_action("instrument uncross", SYMBOLS[0])["auction_quantity"] != 1:
        pytest.fail(f"the replaced sell got {seller.receive_report()}")
    seller.expect_report(Executed, price=parse_price("104"))
    seller.wait_for_exposure(filled=parse_price("104"))


def test_day_end_in_a_call_reports_no_earlier_closing_price(cluster, desk):
    desk.apply_action("instrument call --auction closing", SYMBOLS[0])
    desk.apply_action("instrument uncross", SYMBOLS[0])
    desk.end_day()
    desk.start_day()
    desk.apply_action("instrument call --auction closing", SYMBOLS[0])
    desk.end_day()
    with connect_listener(cluster) as client:
        status = client.wait_for_event(TradingStatus, TIMEOUT_SECONDS)
    assert (status.symbol, status.state, status.auction_price) == (SYMBOLS[0], "C", 0)


def test_band_without_a_multiple_of_the_tick_is_refused(cluster, desk):
    desk.apply_action("instrument add NEW 1 100")
    desk.expect_refusal("invalid_argument", "instrument set-bands NEW 100.2 100.8")
    desk.apply_action("instrument set-bands NEW 100.2 101")


def test_instrument_without_a_trade_closes_at_its_listed_reference_price(cluster, desk):
    desk.apply_action("instrument add NEW 0.01 40 --lower-band 20 --upper-band 200")
    desk.apply_action("instrument call --auction closing NEW")
    desk.apply_action("instrument uncross NEW")
    assert fetch_status(desk, "NEW")["closing_price"] == "40.0000"
