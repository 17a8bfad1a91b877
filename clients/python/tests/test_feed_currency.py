"""Tests when a book counts as current. tests/unit/feed has the same cases for C++."""

import signal
import socket
import struct
import time

import pytest

from kestrel_client import MarketDataClient
from kestrel_client.feed_receiver import MOLD_HEADER, FeedReceiver
from kestrel_client.market_book import MarketBook
from test_feed_receiver import Harness, make_message

FIRST_DAY, SECOND_DAY = b"0000000100", b"0000000200"


@pytest.fixture
def harness():
    return Harness()


def send_system_event(harness, number, code, session):
    harness.send_packet(number, number + 1, session, [struct.pack(">cH8xc", b"S", 0, code)])


def test_new_session_is_current_only_once_its_directory_is_complete(harness):
    harness.send_packet(1, 1, SECOND_DAY)
    assert not harness.is_current()
    send_system_event(harness, 1, b"O", SECOND_DAY)
    assert not harness.is_current()
    send_system_event(harness, 2, b"S", SECOND_DAY)
    assert harness.is_current()


def test_large_gap_behind_a_fresh_snapshot_is_requested(harness):
    harness.send_packet(600_000, 600_000)
    assert harness.poll_after(0) == [("snapshot", 0)]
    harness.send_snapshot(3)
    harness.send_packet(1_200_000, 1_200_000)
    assert ("request", 3, 26, 0) in harness.poll_after(0)


def test_end_of_a_day_is_delivered_before_the_next_day(harness):
    harness.receiver = FeedReceiver(harness, harness.events, uses_snapshots=False)
    harness.send_packet(1, 3)
    harness.send_packet(1, 2, SECOND_DAY)
    assert not harness.is_current()
    assert harness.poll_after(0) == ["reset", 1, 2, ("request", 3, 26, 0)]
    send_system_event(harness, 3, b"C", FIRST_DAY)
    harness.send_packet(1, 2, SECOND_DAY)
    assert harness.poll_after(0) == [3, "reset", 1]


def test_polling_subscriber_of_a_busy_feed_is_current_after_each_poll(harness):
    harness.poll_after(2)
    harness.send_packet(2, 3, is_reply=True)
    assert not harness.is_current()
    for number in range(3, 50):
        assert harness.poll_after(0.11)[-2:] == [("request", 2**63 - 1, 1, 0),
                                                 ("request", number, 26, 0)]
        harness.send_packet(number + 1, number + 1, is_reply=True)
        assert not harness.is_current()
        harness.send_packet(number, number + 1, is_reply=True)
        assert harness.is_current()


def test_reply_that_reaches_an_outdated_end_does_not_make_the_book_current(harness):
    harness.poll_after(2)
    harness.send_packet(3, 3, is_reply=True)
    harness.now += 0.6
    harness.send_packet(2, 3, is_reply=True)
    assert not harness.is_current()


def test_slowly_polling_subscriber_requests_the_messages_of_a_whole_interval(harness):
    harness.poll_after(2)
    harness.send_packet(2, 28, is_reply=True)
    assert harness.poll_after(1)[-2:] == [("request", 28, 26, 0), ("request", 54, 26, 0)]
    for first_number, end_number in (70, 70), (28, 54), (54, 70):
        harness.send_packet(first_number, end_number, is_reply=True)
    assert harness.receiver.is_current(harness.now + 1)


def test_gap_with_an_outdated_end_is_requested_together_with_the_end(harness):
    harness.poll_after(2)
    for first_number, end_number in (40, 40), (2, 28):
        harness.send_packet(first_number, end_number, is_reply=True)
    assert {("request", 2**63 - 1, 1, 0), ("request", 54, 26, 0)} <= set(harness.poll_after(0.9))
    for first_number, end_number in (78, 78), (28, 54), (54, 78):
        harness.send_packet(first_number, end_number, is_reply=True)
    assert harness.is_current()


def test_long_end_of_a_day_ends_with_a_snapshot(harness):
    for number in 2, 3:
        harness.send_packet(1, 1, SECOND_DAY, is_reply=True)
        harness.send_packet(number, number + 1, is_reply=True)
        assert ("snapshot", 0) not in harness.poll_after(1)
    assert harness.poll_after(1) == [("snapshot", 0)]


def test_polling_subscriber_gets_the_end_of_a_day_before_the_next_day(harness):
    harness.send_packet(1, 1, SECOND_DAY, is_reply=True)
    harness.send_packet(2, 3, is_reply=True)
    assert harness.poll_after(0)[0] == 2 and not harness.is_current()


@pytest.fixture
def subscriber():
    """Yield a client, and a function that puts a message into its socket."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        addresses = [f"127.0.0.1:{server.getsockname()[1]}"]
        client = MarketDataClient([dict(request_addresses=addresses, snapshot_addresses=addresses)],
                                  uses_snapshots=False)
        client.poll_events()
        client_address = server.recvfrom(100)[1]

        def send_reply(number, *messages):
            blocks = b"".join(struct.pack(">H", len(data)) + data for data in messages)
            server.sendto(MOLD_HEADER.pack(FIRST_DAY, number, len(messages)) + blocks,
                          client_address)

        yield client, send_reply
        client.close()


def test_input_that_waited_in_the_socket_does_not_make_the_book_current(subscriber, monkeypatch):
    client, send_reply = subscriber
    send_reply(1, make_message(1))
    send_reply(2)
    with monkeypatch.context() as patch:
        advance_clock(patch, "time")
        assert client.poll_events(60) and not client.is_current()
    send_reply(2)
    client.wait_until_current(60)


def test_recent_input_makes_the_book_current_after_a_long_pause(subscriber, monkeypatch):
    client, send_reply = subscriber
    advance_clock(monkeypatch, "monotonic")
    send_reply(1, make_message(1))
    send_reply(2)
    client.wait_until_current(60)


def advance_clock(monkeypatch, name):
    read_clock = getattr(time, name)
    monkeypatch.setattr(time, name, lambda: read_clock() + 10)


def test_interrupt_does_not_split_a_change_of_the_book(subscriber, monkeypatch):
    client, send_reply = subscriber
    apply_message, applied_messages = MarketBook.apply_message, []

    def apply_with_interrupt(book, message):
        signal.raise_signal(signal.SIGTERM)
        apply_message(book, message)
        applied_messages.append(message)

    monkeypatch.setattr(MarketBook, "apply_message", apply_with_interrupt)
    send_reply(1, make_message(1), make_message(2))
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            client.poll_events(60)
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert len(applied_messages) == 2
