"""Tests logins whose snapshot is older than the gateway's retention, or ahead of its stream."""

import itertools
import time

from kestrel_client import RejectReason
from kestrel_client.messages import AccountQuery, AccountQueryResponse, Rejected
from support.cluster import STREAM_KINDS
from support.session import FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, open_session, send_login
from support.waiting import Deadline, sleep_until


def test_snapshots_400_ms_stale_against_200_ms_of_retention(start_exchange, transport):
    """At 1,000 reports a second, 200 reports last 200 ms."""
    cluster = start_exchange("stream.retention_event_count=200")
    cluster.set_fault_rules("account-service", {"kinds": STREAM_KINDS, "delay_ms": 400})
    load_session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    session = open_session(cluster)
    deadline = Deadline("logins beyond retention on each gateway")
    for move_count in itertools.count(1):
        session.generate_trade_reports(2)
        start_time = time.monotonic()
        for batch_index in range(5):
            sleep_until(start_time + 0.05 * batch_index)
            load_session.generate_trade_reports(50)
        # The two reports are now too old for the retention and too new for the snapshot.
        session = open_session(cluster, gateway_index=move_count % 2)
        response = session.query_balance()
        assert response.filled == 2 * move_count * PRICE
        if min(cluster.fetch_metrics("gateway", "stream_history_queries_total")) >= 3:
            break
        deadline.check()

    session.spend_remaining_balance(FULL_QUANTITY - 2 * move_count)
    assert min(cluster.fetch_metrics("account-service", "fault_delayed_total")) > 0
    assert sum(cluster.fetch_metrics("sequencer", "replay_history_events_total")) > 0


def make_snapshot_older_than_retention(cluster):
    """Give account 1 ten reports that neither its snapshot nor a gateway's retention has."""
    cluster.set_fault_rules("account-service", {"kinds": STREAM_KINDS, "drop": 1})
    retention_count = cluster.config["stream"]["retention_event_count"]
    for account_id, report_count in [(1, 10), (LARGE_ACCOUNT_IDS[0], retention_count)]:
        session = open_session(cluster, account_id)
        session.generate_trade_reports(report_count)
        session.wait_for_exposure(filled=report_count * PRICE)


def test_snapshot_older_than_the_default_240000_reports(start_exchange):
    cluster = start_exchange()
    assert cluster.config["stream"]["retention_event_count"] == 240_000
    make_snapshot_older_than_retention(cluster)
    session = open_session(cluster, gateway_index=1)
    assert session.query_balance().filled == 10 * PRICE
    session.spend_remaining_balance(FULL_QUANTITY - 10)
    assert cluster.gateways[1].fetch_metric("stream_history_queries_total") > 0


def test_refuses_only_the_account_whose_snapshot_gap_cannot_be_filled(start_exchange, transport):
    cluster = start_exchange("stream.retention_event_count=200", "gateway.login_timeout=500ms")
    other_session = open_session(cluster, 2, 1)
    make_snapshot_older_than_retention(cluster)
    cluster.set_fault_rules("sequencer", {"kinds": ["history_request"], "drop": 1})
    session = send_login(cluster, 1, 1)
    session.expect_login()
    session.send_requests(AccountQuery(is_restated=True))
    cluster.gateways[1].wait_for_metric("stream_history_queries_total")
    session.next_order_id = 100
    session.expect_order_reject(RejectReason.UNAVAILABLE)
    other_session.enter_order(1)

    cluster.set_fault_rules("account-service")  # A newer snapshot needs no history.
    session.expect_report(AccountQueryResponse)
    assert session.query_balance().filled == 10 * PRICE
    session.spend_remaining_balance(FULL_QUANTITY - 10)


def test_login_waits_for_the_stream_if_the_snapshot_is_ahead(start_exchange, transport):
    cluster = start_exchange()
    gateway = cluster.gateways[1]
    gateway.set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    old_session = open_session(cluster)
    old_session.generate_trade_reports(10)
    old_session.wait_for_exposure(filled=10 * PRICE)
    sequence = old_session.query_balance().stream_sequence
    for service in cluster.get_nodes("account-service"):
        service.wait_for_metric("stream_applied_sequence", sequence)

    session = send_login(cluster, gateway_index=1)
    session.expect_login()
    session.send_requests(AccountQuery(is_restated=True))
    session.next_order_id = old_session.next_order_id
    order_id = session.send_order(FULL_QUANTITY - 9)
    gateway.wait_for_metric("snapshots_ahead_total")
    gateway.set_fault_rules()
    session.expect_report(Rejected, order_id=order_id, reason=RejectReason.INSUFFICIENT_BALANCE)
    session.expect_report(AccountQueryResponse)
    assert session.query_balance().filled == 10 * PRICE
    session.spend_remaining_balance(FULL_QUANTITY - 10)
