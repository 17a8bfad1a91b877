import itertools
import os
import selectors
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import pytest
from mock_gateway import CONFIG, PASSWORD, open_order

from kestrel_client import (
    Accepted, AccountQueryResponse, AccountReady, Canceled, Client, ConnectionClosed, Executed,
    NotReadyError, OrderResolution, Rejected, RejectReason, ResolvedState, SessionConfig, Side,
    Stopped, StoppedError, StopReason, SystemEvent, UnknownOrderError, soup,
)
from kestrel_client.connection import Connection

PACKAGE_DIRECTORY = Path(__file__).resolve().parents[1]


def test_order_ids_rise_independently_for_each_account(addresses):
    with Client(addresses, "USER", PASSWORD, account_count=2, config=CONFIG) as client:
        assert [open_order(client, index) for index in (0, 0, 1)] == [1, 2, 1]


def test_batch_is_sent_when_its_block_ends(client, exchange):
    with client.batch_requests():
        order_ids = [client.enter_order("AB", Side.BUY, 100, 5) for _ in range(3)]
        time.sleep(0.1)
        assert not exchange.orders
    assert [client.wait_for_event(Accepted).order_id for _ in order_ids] == order_ids


def test_own_pause_is_not_the_silence_of_the_gateway(client, exchange, monkeypatch):
    exchange.drops_output = True
    client.poll_events(0.1)
    monkeypatch.setattr(time, "monotonic", lambda get_time=time.monotonic: get_time() + 100)
    assert client.poll_events() == []
    monkeypatch.setattr(time, "monotonic", lambda get_time=time.monotonic: get_time() + 100)
    assert client.poll_events() == [ConnectionClosed(0, "silence_timeout expired")]


def test_resume_replays_missed_reports_and_resends_lost_requests(client, exchange):
    order_id = open_order(client)
    exchange.drops_requests = exchange.drops_output = True
    exchange.execute_order(order_id, 30)
    client.cancel_order(order_id)
    lost_id = client.enter_order("AB", Side.BUY, 100, 5)
    exchange.drop_connection()

    client.wait_for_event(Accepted, order_id=lost_id)
    event_types = [type(event) for event in client.poll_events()]
    assert event_types == [ConnectionClosed, AccountReady, Executed, Canceled]
    assert list(exchange.orders) == [(0, lost_id)]
    assert exchange.session_count == 1


def test_unanswered_balance_query_is_repeated_in_new_session(client, exchange):
    exchange.drops_output = True
    client.query_balance()
    exchange.drop_connection()
    assert client.wait_for_event(AccountQueryResponse).balance == 7
    assert exchange.session_count == 2


def test_account_that_the_login_lacks_stops_client(client, exchange):
    with exchange.lock:
        exchange.send_report(Rejected(order_id=0, reason=RejectReason.ACCOUNT_NOT_AUTHORIZED))
    assert client.wait_for_event(Stopped).reason is StopReason.NOT_AUTHORIZED


def test_rejected_resume_starts_new_session(client, exchange):
    order_id = open_order(client)
    exchange.session_count += 1
    exchange.drop_connection()
    assert client.wait_for_event(OrderResolution, order_id=order_id).state is ResolvedState.OPEN
    assert client.gateway_index == 0


def test_silence_moves_session_and_resolves_every_order(addresses, exchange):
    config = SessionConfig(silence_timeout=1, login_timeout=30)
    with Client(addresses, "USER", PASSWORD, config=config) as client:
        open_id, executed_id = open_order(client), open_order(client)
        exchange.execute_order(open_id, 10)
        exchange.drops_requests = exchange.drops_output = True
        exchange.execute_order(open_id, 20)
        exchange.execute_order(executed_id, 100, engine_id=0)
        lost_id = client.enter_order("AB", Side.BUY, 100, 5)

        assert client.wait_for_event(ConnectionClosed).cause == "silence_timeout expired"
        client.wait_until_ready()
        events = client.poll_events()
        assert [event.quantity for event in events if isinstance(event, Executed)] == [10, 20, 100]
        assert [(event.order_id, event.state, event.open_quantity, event.executed_quantity)
                for event in events if isinstance(event, OrderResolution)] == [
            (open_id, ResolvedState.OPEN, 70, 30),
            (executed_id, ResolvedState.EXECUTED, 0, 100),
            (lost_id, ResolvedState.NOT_LIVE, 0, 0),
        ]
        assert client.gateway_index == 1
        assert client.get_execution_cursor() == {0: 1, 1: 2}
        assert open_order(client) == lost_id + 1


def test_logins_of_one_gateway_spread_over_all_others(addresses):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        closed_address = "{}:{}".format(*closed_socket.getsockname())
        login_counts = Counter()
        for index in range(0, 500, 5):
            client = Client([closed_address, *addresses, *addresses], f"U{index:05}", PASSWORD)
            client.wait_for_event(ConnectionClosed)
            login_counts[client.gateway_index] += 1
            client.log_out()
    assert sorted(login_counts) == [1, 2, 3, 4]
    assert max(login_counts.values()) < 38


def test_cancels_without_end_marker_and_recovers_after_interruption(client, exchange):
    order_id = open_order(client)
    exchange.answers_queries = False
    client.move_to_gateway(1)
    exchange.execute_order(order_id, 10)
    assert client.cancel_orders() == 0
    for _ in range(1000):
        assert not any(isinstance(event, Executed) for event in client.poll_events(0.01))
        if not exchange.orders:
            break
    assert not exchange.orders
    with pytest.raises(NotReadyError):
        open_order(client)

    exchange.answers_queries = True
    client.move_to_gateway(0)
    client.wait_until_ready()
    assert [event.quantity for event in client.poll_events() if isinstance(event, Executed)] == [10]


def test_stored_cursor_recovers_executions_after_restart(client, addresses, exchange):
    order_id = open_order(client)
    client.log_out()
    exchange.execute_order(order_id, 10)
    restarted_client = Client(addresses, "USER", PASSWORD, config=CONFIG)
    restarted_client.set_execution_cursor(client.get_execution_cursor())
    with restarted_client:
        assert restarted_client.wait_for_event(Executed).is_restated


def test_replace_chain_is_resolved_when_original_fills_first(client, exchange):
    order_id = open_order(client)
    last_id = client.replace_order(client.replace_order(order_id, 50, 5), 60, 5)
    exchange.execute_order(order_id, 100)
    assert client.wait_for_event(OrderResolution, order_id=last_id).state is ResolvedState.NOT_LIVE
    with pytest.raises(UnknownOrderError):
        client.replace_order(last_id, 50, 5)


def test_wrong_password_raises(addresses):
    with pytest.raises(StoppedError, match="username or password"):
        Client(addresses, "USER", "wrong").wait_until_ready()


@pytest.mark.parametrize("arguments, expected_error", [
    (("NINECHARS", Side.BUY, 1, 1), "symbol has 9 characters"),
    (("AB", Side.BUY, -1, 1), "quantity -1"),
    (("AB", Side.BUY, 1, 1.5), "price 1.5"),
    (("AB", Side.BUY, 1, "1.5"), "price '1.5'"),
])
def test_unencodable_order_uses_no_order_id(client, arguments, expected_error):
    with pytest.raises((TypeError, ValueError), match=expected_error):
        client.enter_order(*arguments)
    assert open_order(client) == 1


def test_example_enters_order(addresses):
    example = PACKAGE_DIRECTORY.parents[1] / "examples" / "enter_order.py"
    output = subprocess.check_output(
        [sys.executable, example, "USER", PASSWORD, "AB", "12.5", *addresses],
        env={**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY)}, text=True, timeout=60)
    assert output == "order 1 accepted at 12.5000\n"


def test_login_timeout_starts_again_with_each_restated_report(client, exchange, addresses,
                                                              monkeypatch):
    for _ in range(4):
        exchange.execute_order(open_order(client), 1)
    client.log_out()
    second = Client(addresses, "USER", PASSWORD, config=CONFIG)
    second.set_execution_cursor({})
    session = second._session
    # Each report takes 3 s of this clock, and is sent once the client has read the previous one.
    monkeypatch.setattr("kestrel_client.client.time",
                        SimpleNamespace(monotonic=lambda: 3.0 * session.max_restated_count))

    def send_report_and_wait(report, send_report=exchange.send_report):
        count = session.max_restated_count
        send_report(report)
        while getattr(report, "is_restated", False) and session.max_restated_count == count:
            time.sleep(0.001)

    monkeypatch.setattr(exchange, "send_report", send_report_and_wait)
    with second:
        assert sum(isinstance(event, Executed) for event in second.poll_events()) == 4


def test_logout_waits_for_pending_cancels(client, exchange):
    order_id = open_order(client)
    exchange.drops_requests = True
    client.cancel_order(order_id)
    exchange.drop_connection()
    client.log_out()
    assert not exchange.orders


def test_logout_reports_a_cancel_without_effect(client, exchange):
    order_id = open_order(client)
    exchange.drops_requests = True
    client.cancel_order(order_id)
    with pytest.raises(TimeoutError, match="cancel"):
        client.log_out(0.01)
    assert client.poll_events()[-1] == Stopped(StopReason.LOGGED_OUT)


def test_wait_whose_condition_holds_still_runs_the_session(client, exchange):
    exchange.drop_connection()
    deadline = time.monotonic() + 30
    connection = exchange.connection
    while exchange.connection is connection:
        assert time.monotonic() < deadline, "the client did not reconnect"
        client.wait_until_ready(30)


def test_logout_after_a_stop_reports_a_cancel_without_effect(addresses, exchange):
    client = Client(addresses, "USER", PASSWORD, config=CONFIG)
    client.wait_until_ready()
    order_id = open_order(client)
    exchange.drops_requests = True
    client.cancel_order(order_id)
    with exchange.lock:
        exchange.send_packet(soup.encode_packet(soup.END_OF_SESSION))
    client.wait_for_event(Stopped)
    with pytest.raises(StoppedError, match="cancel"):
        client.log_out()


def test_login_that_is_written_at_its_deadline_can_be_answered(addresses, exchange, monkeypatch):
    client = Client(addresses, "USER", PASSWORD, config=CONFIG)
    with monkeypatch.context() as patch:
        patch.setattr(Connection, "flush", lambda connection: None)  # As during the TCP handshake.
        client.poll_events()
    monkeypatch.setattr(time, "monotonic",
                        lambda get_time=time.monotonic: get_time() + CONFIG.login_timeout)
    with exchange.lock:  # Delays Login Accepted.
        assert client.poll_events() == []
    with client:
        assert client.gateway_index == 0


@pytest.mark.parametrize("poll_count, is_canceled", [(0, True), (1, True), (2, False)])
def test_cancel_of_a_replace_with_an_unprocessed_reject_applies_to_the_original_order(
        client, exchange, poll_count, is_canceled):
    order_id = open_order(client)
    replace_id = client.replace_order(order_id, 50, 5)
    with exchange.lock:
        exchange.send_report(Rejected(replace_id))
    open_order(client)  # Reads the Rejected and leaves it queued.
    for _ in range(poll_count):
        client.poll_events()
    client.cancel_order(replace_id)
    client.log_out()
    assert ((0, order_id) not in exchange.orders) == is_canceled


@pytest.fixture(params=[signal.SIGINT, signal.SIGTERM])
def signal_number(request):
    """A signal whose handler raises KeyboardInterrupt."""
    previous_handler = signal.signal(request.param, signal.default_int_handler)
    yield request.param
    signal.signal(request.param, previous_handler)


def test_interrupt_at_any_call_loses_no_event_and_reuses_no_order_id(client, exchange,
                                                                     signal_number):
    def on_call(frame, event, argument):
        # CPython runs signal handlers at these two events. A finalizer would drop the exception.
        if (event in ("call", "c_return") and frame.f_globals.get("__package__") == "kestrel_client"
                and next(call_indexes) == interrupt_index):
            signal.raise_signal(signal_number)

    exchange.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    order_id = client.enter_order("AB", Side.BUY, 999_999, 5)
    events = [client.wait_for_event(Accepted)]
    for interrupt_index in itertools.count():
        exchange.execute_order(order_id, 1)
        call_indexes = itertools.count()
        try:
            sys.setprofile(on_call)
            client.cancel_order(client.enter_order("CD", Side.BUY, 1, 5))
            events += client.poll_events(30)
            break
        except KeyboardInterrupt:
            pass
        finally:
            sys.setprofile(None)
        assert exchange.orders[0, open_order(client)].symbol == "AB"
        assert signal.getsignal(signal_number) is signal.default_int_handler
        events += client.poll_events()

    assert next(call_indexes) <= interrupt_index, "the last signal raised no exception"
    open_order(client)
    events += client.poll_events()
    assert [event for event in events if isinstance(event, Executed)] == exchange.executions
    assert client.get_execution_cursor() == {1: len(exchange.executions)}


def test_signal_is_not_deferred_during_a_wait(client, signal_number, monkeypatch):
    def interrupt_select(selector, timeout):
        signal.raise_signal(signal_number)
        pytest.fail("the signal was deferred")

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(selectors.DefaultSelector, "select", interrupt_select)
        client.poll_events(30)


def test_mass_cancel_at_the_open_can_take_an_explicit_id(client, exchange):
    client.cancel_order(client.enter_order("AB", Side.BUY, 100, 5, order_id=5000))
    client.wait_for_event(Canceled)
    with exchange.lock:
        exchange.send_report(SystemEvent(code="S"))
    client.wait_for_event(SystemEvent)
    assert client.cancel_orders(order_id=1) == 1
    assert client.enter_order("AB", Side.BUY, 100, 5, order_id=2) == 2


def test_signal_handler_can_log_out_during_a_wait(client, signal_number, monkeypatch):
    def interrupt_select(selector, timeout, select=selectors.DefaultSelector.select):
        signal.raise_signal(signal_number)
        return select(selector, timeout)

    signal.signal(signal_number, lambda *arguments: client.log_out())
    with monkeypatch.context() as patch:
        patch.setattr(selectors.DefaultSelector, "select", interrupt_select)
        assert client.poll_events(30)[-1] == Stopped(StopReason.LOGGED_OUT)
