"""Tests what an order's client sees while its engine cannot commit, or is busy with a fence."""

import threading
import time

import pytest

from kestrel_client import RejectReason
from kestrel_client.messages import AccountQuery, AccountQueryResponse, Accepted, Rejected
from kestrel_client.soup import SEQUENCED_DATA
from support.cluster import kill_nodes
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session, send_login
from support.waiting import sleep_until

ORDER_DEADLINE_SECONDS = 1


@pytest.mark.xfail(reason="K9: an order that was appended in time commits after its deadline",
                   strict=False)
def test_order_that_commits_after_its_deadline_expires(start_exchange):
    cluster = start_exchange()
    session = open_session(cluster)
    leader = cluster.find_leader("engine-0")
    backups = [node for node in cluster.get_nodes("engine-0") if node is not leader]
    for backup in backups:
        backup.pause()
    order_id = session.send_order(1)
    sleep_until(time.monotonic() + 1.5 * ORDER_DEADLINE_SECONDS)
    for backup in backups:
        backup.resume()
    session.expect_report(Rejected, order_id=order_id, reason=RejectReason.EXPIRED)


@pytest.mark.xfail(reason="K21: an engine applies no other command while it restates a book",
                   strict=False)
def test_engine_serves_other_accounts_while_it_restates_a_large_book(start_exchange):
    batch_size, batch_count = 1000, 200
    cluster = start_exchange()
    owner = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    for _ in range(batch_count):
        owner.send_requests(*(owner.make_order(1) for _ in range(batch_size)))
        for _ in range(batch_size):
            assert owner.expect_packet(SEQUENCED_DATA)[:1] == Accepted.TYPE
    bystander = open_session(cluster, LARGE_ACCOUNT_IDS[1], gateway_index=1)
    round_trips = []
    has_login_ended = threading.Event()

    def measure_round_trips():
        while not has_login_ended.is_set():
            start_time = time.monotonic()
            bystander.enter_order(1)
            round_trips.append(time.monotonic() - start_time)

    thread = threading.Thread(target=measure_round_trips)
    thread.start()
    try:
        time.sleep(0.3)
        baseline_count = len(round_trips)
        successor = send_login(cluster, LARGE_ACCOUNT_IDS[0])
        successor.expect_login()
        successor.send_requests(AccountQuery(is_restated=True))
        # Reading the restatement now would compete with the bystander for the interpreter.
        cluster.gateways[0].wait_for_metric("gateway_takeovers_total", 2)
    finally:
        has_login_ended.set()
        thread.join()
    while successor.expect_packet(SEQUENCED_DATA)[:1] != AccountQueryResponse.TYPE:
        pass
    assert max(round_trips[baseline_count:]) < 2 * max(round_trips[:baseline_count])


def test_rate_limit_continues_across_a_group_restart(start_exchange):
    rate = 100
    cluster = start_exchange()
    RiskDesk(cluster).apply_action(f"account set-limits {LARGE_ACCOUNT_IDS[0]} "
                                   f"--max-messages-per-second {rate}")

    def count_accepted_orders(gateway_index):
        session = open_session(cluster, LARGE_ACCOUNT_IDS[0], gateway_index)
        session.send_requests(*(session.make_order(1) for _ in range(rate)))
        return sum(isinstance(session.receive_report(), Accepted) for _ in range(rate))

    start_time = time.monotonic()
    accepted_count = count_accepted_orders(0)
    kill_nodes(cluster.get_nodes("engine-0"))
    cluster.start_nodes()
    accepted_count += count_accepted_orders(1)
    assert accepted_count <= rate * (1 + time.monotonic() - start_time)
