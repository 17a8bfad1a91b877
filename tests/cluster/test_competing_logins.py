"""Tests logins that compete for one account."""

import signal
import socket
import time

import pytest

from kestrel_client import ouch, soup
from kestrel_client.messages import (
    Accepted, AccountQuery, AccountQueryResponse, CancelOrder, EnterOrder, Rejected,
)
from kestrel_client.values import RejectReason

from support.cluster import STREAM_KINDS, kill_nodes, run_kestrel
from support.session import PRICE, SYMBOLS, RawSession, get_credentials, open_session, send_login
from support.waiting import sleep_until, wait_until

RUN = 7


def number_login(kind, number):
    """`kind` is T for a takeover, or R for a reconnect."""
    return soup.make_numbered_position(RUN, number, is_reconnect=kind == "R")


def receive_grants(session):
    """Return the account indexes of the grant packets, and read Login Accepted and System Event."""
    indexes = []
    while (packet := session.receive_packet()).packet_type == soup.DEBUG:
        indexes.append(int(packet.payload.removeprefix(b"grant=").split(b",")[0]))
    assert packet.packet_type == soup.LOGIN_ACCEPTED
    session.expect_packet(soup.SEQUENCED_DATA)
    return indexes


def open_numbered_session(cluster, number, gateway_index=0):
    session = send_login(cluster, 1, gateway_index, number_login("T", number))
    assert 0 in receive_grants(session)
    session.receive_restatement()
    return session


def send_cancel_and_logout(cluster, order_id):
    session = RawSession(cluster.gateways[0])
    session.socket.sendall(soup.encode_login_request(*get_credentials(cluster, 1))
                           + ouch.encode_packet(CancelOrder(order_id, 0))
                           + soup.encode_packet(soup.LOGOUT_REQUEST))
    return session


def wait_for_close(session):
    while session.receive_packet():
        pass


def expect_early_order_refused(session):
    """`session` has sent one order behind its login, and another login has preceded its grant."""
    session.expect_login()
    session.expect_report(Rejected, order_id=session.next_order_id - 1,
                          reason=RejectReason.UNAVAILABLE)
    assert session.query_balance().reserved == 0


def send_competing_logins(cluster):
    """Return a session whose login and order wait at a paused gateway, and a later session."""
    cluster.gateways[0].pause()
    earlier = send_login(cluster)
    earlier.send_order(1)
    later = open_session(cluster, 1, 1)
    assert later.restated_orders == {}
    earlier.socket.sendall(soup.encode_packet(soup.CLIENT_HEARTBEAT))
    return earlier, later


def test_order_behind_a_login_at_a_paused_gateway_stays_dead(start_exchange):
    cluster = start_exchange()
    earlier, later = send_competing_logins(cluster)
    cluster.gateways[0].resume()
    expect_early_order_refused(earlier)
    later.expect_packet(soup.END_OF_SESSION)
    assert open_session(cluster, 1, 1).restated_orders == {}


def test_closed_login_at_a_paused_gateway_takes_no_account(start_exchange):
    cluster = start_exchange()
    earlier, later = send_competing_logins(cluster)
    earlier.socket.shutdown(socket.SHUT_WR)
    cluster.gateways[0].resume()
    assert earlier.receive_packet() is None
    open_session(cluster, 2)  # Its grant follows any request of `earlier`.
    later.enter_order(1)


def test_order_behind_a_login_that_the_network_has_delayed(start_exchange):
    """The bytes of a client's first login reach a gateway only after its second has recovered."""
    cluster = start_exchange()
    delayed_bytes = (soup.encode_login_request(*get_credentials(cluster, 1), number_login("T", 1))
                     + ouch.encode_packet(EnterOrder(1, "B", 1, SYMBOLS[0], PRICE)))
    session = open_numbered_session(cluster, 2, 1)
    late = RawSession(cluster.gateways[0])  # As from a proxy that has held the connection back.
    late.socket.sendall(delayed_bytes)
    assert receive_grants(late) == []
    while packet := late.receive_packet():
        assert packet.packet_type != soup.SEQUENCED_DATA or packet.payload[:1] != Accepted.TYPE
    assert session.query_balance().reserved == 0
    session.enter_order(1)


def test_delayed_order_of_a_client_that_awaited_login_accepted_stays_dead(start_exchange):
    cluster = start_exchange("stream.silence_timeout=600s")
    earlier = open_session(cluster)
    cluster.gateways[0].set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    assert open_session(cluster, 1, 1).restated_orders == {}
    earlier.expect_order_reject(RejectReason.STALE_EPOCH)
    assert open_session(cluster, 1, 1).restated_orders == {}


def test_lower_numbered_login_that_waits_through_a_sequencer_restart_yields(start_exchange):
    cluster = start_exchange()
    cluster.gateways[0].pause()
    earlier = send_login(cluster, position=number_login("T", 1))
    earlier.send_requests(AccountQuery())
    later = open_numbered_session(cluster, 2, 1)
    for replica in cluster.get_nodes("sequencer"):
        replica.kill()
    cluster.gateways[0].resume()
    cluster.start_nodes()
    assert receive_grants(earlier) == []
    earlier.expect_report(Rejected, order_id=0)
    earlier.expect_packet(soup.END_OF_SESSION)
    later.enter_order(1)


@pytest.mark.parametrize("is_sent_during_pause", [False, True])
def test_next_login_on_an_older_connection_gets_the_account(start_exchange, is_sent_during_pause):
    cluster = start_exchange()
    standby = RawSession(cluster.gateways[0])
    cluster.gateways[0].pause()
    open_session(cluster, 1, 1).socket.close()
    if not is_sent_during_pause:
        cluster.gateways[0].resume()
    standby.socket.sendall(soup.encode_login_request(*get_credentials(cluster, 1)))
    if is_sent_during_pause:
        cluster.gateways[0].resume()
    standby.expect_login()
    standby.receive_restatement()
    assert standby.restated_orders == {}


def test_own_previous_login_does_not_close_the_next(start_exchange):
    cluster = start_exchange()
    cluster.gateways[0].pause()
    open_session(cluster, 1, 1).socket.close()
    session = send_login(cluster)
    session.send_order(1)
    cluster.gateways[0].resume()
    expect_early_order_refused(session)  # The paused gateway cannot tell which login was first.
    session.enter_order(1)


def test_order_that_a_resumed_marker_omitted_stays_dead(start_exchange):
    cluster = start_exchange()
    order_id = open_session(cluster).enter_order(1)
    for gateway in cluster.gateways:
        gateway.pause()
    canceler = send_cancel_and_logout(cluster, order_id)
    trader = send_login(cluster, 1, 1)
    trader.next_order_id = order_id + 1
    trader.send_order(1)
    cluster.gateways[0].resume()
    canceler.expect_login()
    wait_for_close(canceler)
    resumed = send_login(cluster, position=canceler.position)
    resumed.expect_login()
    resumed.send_requests(AccountQuery(is_restated=True))
    while not isinstance(marker := resumed.receive_report(), AccountQueryResponse):
        pass
    assert marker.next_order_id == order_id + 1
    cluster.gateways[1].resume()
    expect_early_order_refused(trader)


def test_logout_of_a_closed_connection_does_not_close_the_next_login(start_exchange):
    cluster = start_exchange()
    order_id = open_session(cluster).enter_order(1)
    for gateway in cluster.gateways:
        gateway.pause()
    canceler = send_cancel_and_logout(cluster, order_id)
    canceler.socket.shutdown(socket.SHUT_WR)  # The gateway gets the same FIN as for a close.
    trader = send_login(cluster, 1, 1)
    trader.next_order_id = order_id + 1
    trader.send_order(1)
    cluster.gateways[0].resume()
    wait_for_close(canceler)
    cluster.gateways[1].resume()
    expect_early_order_refused(trader)
    trader.enter_order(1)


@pytest.mark.parametrize("report_count", [0, 2000], ids=["no_executions", "several_pages"])
def test_superseded_account_rejects_an_order_in_a_new_generation(start_exchange, report_count):
    cluster = start_exchange()
    first = open_session(cluster, 2)
    first.generate_trade_reports(report_count)
    first.wait_for_exposure(filled=report_count * PRICE)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()
    run_kestrel("login", "bind", "U00001", 2, "--config", cluster.directory)
    open_session(cluster, 2, 1)
    earlier = send_login(cluster, position=number_login("R", 1))
    assert receive_grants(earlier) == [0]
    earlier.next_order_id = max(1, first.next_order_id - 1)
    if report_count > 0:
        earlier.send_order(1, account_index=1)  # A resend, which must get no reply.
    earlier.expect_order_reject(RejectReason.STALE_EPOCH, account_index=1)


def test_next_login_drops_no_cancel_that_preceded_a_logout(start_exchange):
    cluster = start_exchange()
    session = open_session(cluster)
    for _ in range(20):
        wait_for_close(send_cancel_and_logout(cluster, session.enter_order(1)))
        session = open_session(cluster)
        assert session.restated_orders == {}


def test_half_close_does_not_end_the_wait_of_a_logout(start_exchange):
    cluster = start_exchange("gateway.login_timeout=2s")
    session = open_session(cluster)
    order_id = session.enter_order(1)
    for node in cluster.get_nodes("engine"):
        node.pause()
    session.socket.sendall(ouch.encode_packet(CancelOrder(order_id, 0))
                           + soup.encode_packet(soup.LOGOUT_REQUEST))
    session.socket.shutdown(socket.SHUT_WR)
    assert b"may have had no effect" in session.expect_packet(soup.DEBUG)


def test_half_close_before_login_accepted_drops_no_cancel(start_exchange):
    cluster = start_exchange()
    session = open_session(cluster)
    for _ in range(20):
        canceler = send_cancel_and_logout(cluster, session.enter_order(1))
        canceler.socket.shutdown(socket.SHUT_WR)
        wait_for_close(canceler)
        session = open_session(cluster)
        assert session.restated_orders == {}


@pytest.mark.parametrize("has_heartbeat", [False, True])
def test_later_login_on_an_older_connection_keeps_the_account(start_exchange, has_heartbeat):
    cluster = start_exchange()
    later = RawSession(cluster.gateways[1])
    open_session(cluster, 2, 1)  # The gateway has then accepted the first connection too.
    for gateway in cluster.gateways:
        gateway.pause()
    earlier = send_login(cluster, position=number_login("T", 1))
    earlier.send_requests(AccountQuery())
    later.socket.sendall(
        soup.encode_login_request(*get_credentials(cluster, 1), number_login("T", 2)))
    if has_heartbeat:
        later.socket.sendall(soup.encode_packet(soup.CLIENT_HEARTBEAT))
    cluster.gateways[1].resume()
    assert receive_grants(later) == [0]
    later.receive_restatement()
    cluster.gateways[0].resume()
    assert receive_grants(earlier) == []
    earlier.expect_report(Rejected, order_id=0)
    earlier.expect_packet(soup.END_OF_SESSION)
    later.send_requests(AccountQuery())
    later.expect_report(AccountQueryResponse)


@pytest.mark.parametrize("gateway_index", [0, 1])
@pytest.mark.parametrize("commands", [[("withdraw", 1, 1)], [("kill", 1), ("reinstate", 1)]])
def test_conditional_login_ignores_epochs_without_a_session(start_exchange, commands,
                                                            gateway_index):
    cluster = start_exchange()
    session = open_session(cluster)
    session.send_requests(AccountQuery(is_balance_query=True))
    position = soup.SessionPosition("IFEPOCH", session.expect_report(AccountQueryResponse).epoch)
    cluster.gateways[0].kill()
    cluster.start_nodes()
    for command in commands:
        run_kestrel("account", *command, "--config", cluster.directory)
    session = send_login(cluster, 1, gateway_index, position)
    session.expect_login()
    session.send_requests(AccountQuery(is_balance_query=True))
    assert session.expect_report(AccountQueryResponse).epoch >= position.sequence_number + 2


def test_conditional_login_accepts_the_epoch_of_a_kill(start_exchange):
    def query_epoch():
        session.send_requests(AccountQuery(is_balance_query=True))
        return session.expect_report(AccountQueryResponse).epoch

    cluster = start_exchange()
    session = open_session(cluster)
    first_epoch = query_epoch()
    run_kestrel("account", "kill", 1, "--config", cluster.directory)
    wait_until(lambda: (query_epoch() or 0) > first_epoch, "the kill's epoch")
    position = soup.SessionPosition("IFEPOCH", query_epoch())
    session.socket.close()
    send_login(cluster, 1, 0, position).expect_login()


def test_omitted_order_stays_dead_across_a_sequencer_leader_change(start_exchange):
    cluster = start_exchange()
    for account_id in range(1, 6):
        leader = cluster.find_leader("sequencer")
        backups = [node for node in cluster.get_nodes("sequencer") if node is not leader]
        for backup in backups:  # Its bound of the leader's clock is then 53 ms ahead.
            cluster.set_fault_rules("sequencer",
                                    {"sources": [node.name for node in backups], "delay_ms": 53})
            backup.kill()
            cluster.start_nodes()
            sleep_until(time.monotonic() + 0.7)
        for backup in backups:
            backup.set_fault_rules()
        for gateway in reversed(cluster.gateways):
            gateway.pause()
        earlier = send_login(cluster, account_id, 1)
        earlier.send_order(1)
        sleep_until(time.monotonic() + 0.02)
        later = send_login(cluster, account_id, 0)
        later.send_requests(AccountQuery())
        sleep_until(time.monotonic() + 0.5)
        cluster.gateways[0].resume()
        later.expect_login()
        sleep_until(time.monotonic() + 0.003)
        leader.send_signal(signal.SIGKILL)
        later.expect_report(AccountQueryResponse)
        cluster.gateways[1].resume()
        expect_early_order_refused(earlier)
        assert open_session(cluster, account_id).restated_orders == {}
        cluster.start_nodes()


def test_new_generation_replays_a_login_that_yielded_after_a_sequencer_restart(start_exchange):
    cluster = start_exchange()
    cluster.gateways[0].pause()
    earlier = send_login(cluster, position=number_login("T", 1))
    open_numbered_session(cluster, 2, 1)
    for replica in cluster.get_nodes("sequencer"):
        replica.kill()
    cluster.gateways[0].resume()
    cluster.start_nodes()
    wait_for_close(earlier)
    open_session(cluster, 2)  # A replay that grants `earlier` contradicts this login's event.
    kill_nodes(cluster.get_nodes("sequencer"))
    cluster.run_command("down", "--force")
    cluster.run_command("new-generation", "--accept-data-loss")


def test_delayed_takeover_with_a_lower_number_leaves_a_later_client_its_account(start_exchange):
    cluster = start_exchange()
    open_numbered_session(cluster, 2, 1)
    later_session = open_session(cluster, 1, 1)
    if receive_grants(send_login(cluster, 1, 0, number_login("T", 1))):
        pytest.fail("the abandoned takeover got the account")
    later_session.enter_order(1)
