"""Tests what an order's client sees while its engine cannot commit, or is busy with a fence."""

import time

import pytest

from kestrel_client import RejectReason
from kestrel_client.messages import (AccountQuery, AccountQueryResponse, Accepted, Canceled,
                                     Rejected)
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


def test_large_book_is_restated_and_killed_in_pages(start_exchange):
    batch_size, batch_count = 1000, 50
    account_id = LARGE_ACCOUNT_IDS[0]
    cluster = start_exchange()
    owner = open_session(cluster, account_id)
    for _ in range(batch_count):
        owner.send_requests(*(owner.make_order(1) for _ in range(batch_size)))
        for _ in range(batch_size):
            assert owner.expect_packet(SEQUENCED_DATA)[:1] == Accepted.TYPE

    def count_reports(message_type):
        successor.send_requests(AccountQuery(is_restated=message_type is Accepted))
        count = 0
        while (code := successor.expect_packet(SEQUENCED_DATA)[:1]) != AccountQueryResponse.TYPE:
            count += code == message_type.TYPE
        return count

    successor = send_login(cluster, account_id)
    successor.expect_login()
    assert count_reports(Accepted) == batch_size * batch_count
    RiskDesk(cluster).apply_action(f"account kill {account_id}")
    assert count_reports(Canceled) == batch_size * batch_count
    assert cluster.find_leader("engine-0").fetch_metric("engine_book_pages_total") >= 2 * 48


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
