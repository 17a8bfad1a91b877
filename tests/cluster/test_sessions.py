"""Tests logins, heartbeats, resume and slow clients."""

import contextlib
import socket

from kestrel_client import Client, Rejected, RejectReason, SessionConfig, soup
from kestrel_client.messages import Accepted, AccountQuery, AccountQueryResponse, Executed
from support.risk_desk import RiskDesk
from support.session import (
    BALANCE, FULL_QUANTITY, PRICE, RawSession, get_credentials, open_session, send_login,
)
from support.trader import BackgroundLoad
from support.waiting import TIMEOUT_SECONDS, wait_until


def test_rejects_wrong_credentials_without_disturbing_the_owner(start_exchange):
    cluster = start_exchange()
    owner = open_session(cluster)
    other_password = cluster.passwords["U00002"]
    for credentials in [("U00001", other_password), ("U00001", ""), ("NOBODY", other_password)]:
        session = RawSession(cluster.gateways[1])
        session.socket.sendall(soup.encode_login_request(*credentials))
        assert session.expect_packet(soup.LOGIN_REJECTED) == soup.NOT_AUTHORIZED
        assert session.receive_packet() is None
    owner.spend_remaining_balance(FULL_QUANTITY)


def test_accounts_of_one_login_have_separate_balances_and_order_ids(start_cluster):
    session = open_session(start_cluster("gateway.client_timeout=600s"), "B00001")
    for account_index in [0, 1, 24]:
        session.next_order_id = 1
        session.spend_remaining_balance(FULL_QUANTITY, account_index=account_index)
        session.wait_for_exposure(reserved=BALANCE, account_index=account_index)
    for account_index, next_order_id in [(1, 3), (2, 1)]:
        session.send_requests(AccountQuery(account_index=account_index))
        session.expect_report(AccountQueryResponse, account_index=account_index,
                              next_order_id=next_order_id)


def test_library_learns_that_one_of_its_accounts_has_moved(start_cluster):
    cluster = start_cluster("gateway.client_timeout=600s")
    config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, login_timeout=TIMEOUT_SECONDS)
    client = Client(cluster.gateway_addresses, *get_credentials(cluster, "B00001"),
                    account_count=2, config=config)
    client.wait_until_ready(TIMEOUT_SECONDS)
    open_session(cluster, 1, 1)
    client.wait_for_event(Rejected, TIMEOUT_SECONDS, order_id=0, account_index=0,
                          reason=RejectReason.STALE_EPOCH)
    client.log_out()


def test_replaced_password_cannot_resume_at_a_gateway_that_hears_only_engines(start_exchange):
    cluster = start_exchange("gateway.client_timeout=5s", options=["--gateways", 1])
    position = open_session(cluster).position
    cluster.gateways[0].set_fault_rules({"sources": ["sequencer", "account-service"], "drop": 1})
    RiskDesk(cluster).run_command("login reset-password U00001")
    session = send_login(cluster, position=position)
    assert session.receive_packet().packet_type != soup.LOGIN_ACCEPTED


def test_sends_heartbeats_and_disconnects_a_silent_client(start_exchange):
    session = open_session(start_exchange("gateway.client_timeout=3s"))
    assert session.receive_packet(skip_heartbeats=False).packet_type == soup.SERVER_HEARTBEAT
    assert session.expect_packet(soup.DEBUG) == b"client_timeout expired"
    assert session.receive_packet() is None


def test_resume_replays_missed_reports_and_ignores_a_resent_order(start_exchange):
    cluster = start_exchange()
    session = open_session(cluster)
    order = session.make_order(10)
    position = session.position
    session.send_requests(order)
    accepted = session.expect_report(Accepted)
    session.socket.close()
    execution = open_session(cluster, 2).execute_order(4, side="S")

    for login, gateway_index in [(1, 1), (2, 0)]:
        refused_session = send_login(cluster, login, gateway_index, position)
        assert refused_session.expect_packet(soup.LOGIN_REJECTED) == soup.SESSION_UNAVAILABLE

    session = send_login(cluster, position=position)
    session.expect_login()
    assert session.position == position
    session.send_requests(order)
    assert session.receive_report() == accepted
    session.expect_report(Executed, match_number=execution.match_number)
    session.wait_for_exposure(reserved=6 * PRICE, filled=4 * PRICE)


def test_client_that_stops_reading_is_disconnected_and_blocks_nobody(start_exchange, transport):
    cluster = start_exchange("gateway.resume_window_bytes=262144")
    session = open_session(cluster)
    order_id = session.enter_order(10)
    session.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)

    def send_queries_until_disconnected():
        with contextlib.suppress(ConnectionError):
            session.send_requests(*[AccountQuery(is_balance_query=True)] * 5000)
        return cluster.gateways[0].fetch_metric("gateway_slow_readers_total")

    with BackgroundLoad(cluster) as load:
        assert wait_until(send_queries_until_disconnected) == 1
        load.wait_for_trades()
    refused_session = send_login(cluster, position=session.position)
    assert refused_session.expect_packet(soup.LOGIN_REJECTED) == soup.SESSION_UNAVAILABLE
    assert open_session(cluster).restated_orders == {order_id: 10}
