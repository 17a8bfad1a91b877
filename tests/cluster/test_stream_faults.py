"""Tests datagram loss, gap repair and the refusal of orders during a gap."""

import time

import pytest

from kestrel_client import RejectReason
from kestrel_client.messages import Accepted, Canceled, CancelOrder
from support.cluster import STREAM_KINDS, kill_nodes
from support.session import FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_for_value, wait_until

FAULTY_NETWORK = {"drop": 0.05, "duplicate": 0.05, "reorder": 0.05, "corrupt": 0.01}
FAULT_METRICS = ["fault_dropped_total", "fault_duplicated_total", "fault_reordered_total",
                 "stream_gaps_total", "stream_duplicate_packets_total"]


def have_all_faults_fired(gateway):
    metrics = gateway.fetch_status()["metrics"]
    return all(metrics[name] >= 10 for name in FAULT_METRICS)


@pytest.mark.parametrize("fanout", ["multicast", "unicast", "partitioned"])
def test_balance_is_exact_at_its_sequence_on_a_faulty_stream(start_exchange, transport, fanout):
    cluster = start_exchange(f"stream.fanout={fanout}", "mtu=1500")
    gateway = cluster.gateways[0]
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    first_sequence = session.query_balance().stream_sequence
    gateway.set_fault_rules({"kinds": STREAM_KINDS, **FAULTY_NETWORK})
    report_count = 0

    def trade_and_check_balance():
        nonlocal report_count
        for symbol in SYMBOLS:
            session.generate_trade_reports(100, symbol)
            report_count += 100
            # Every event after `first_sequence` is a report of this account.
            response = session.query_balance()
            assert response.filled == (response.stream_sequence - first_sequence) * PRICE
        return have_all_faults_fired(gateway)

    wait_until(trade_and_check_balance)
    session.wait_for_exposure(filled=report_count * PRICE)
    assert sum(cluster.fetch_metrics("sequencer", "replay_retransmitted_events_total")) > 0
    assert gateway.fetch_metric("gateway_reacquires_total") == 0


def test_orders_and_trades_apply_once_with_faults_on_every_link(start_exchange, transport):
    cluster = start_exchange("mtu=1500", "gateway.reconcile_interval=100ms")
    for node in cluster.nodes.values():
        node.set_fault_rules(FAULTY_NETWORK)
    with BackgroundLoad(cluster) as load:
        load.wait_for_trades()
        wait_until(lambda: all(map(have_all_faults_fired, cluster.gateways)))
    for gateway in cluster.gateways:
        gateway.wait_for_metric("gateway_reconciliations_total")
        assert gateway.fetch_metric("gateway_ledger_mismatches_total") == 0


def lose_trade_reports(cluster, session, report_count):
    """Publish reports of the session's account that gateway 0 does not receive."""
    gateway, other_gateway = cluster.gateways
    last_sequence = session.query_balance().stream_sequence + report_count
    gateway.set_fault_rules({"kinds": ["stream"], "drop": 1})
    session.generate_trade_reports(report_count)
    other_gateway.wait_for_metric("stream_applied_sequence", last_sequence)
    # The reports may still be queued at the gateway. Each is in at most one datagram, so after
    # this many more drops, the gateway has reached the heartbeats that follow them.
    drop_count = gateway.fetch_metric("fault_dropped_total")
    gateway.wait_for_metric("fault_dropped_total", drop_count + report_count)
    gateway.set_fault_rules()


def test_recovers_the_last_reports_before_silence(start_exchange, transport):
    cluster = start_exchange()
    session = open_session(cluster)
    lose_trade_reports(cluster, session, 2)
    session.wait_for_exposure(filled=2 * PRICE)
    session.spend_remaining_balance(FULL_QUANTITY - 2)


def open_unfillable_gap(cluster, session):
    cluster.set_fault_rules(
        "sequencer", {"kinds": ["retransmit_request"], "sources": ["gateway-0"], "drop": 1})
    lose_trade_reports(cluster, session, 10)
    cluster.gateways[0].wait_for_metric("gateway_stream_gap")


def test_refuses_orders_while_retransmits_are_down_for_10_s(start_exchange, transport):
    cluster = start_exchange("gateway.gap_timeout=1s")
    gateway = cluster.gateways[0]
    session, other_session = open_session(cluster), open_session(cluster, 2, 1)
    resting_order_id = session.enter_order(1, symbol=SYMBOLS[1])
    open_unfillable_gap(cluster, session)

    end_time = time.monotonic() + 10
    while time.monotonic() < end_time:
        session.expect_order_reject(RejectReason.STREAM_GAP)
        time.sleep(0.05)
    session.send_requests(CancelOrder(resting_order_id))
    session.expect_report(Canceled, order_id=resting_order_id)
    other_session.generate_trade_reports(10)
    assert session.query_balance().filled == 0

    cluster.set_fault_rules("sequencer")
    wait_for_value(lambda: gateway.fetch_metric("gateway_stream_gap"), 0)
    assert session.query_balance().filled == 10 * PRICE
    session.spend_remaining_balance(FULL_QUANTITY - 10)


def test_held_order_is_decided_after_every_retransmit_source_restarts(start_exchange, transport):
    cluster = start_exchange()
    session = open_session(cluster)
    open_unfillable_gap(cluster, session)
    order_id = session.send_order(FULL_QUANTITY - 10)
    kill_nodes(cluster.get_nodes("sequencer"))
    assert session.query_balance().filled == 0  # No answer to the order precedes this one.

    cluster.start_nodes()
    session.expect_report(Accepted, order_id=order_id)
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
