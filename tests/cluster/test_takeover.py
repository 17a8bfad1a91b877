"""Tests that only one gateway can spend an account's balance."""

import time

from kestrel_client import RejectReason, ouch, soup
from kestrel_client.messages import Accepted, Canceled, CancelOrder, EnterOrder, Rejected
from support.cluster import STREAM_KINDS
from support.session import (
    BALANCE, FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, RawSession, get_credentials,
    open_session, send_login,
)
from support.trader import Trader, wait_for_answers
from support.waiting import TIMEOUT_SECONDS, sleep_until, wait_for_value

HALF_QUANTITY = FULL_QUANTITY // 2


def test_gateway_paused_for_2_s_cannot_spend_a_moved_balance(start_exchange, transport):
    def spend_whole_balance(trader):
        return {trader.send_order(HALF_QUANTITY, symbol=symbol) for symbol in SYMBOLS}

    cluster = start_exchange()
    gateway = cluster.gateways[0]
    traders = [Trader(cluster, account_id) for account_id in range(1, 6)]
    # The approved orders stay in the gateway's channels, which retransmit them after the pause.
    cluster.set_fault_rules("engine", {"sources": [gateway.name], "drop": 1})
    for trader in traders:
        spend_whole_balance(trader)
    gateway.wait_for_metric("gateway_orders_approved_total", 2 * len(traders))
    gateway.pause()
    resume_time = time.monotonic() + 2

    wait_for_answers(traders)  # The clients detect the silence and move by themselves.
    assert [trader.client.gateway_index for trader in traders] == [1] * len(traders)
    new_order_ids = [spend_whole_balance(trader) for trader in traders]
    wait_for_answers(traders)
    assert cluster.fetch_metrics("engine", "engine_stale_epoch_rejects_total") == [0] * 6

    cluster.set_fault_rules("engine")
    sleep_until(resume_time)
    gateway.resume()
    wait_for_value(lambda: cluster.fetch_metrics("engine", "engine_stale_epoch_rejects_total"),
                   [len(traders)] * 6)
    gateway.wait_for_metric("gateway_accounts_moved_total", len(traders))
    assert [trader.accepted_ids for trader in traders] == new_order_ids
    for trader in traders:
        assert trader.verify_account().query_balance().reserved == BALANCE


def test_owner_that_missed_the_takeover_is_rejected_by_epoch(start_exchange, transport):
    cluster = start_exchange("stream.silence_timeout=600s")
    old_session = open_session(cluster)
    cluster.gateways[0].set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    new_session = open_session(cluster, gateway_index=1)
    new_session.spend_remaining_balance(FULL_QUANTITY, symbol=SYMBOLS[0])

    # The new owner has sent no order to this engine.
    old_session.expect_order_reject(RejectReason.STALE_EPOCH, symbol=SYMBOLS[1])
    old_session.expect_packet(soup.END_OF_SESSION)
    assert cluster.gateways[0].fetch_metric("gateway_orders_approved_total") == 1


def test_resting_order_counts_and_missed_executions_arrive_once(start_exchange, transport):
    cluster = start_exchange()
    trader = Trader(cluster, 1)
    for symbol in SYMBOLS:
        trader.send_order(HALF_QUANTITY, symbol=symbol)
    wait_for_answers([trader])
    match_numbers = set()
    for gateway_index in [1, 0, 1, 0]:
        seller = open_session(cluster, LARGE_ACCOUNT_IDS[0])
        for symbol in SYMBOLS:  # The trader does not read these executions before it moves.
            match_numbers.add(seller.execute_order(7, side="S", symbol=symbol).match_number)
        trader.move_to_gateway(gateway_index)
        assert trader.executions.keys() == match_numbers
        trader.client.enter_order(SYMBOLS[0], "B", 1, PRICE)
        reject = trader.client.wait_for_event(Rejected, TIMEOUT_SECONDS)
        assert reject.reason == RejectReason.INSUFFICIENT_BALANCE
    assert all(execution.is_restated for execution in trader.executions.values())
    trader.verify_account()


def receive_login_outcome(session):
    """Return the order id of the first Accepted, or None after End of Session."""
    session.expect_login()
    while (packet := session.receive_packet()).packet_type != soup.END_OF_SESSION:
        report = ouch.decode_report(packet.payload)
        if isinstance(report, Accepted):
            return report.order_id
        if isinstance(report, Rejected) and report.reason == RejectReason.UNAVAILABLE:
            session.next_order_id = 3  # Its order preceded Login Accepted, and the logins overlap.
            session.send_order(FULL_QUANTITY)
    return None


def test_racing_logins_spend_the_balance_once(start_exchange, transport):
    cluster = start_exchange()
    for account_id in range(1, 31):
        sessions = [RawSession(gateway) for gateway in cluster.gateways]
        login = soup.encode_login_request(*get_credentials(cluster, account_id))
        orders = [EnterOrder(1 + index, "B", FULL_QUANTITY, symbol, PRICE)
                  for index, symbol in enumerate(SYMBOLS)]
        segments = [login + ouch.encode_packet(order) for order in orders]
        for session, segment in zip(sessions, segments):
            session.socket.sendall(segment)

        # The later owner gets its own order accepted, or the earlier owner's order restated.
        accepted_ids = {receive_login_outcome(session) for session in sessions} - {None}
        assert len(accepted_ids) == 1
        assert open_session(cluster, account_id).restated_orders.keys() == accepted_ids


def start_partial_fence(cluster):
    """Rest an order at each engine, then log in at gateway 1, which cannot reach engine 1."""
    old_session = open_session(cluster)
    order_ids = [old_session.enter_order(3000, symbol=symbol) for symbol in SYMBOLS]
    cluster.set_fault_rules("engine-1", {"sources": ["gateway-1"], "drop": 1})
    cluster.gateways[0].set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    new_session = send_login(cluster, gateway_index=1)
    new_session.expect_login()
    new_session.expect_report(Accepted, order_id=order_ids[0], is_restated=True)
    new_session.next_order_id = 100
    return old_session, new_session, order_ids


def test_delayed_fence_counts_what_the_old_owner_spent_meanwhile(start_exchange, transport):
    cluster = start_exchange("stream.silence_timeout=600s")
    old_session, new_session, order_ids = start_partial_fence(cluster)
    held_order_id = new_session.send_order(3001)
    new_session.send_requests(CancelOrder(order_ids[0]))
    new_session.expect_report(Canceled, order_id=order_ids[0])
    late_order_id = old_session.enter_order(4000, symbol=SYMBOLS[1])

    cluster.set_fault_rules("engine-1")
    restated_ids = {new_session.expect_report(Accepted, is_restated=True).order_id
                    for _ in range(2)}
    assert restated_ids == {order_ids[1], late_order_id}
    new_session.expect_report(Rejected, order_id=held_order_id,
                              reason=RejectReason.INSUFFICIENT_BALANCE)
    new_session.spend_remaining_balance(3000)


def test_account_recovers_after_its_new_owner_dies_in_mid_fence(start_exchange, transport):
    cluster = start_exchange("stream.silence_timeout=600s", options=["--gateways", 3])
    old_session, _, order_ids = start_partial_fence(cluster)
    cluster.gateways[1].kill()
    order_ids.append(old_session.enter_order(3000, symbol=SYMBOLS[1]))
    old_session.expect_order_reject(RejectReason.STALE_EPOCH, symbol=SYMBOLS[0])

    session = open_session(cluster, gateway_index=2)
    assert session.restated_orders == dict.fromkeys(order_ids, 3000)
    session.spend_remaining_balance(1000)
