"""Tests the central checks of benchmarks/central_check, which exist only for comparison."""

import json

import pytest

from kestrel_client import RejectReason, format_price
from kestrel_client.messages import Accepted, Canceled, CancelOrder, Rejected, ReplaceOrder
from support.cluster import BUILD_DIRECTORY, run_kestrel, run_program
from support.session import BALANCE, FULL_QUANTITY, PRICE, open_session
from support.waiting import TIMEOUT_SECONDS, wait_until

CENTRAL_CHECK = BUILD_DIRECTORY / "kestrel_central_check"


@pytest.fixture(params=["native", "redis", "redis-command"], autouse=True)
def select_backend(request, monkeypatch, transport):
    monkeypatch.setenv("CENTRAL_CHECK", request.param)


@pytest.fixture
def cluster(init_exchange):
    """Only the gateways learn of deposits, so only the central service limits account 1."""
    cluster = init_exchange()
    run_program(CENTRAL_CHECK, "cluster", "up", cluster.directory, "--timeout", TIMEOUT_SECONDS)
    run_kestrel("account", "deposit", 1, format_price(9 * BALANCE), "--config", cluster.directory)
    return cluster


def test_refuses_an_overspend_and_releases_on_cancel(cluster):
    session = open_session(cluster)
    order_id = session.spend_remaining_balance(FULL_QUANTITY)
    session.send_requests(
        ReplaceOrder(order_id, session.allocate_order_id(), FULL_QUANTITY + 1, PRICE))
    session.expect_report(Rejected, reason=RejectReason.INSUFFICIENT_BALANCE)
    session.send_requests(CancelOrder(order_id, FULL_QUANTITY - 7))
    session.expect_report(Canceled, quantity=7)
    session.spend_remaining_balance(7)
    assert cluster.fetch_metrics("gateway", "central_refusals_total") == [3, 0]
    assert cluster.fetch_metrics("gateway", "gateway_orders_rejected_total") == [0, 0]


def test_fill_consumes_the_execution_price_for_every_gateway(cluster):
    open_session(cluster, 2).enter_order(100, side="S")
    session = open_session(cluster)
    session.execute_order(100, price=PRICE * 11 // 10)
    session.spend_remaining_balance(FULL_QUANTITY - 100)
    open_session(cluster, 1, gateway_index=1).expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
    assert cluster.fetch_metrics("gateway", "central_refusals_total") == [1, 1]


def test_retransmitted_order_is_checked_once_and_stays_refused(cluster):
    gateway = cluster.gateways[0]
    session = open_session(cluster)

    def is_link_down():
        return any(value for name, value in gateway.fetch_status()["metrics"].items()
                   if name.startswith('channel_link_down{peer="engine-0'))

    def count_drops():
        return sum(cluster.fetch_metrics("engine", "fault_dropped_total"))

    def send_retransmitted_order():
        """Return False if the gateway had chosen a relayed path, on which no order is checked."""
        wait_until(lambda: not is_link_down(), "a direct path")
        leader = cluster.find_leader("engine-0")  # It is last, or a backup would relay for it.
        for node in sorted(cluster.get_nodes("engine"), key=lambda node: node is leader):
            node.set_fault_rules({"sources": ["gateway"], "drop": 1})
        order_id = session.send_order(FULL_QUANTITY + 1)  # It equals the number of orders.
        wait_until(lambda: gateway.fetch_metric("central_refusals_total") == order_id
                   or is_link_down(), "the refusal")
        is_refused = gateway.fetch_metric("central_refusals_total") == order_id
        drop_count = count_drops()
        wait_until(lambda: count_drops() > drop_count, "a later datagram to be dropped")
        cluster.set_fault_rules("engine")
        session.expect_report(Rejected, order_id=order_id, reason=RejectReason.INSUFFICIENT_BALANCE)
        assert gateway.fetch_metric("central_operations_total") == 2 * order_id  # With the repeat.
        return is_refused

    wait_until(send_retransmitted_order, "a retransmission after a refusal")


def test_refusal_waits_for_a_release_in_transit(cluster):
    open_session(cluster, 2).enter_order(100, side="S")
    session = open_session(cluster)
    cluster.gateways[0].set_fault_rules({"sources": ["engine"], "drop": 1})
    improved_order_id = session.send_order(100, price=PRICE * 11 // 10)
    # The sell made the first two: its reservation, and the release of its surplus.
    cluster.gateways[0].wait_for_metric("central_operations_total", 3)
    order_id = session.send_order(FULL_QUANTITY - 100)
    cluster.gateways[0].wait_for_metric("central_repeats_total")
    cluster.gateways[0].set_fault_rules()
    reports = iter(session.receive_report, None)
    next(report for report in reports if report.order_id == improved_order_id)
    assert isinstance(next(report for report in reports if report.order_id == order_id), Accepted)
    assert cluster.fetch_metrics("gateway", "central_refusals_total") == [0, 0]


@pytest.mark.parametrize("select_backend", ["native"], indirect=True)
def test_retransmitted_reservation_is_applied_once(cluster, select_backend):
    session = open_session(cluster)
    cluster.nodes["admin-0"].pause()
    session.send_order(100)
    cluster.gateways[0].wait_for_metric("central_batches_total", 3)
    cluster.nodes["admin-0"].resume()
    session.expect_report(Accepted)
    session.spend_remaining_balance(FULL_QUANTITY - 100)


def test_bench_passes_with_a_verdict_for_every_accepted_order(transport):
    report = json.loads(run_program(
        CENTRAL_CHECK, "bench", "--transport", transport, "--random-loopback", "--rate", 2000,
        "--duration", 1, "--warmup", 0, "--seed", 1, "--json").stdout)
    operation_count = sum(node["metrics"].get("central_operations_total", 0)
                          for node in report["nodes"])
    assert operation_count > report["accepted_count"] > 0
