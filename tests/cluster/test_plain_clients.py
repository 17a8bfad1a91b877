"""Tests the recovery of clients that use no extension, and the return of those that do."""

import collections

from kestrel_client import AccountReady, Client, SessionConfig
from kestrel_client.messages import Accepted, AccountQuery, AccountQueryResponse, Executed

from support.session import LARGE_ACCOUNT_IDS, PRICE, get_credentials, open_session, send_login


def test_plain_client_gets_the_whole_day_after_a_failover(start_exchange):
    cluster = start_exchange()
    first = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    first.generate_trade_reports(20_000)
    resting_order = first.make_order(5)
    first.send_requests(resting_order)
    first.expect_report(Accepted)
    cluster.gateways[0].kill()
    open_session(cluster, 2, 1).execute_order(2, side="S")

    second = send_login(cluster, LARGE_ACCOUNT_IDS[0], 1)
    second.expect_login()
    second.send_requests(resting_order, AccountQuery())
    executions = [second.expect_report(Executed) for _ in range(20_001)]
    match_counts = collections.Counter(execution.match_number for execution in executions)
    assert list(match_counts.values()) == [2] * 10_000 + [1]
    second.expect_report(Accepted, order_id=resting_order.order_id, quantity=3)
    second.expect_report(AccountQueryResponse, next_order_id=resting_order.order_id + 1)


def execute_order_before_a_new_generation(cluster):
    """Return the filled order of account 1. The new generation has a sell that matches it."""
    open_session(cluster, 2).enter_order(1, side="S")
    first = open_session(cluster)
    order = first.make_order(1)
    first.send_requests(order)
    first.expect_report(Accepted)
    first.expect_report(Executed)
    first.wait_for_exposure(filled=PRICE)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    open_session(cluster, 3).enter_order(1, side="S")
    return order


def test_resend_does_not_execute_again_in_a_new_generation(start_exchange):
    cluster = start_exchange()
    order = execute_order_before_a_new_generation(cluster)
    second = send_login(cluster)
    second.expect_login()
    second.send_requests(order, AccountQuery())
    second.expect_report(Executed, order_id=order.order_id, is_restated=True)
    second.next_order_id = second.expect_report(AccountQueryResponse, next_order_id=2).next_order_id
    second.execute_order(1)


def test_restated_query_does_not_let_a_resend_execute_again_in_a_new_generation(start_exchange):
    cluster = start_exchange()
    order = execute_order_before_a_new_generation(cluster)
    second = send_login(cluster)
    second.expect_login()
    second.send_requests(order, AccountQuery(is_restated=True))
    while isinstance(report := second.receive_report(), Executed):
        assert report.is_restated  # The gateway may read the query after the replay has started.
    assert isinstance(report, AccountQueryResponse) and report.next_order_id == 2
    second.next_order_id = report.next_order_id
    second.execute_order(1)


def test_client_returns_to_its_restarted_gateway(start_exchange):
    cluster = start_exchange()
    config = SessionConfig(return_interval=0.1, silence_timeout=10, login_timeout=10)
    with Client(cluster.gateway_addresses, *get_credentials(cluster, 1), config=config) as client:
        client.poll_events()
        cluster.gateways[0].kill()
        client.wait_for_event(AccountReady, timeout=30)
        assert client.gateway_index == 1
        client.poll_events()
        assert client.poll_events(0.5) == []  # A failed probe leaves the session alone.
        cluster.start_nodes()
        client.wait_for_event(AccountReady, timeout=30)
        assert client.gateway_index == 0
