"""Tests the recovery of clients that use no extension, and the return of those that do."""

import collections
import time

import pytest

from kestrel_client import AccountReady, Client, SessionConfig, ouch, soup
from kestrel_client.messages import (
    Accepted, AccountQuery, AccountQueryResponse, EnterOrder, Executed,
)

from support.session import (
    LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, RawSession, get_credentials, open_session, send_login,
)
from support.waiting import sleep_until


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


def send_competing_logins(cluster):
    """Returns a session whose login and order waited at a paused gateway, and a later session."""
    cluster.gateways[0].pause()
    earlier = send_login(cluster)
    earlier.send_order(1)
    sleep_until(time.monotonic() + 0.3)  # The gateway tolerates a delay of 100 ms.
    later = open_session(cluster, 1, 1)
    earlier.socket.sendall(soup.encode_packet(soup.CLIENT_HEARTBEAT))  # Replaces the timestamp.
    cluster.gateways[0].resume()
    return earlier, later


def test_order_behind_a_login_at_a_paused_gateway_stays_dead(start_exchange):
    cluster = start_exchange()
    abandoned, later = send_competing_logins(cluster)
    assert later.restated_orders == {}
    while packet := abandoned.receive_packet():
        assert packet.packet_type != soup.SEQUENCED_DATA or packet.payload[:1] != Accepted.TYPE
    assert open_session(cluster, 1, 1).restated_orders == {}


@pytest.mark.xfail(reason="K2: a delayed login looks like a new one", strict=False)
def test_order_of_a_delayed_login_stays_dead(start_exchange):
    cluster = start_exchange()
    delayed_bytes = (soup.encode_login_request(*get_credentials(cluster, 1))
                     + ouch.encode_packet(EnterOrder(1, "B", 1, SYMBOLS[0], PRICE)))
    assert open_session(cluster, 1, 1).restated_orders == {}
    late = RawSession(cluster.gateways[0])  # As from a proxy that has held the connection back.
    late.socket.sendall(delayed_bytes)
    while packet := late.receive_packet():
        assert packet.packet_type != soup.SEQUENCED_DATA or packet.payload[:1] != Accepted.TYPE


def test_login_that_waits_through_a_sequencer_restart_yields(start_exchange):
    cluster = start_exchange()
    cluster.gateways[0].pause()
    earlier = send_login(cluster)
    earlier.send_requests(AccountQuery())
    sleep_until(time.monotonic() + 0.3)  # The gateway tolerates a delay of 100 ms.
    later = open_session(cluster, 1, 1)
    for replica in cluster.get_nodes("sequencer"):
        replica.kill()
    cluster.gateways[0].resume()
    cluster.start_nodes()
    earlier.expect_login()
    while (packet := earlier.receive_packet()) and packet.packet_type == soup.SEQUENCED_DATA:
        assert not isinstance(ouch.decode_report(packet.payload), AccountQueryResponse)
    assert packet and packet.packet_type == soup.END_OF_SESSION
    later.enter_order(1)


@pytest.mark.parametrize("is_sent_during_pause", [False, True])
def test_next_login_on_an_older_connection_gets_the_account(start_exchange, is_sent_during_pause):
    cluster = start_exchange()
    standby = RawSession(cluster.gateways[0])
    cluster.gateways[0].pause()
    sleep_until(time.monotonic() + 0.3)  # The gateway tolerates a delay of 100 ms.
    open_session(cluster, 1, 1).socket.close()
    if not is_sent_during_pause:
        cluster.gateways[0].resume()
    standby.socket.sendall(soup.encode_login_request(*get_credentials(cluster, 1)))
    if is_sent_during_pause:
        sleep_until(time.monotonic() + 0.3)
        cluster.gateways[0].resume()
    standby.expect_login()
    standby.receive_restatement()
    assert standby.restated_orders == {}


def test_undated_login_with_an_order_is_closed_and_takes_no_account(start_exchange):
    earlier, later = send_competing_logins(start_exchange())
    while packet := earlier.receive_packet():
        assert packet.packet_type != soup.END_OF_SESSION
    later.send_requests(AccountQuery())
    later.expect_report(AccountQueryResponse, next_order_id=1)


def test_own_previous_login_does_not_close_the_next(start_exchange):
    cluster = start_exchange("replication.leader_timeout=2s")  # A leader change reduces the age.
    cluster.gateways[0].pause()
    open_session(cluster, 1, 1).socket.close()
    sleep_until(time.monotonic() + 2)  # The grant's age must exceed any delay of the next reply.
    session = send_login(cluster)
    session.send_order(1)
    sleep_until(time.monotonic() + 0.2)
    cluster.gateways[0].resume()
    session.expect_login()
    session.expect_report(Accepted)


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
