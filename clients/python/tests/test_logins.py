"""Numbered logins, and what remains of pending cancels after another client."""

import select
import socket
import time

import pytest
from mock_gateway import CONFIG, PASSWORD, MockGateway, open_order

from kestrel_client import (
    Accepted, AccountReady, BackPressureError, Canceled, Client, ConnectionClosed, RecoveryOutcome,
    Rejected, RejectReason, SessionConfig, Side, Stopped, StoppedError, StopReason, soup,
)
from kestrel_client.backoff import FailoverBackoff
from kestrel_client.probe import GatewayProbe

FOREIGN_ORDER = Accepted(50, "B", 100, "AB", 5)


@pytest.fixture
def closed_address():
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        yield "{}:{}".format(*closed_socket.getsockname())


def poll_until(client, condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within 30 s"
        client.poll_events(0.01)


def send_packets(exchange, *packets):
    with exchange.lock:
        exchange.send_packet(b"".join(soup.encode_packet(*packet) for packet in packets))


def report_move(exchange, account_index):
    with exchange.lock:
        exchange.send_report(Rejected(0, RejectReason.STALE_EPOCH, account_index=account_index))


def test_takes_over_only_at_the_start_and_on_request(closed_address, addresses, exchange):
    with Client([closed_address, addresses[0]], "USER", PASSWORD, config=CONFIG) as client:
        client.poll_events()
        exchange.session_count += 1  # The resume is rejected.
        exchange.drop_connection()
        client.wait_for_event(AccountReady)
        client.move_to_gateway(0)
        client.wait_for_event(AccountReady)
    assert [name for name in exchange.login_names if not name.isdigit()] == ["T2", "R3", "T5"]


def test_stops_when_another_login_takes_accounts(client, addresses, exchange):
    with Client(addresses, "USER", PASSWORD, config=CONFIG):
        assert client.wait_for_event(Stopped).reason is StopReason.SESSION_ENDED
        with pytest.raises(StoppedError):
            client.wait_until_ready()
        assert exchange.session_count == 2


def test_failover_takes_no_account_from_another_client(addresses, exchange):
    with Client(addresses, "USER", PASSWORD, account_count=2, config=CONFIG) as client:
        client.poll_events()
        exchange.add_foreign_login([1])
        exchange.drop_connection()
        outcomes = [client.wait_for_event(AccountReady).outcome for _ in range(2)]
        assert outcomes == [RecoveryOutcome.COMPLETE, RecoveryOutcome.NOT_FENCED]
        exchange.add_foreign_login([0])
        exchange.drop_connection()
        assert client.wait_for_event(Stopped).reason is StopReason.SESSION_ENDED


def test_stops_if_only_an_unused_account_is_granted(client, exchange):
    exchange.add_foreign_login([0])
    exchange.drop_connection()
    assert client.wait_for_event(Stopped).reason is StopReason.SESSION_ENDED


def test_only_a_reconnect_excludes_an_unused_account_that_has_moved(client, exchange):
    def start_session(trigger):
        exchange.debug_texts.clear()
        trigger()
        client.wait_for_event(AccountReady)
        return [text for text in exchange.debug_texts if text.startswith(soup.EXCLUDE_ACCOUNTS)]

    def force_reconnect():
        exchange.session_count += 1  # The resume is rejected.
        exchange.drop_connection()

    report_move(exchange, 1)
    open_order(client)
    assert start_session(force_reconnect) == [b"exclude_accounts=1"]
    assert start_session(lambda: client.move_to_gateway(0)) == []
    assert start_session(force_reconnect) == []


def test_stops_once_every_account_that_it_uses_has_moved(addresses, exchange):
    with Client(addresses, "USER", PASSWORD, account_count=2, config=CONFIG) as client:
        report_move(exchange, 1)
        client.wait_for_event(Rejected, account_index=1)
        open_order(client)
        report_move(exchange, 0)
        assert client.wait_for_event(Stopped).reason is StopReason.SESSION_ENDED


def test_abandoned_login_does_not_end_a_later_session(addresses, exchange):
    with MockGateway(exchange) as paused_gateway, Client(
            [paused_gateway.address, addresses[0]], "USER", PASSWORD,
            config=SessionConfig(silence_timeout=30)) as client:
        paused_gateway.start_serving()
        poll_until(client, lambda: "T1" in exchange.login_names)
        assert open_order(client) == 1
        assert exchange.session_count == 1


@pytest.mark.parametrize("is_reported_as_move", [False, True])
def test_session_that_is_older_than_an_abandoned_login_reconnects_once(
        closed_address, addresses, exchange, is_reported_as_move):
    def end_session():
        if is_reported_as_move:
            report_move(exchange, 0)
        else:
            send_packets(exchange, [soup.END_OF_SESSION])

    config = SessionConfig(silence_timeout=1, login_timeout=30)
    with Client([addresses[0], closed_address], "USER", PASSWORD, config=config) as client:
        client.poll_events()
        exchange.drops_output = True
        client.wait_for_event(AccountReady)
        end_session()
        client.wait_for_event(AccountReady)
        assert exchange.login_names == ["T1", "1", "R3"]
        end_session()
        assert client.wait_for_event(Stopped).reason is StopReason.SESSION_ENDED


@pytest.mark.parametrize("account_count, is_moved, expects_return", [
    (2, False, True), (2, True, False), (1, True, True)])
def test_return_is_a_reconnect_and_waits_while_a_used_account_has_moved(
        closed_address, addresses, exchange, monkeypatch, account_count, is_moved, expects_return):
    with Client([closed_address, addresses[0]], "USER", PASSWORD, account_count=account_count,
                config=CONFIG) as client:
        if is_moved:
            report_move(exchange, 1)
        open_order(client)
        with monkeypatch.context() as patch:
            patch.setattr(GatewayProbe, "poll_gateway", lambda probe, address: True)
            assert expects_return == any(
                isinstance(event, ConnectionClosed) and event.gateway_index == 1
                for event in client.poll_events())
        exchange.session_count += 1  # A resume is rejected.
        client.wait_until_ready()
        assert [name[0] for name in exchange.login_names].count("T") == 1


def test_disabled_login_is_not_reported_as_a_takeover(client, exchange):
    send_packets(exchange, [soup.DEBUG, soup.LOGIN_DISABLED], [soup.END_OF_SESSION])
    assert client.wait_for_event(Stopped).reason is StopReason.LOGIN_DISABLED


def test_gateway_without_numbered_logins_raises(addresses, exchange):
    exchange.supports_numbered_logins = False
    with pytest.raises(StoppedError, match="upgrade the cluster"):
        Client(addresses, "USER", PASSWORD, config=CONFIG).wait_until_ready()
    assert len(exchange.login_names) == len(addresses)


def interrupt_recovery_with_mass_cancel(client, exchange):
    """Call `cancel_orders` in a takeover that another client ends, and leave `client` stopped."""
    session_count = exchange.session_count
    with exchange.lock:  # The restatement reaches neither an order nor its end marker.
        exchange.answers_queries = False
        exchange.orders, earlier_orders = {}, exchange.orders
    client.move_to_gateway(0)
    assert client.cancel_orders() == 0
    poll_until(client, lambda: exchange.session_count > session_count)
    with exchange.lock:
        exchange.add_foreign_login()
        exchange.send_packet(soup.encode_packet(soup.END_OF_SESSION))
        exchange.connection = None
        exchange.orders = {**earlier_orders, (0, 50): FOREIGN_ORDER}
    client.wait_for_event(Stopped)
    exchange.answers_queries = True


@pytest.mark.parametrize("is_first_login", [False, True])
def test_mass_cancel_of_an_interrupted_takeover_spares_a_later_login(addresses, exchange,
                                                                     is_first_login):
    client = Client(addresses, "USER", PASSWORD, config=CONFIG)
    if not is_first_login:
        client.wait_until_ready()
        open_order(client)
    interrupt_recovery_with_mass_cancel(client, exchange)
    client.move_to_gateway(0)
    with pytest.raises(StoppedError, match="dropped"):
        client.log_out()
    assert list(exchange.orders) == [(0, 50)]
    client.move_to_gateway(0)
    client.log_out()


def test_mass_cancel_directly_after_the_move_of_a_stopped_client_applies(client, exchange):
    interrupt_recovery_with_mass_cancel(client, exchange)
    client.move_to_gateway(0)
    client.cancel_orders()
    client.log_out()
    assert not exchange.orders


def test_mass_cancel_of_a_first_login_selects_the_orders_of_an_earlier_run(addresses, exchange):
    exchange.add_foreign_login()
    exchange.orders[0, 50] = FOREIGN_ORDER
    client = Client(addresses, "USER", PASSWORD, config=CONFIG)
    client.cancel_orders()
    client.log_out()
    assert not exchange.orders


def test_mass_cancel_of_a_takeover_that_stopped_before_its_grant_is_dropped(addresses, exchange):
    client = Client(addresses, "USER", PASSWORD, config=CONFIG)
    client.cancel_orders()
    with exchange.lock:
        exchange.supports_numbered_logins = False
    client.wait_for_event(Stopped)
    exchange.supports_numbered_logins = True
    exchange.add_foreign_login()
    exchange.orders[0, 50] = FOREIGN_ORDER
    client.move_to_gateway(0)
    with pytest.raises(StoppedError, match="dropped"):
        client.log_out()
    assert list(exchange.orders) == [(0, 50)]


def test_rejected_mass_cancel_is_pending_until_the_takeover(addresses, exchange):
    client = Client(addresses, "USER", PASSWORD, account_count=2, config=CONFIG)
    client.wait_until_ready()
    order_id = open_order(client, account_index=1)
    exchange.add_foreign_login([1])
    report_move(exchange, 1)
    client.wait_for_event(Rejected, account_index=1)
    client.cancel_orders(account_index=1)
    with pytest.raises(TimeoutError):
        client.log_out(0)
    client.move_to_gateway(0)
    client.log_out()
    assert list(exchange.orders) == [(1, order_id)]


def test_heartbeat_extends_the_login_timeout(monkeypatch):
    def advance_time(seconds):
        monkeypatch.setattr(time, "monotonic", lambda get_time=time.monotonic: get_time() + seconds)
        client.poll_events()

    def is_readable():
        return bool(select.select([connection], [], [], 0)[0])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = SessionConfig(silence_timeout=100, login_timeout=30)
        client = Client(["{}:{}".format(*listener.getsockname())], "USER", PASSWORD, config=config)
        client.poll_events()
        with listener.accept()[0] as connection:
            poll_until(client, is_readable)
            connection.recv(4096)
            connection.sendall(soup.encode_packet(soup.SERVER_HEARTBEAT))
            client.poll_events(0.1)
            advance_time(40)
            assert not is_readable()
            advance_time(70)
            assert connection.recv(4096) == b""


def test_retry_delay_and_silence_timeout_back_off():
    backoff = FailoverBackoff(silence_timeout=1, retry_interval=1, seed=1)
    for round_index, max_delay in enumerate([1, 2, 4, 8, 8]):
        assert max_delay / 2 <= backoff.draw_retry_delay(round_index) <= max_delay
    assert len({FailoverBackoff(1, 1, seed).draw_retry_delay(0) for seed in range(20)}) == 20
    for expected_timeout in [2, 4, 8, 8]:
        backoff.on_silence(now=100)
        assert backoff.get_silence_timeout(now=100) == expected_timeout
    assert [backoff.get_silence_timeout(now) for now in (105, 110, 115, 999)] == [4, 2, 1, 1]


def test_waits_three_announced_heartbeat_intervals(addresses, exchange, monkeypatch):
    config = SessionConfig(silence_timeout=30, login_timeout=30)
    with Client(addresses, "USER", PASSWORD, config=config) as client:
        send_packets(exchange, (soup.DEBUG, soup.HEARTBEAT_INTERVAL_PREFIX + b"60000"))
        open_order(client)
        with exchange.lock:
            exchange.drops_output = True
        client.poll_events()
        read_clock = time.monotonic
        for offset in range(5, 185, 5):
            monkeypatch.setattr(time, "monotonic", lambda offset=offset: read_clock() + offset)
            has_closed = any(isinstance(event, ConnectionClosed) for event in client.poll_events())
            assert has_closed == (offset == 180)


def test_cancel_passes_when_orders_get_back_pressure(addresses):
    config = SessionConfig(silence_timeout=30, login_timeout=30, max_output_bytes=500)
    with Client(addresses, "USER", PASSWORD, config=config) as client:
        with client.batch_requests():
            with pytest.raises(BackPressureError):
                for _ in range(100):
                    order_id = client.enter_order("AB", Side.BUY, 100, 5)
            client.cancel_order(order_id)
        client.wait_for_event(Canceled, order_id=order_id)
