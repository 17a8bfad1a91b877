"""Tests the market data receiver and book without sockets."""

import struct

import pytest

from kestrel_client import DecodeError, FeedReset, itch, soup
from kestrel_client.feed_receiver import MOLD_HEADER, FeedReceiver
from kestrel_client.market_book import MarketBook


def make_message(number):
    """Return a directory entry as message 1, and an order with the reference `number` later."""
    if number == 1:
        return struct.pack(">cH8x8s20x", b"R", 1, b"TEST    ")
    return struct.pack(">cH8xQcI8sI", b"A", 1, number, b"B", 1, b"TEST    ", 100)


class Harness:
    """Starts with a current book that has message 1."""

    def __init__(self):
        self.now = 100.0
        self.events, self.actions = [], []
        self.receiver = FeedReceiver(self, self.events, uses_snapshots=True)
        self.poll_after(0)
        self.send_snapshot(2)
        self.send_packet(2, 2)
        self.poll_after(0)

    def send_request(self, server_index, request):
        self.actions.append(("request", *MOLD_HEADER.unpack(request)[1:], server_index))

    def open_snapshot(self, server_index, login):
        self.actions.append(("snapshot", server_index))

    def close_snapshot(self):
        pass

    def send_packet(self, first_number, end_number, session=b"0000000100", messages=None,
                    is_reply=False):
        messages = messages or [make_message(number) for number in range(first_number, end_number)]
        blocks = b"".join(len(message).to_bytes(2, "big") + message for message in messages)
        header = MOLD_HEADER.pack(session, first_number, end_number - first_number)
        self.receiver.on_packet(header + blocks, is_reply, self.now)

    def send_snapshot(self, end_number):
        messages = [*map(make_message, range(1, end_number)), b"G%20d" % end_number]
        self.receiver.on_snapshot_data(
            soup.encode_login_accepted(soup.SessionPosition("0000000100"))
            + b"".join(soup.encode_packet(soup.SEQUENCED_DATA, data) for data in messages),
            self.now)

    def poll_after(self, seconds):
        """Return the delivered numbers and resets, and then the requests."""
        self.now += seconds
        self.receiver.poll(self.now)
        result = ["reset" if isinstance(event, FeedReset) else event.number
                  for event in self.events] + self.actions
        self.events.clear()
        self.actions.clear()
        return result

    def is_current(self):
        return self.receiver.is_current(self.now)


@pytest.fixture
def harness():
    return Harness()


def test_requests_a_gap_from_each_replica_in_turn_and_delivers_each_message_once(harness):
    assert harness.is_current()
    harness.send_packet(4, 6)
    assert not harness.is_current()
    assert harness.poll_after(0) == [("request", 2, 2, 0)]
    assert harness.poll_after(0.02) == []
    assert harness.poll_after(0.02) == [("request", 2, 2, 1)]
    harness.send_packet(2, 5)
    harness.send_packet(3, 7)
    assert harness.poll_after(0) == [2, 3, 4, 5, 6]
    assert harness.is_current()


def test_gap_that_no_replica_fills_ends_with_a_snapshot(harness):
    harness.send_packet(10, 12)
    assert harness.poll_after(1) == [("snapshot", 0)]
    harness.send_packet(12, 15)
    harness.send_snapshot(13)
    harness.send_packet(15, 15)
    assert harness.poll_after(0) == ["reset", 13, 14]
    assert harness.receiver.book.instruments["TEST"].best_bid == (100, 13, 13)


def test_silent_feed_is_probed_and_then_not_current(harness):
    assert harness.poll_after(1.4) == []
    assert harness.poll_after(0.2) == [("request", 2, 26, 0)]
    assert harness.is_current()
    assert harness.poll_after(1.5) == [("snapshot", 0)]
    assert not harness.is_current()


def test_ignores_malformed_packets_and_earlier_sessions(harness):
    harness.receiver.on_packet(b"short", False, harness.now)
    harness.send_packet(2, 4, messages=[make_message(2)])
    harness.send_packet(2, 3, messages=[b""])
    harness.send_packet(2, 4, session=b"0000000000")
    assert harness.poll_after(0) == []
    harness.send_packet(1, 3, session=b"0000000200")
    assert harness.poll_after(0) == ["reset", 1, 2]


@pytest.mark.parametrize("message", [make_message(2), make_message(3)[:-1]])
def test_message_that_cannot_be_applied_causes_a_snapshot(harness, message):
    harness.send_packet(2, 4, messages=[make_message(2), message])
    assert harness.poll_after(0) == [2, ("snapshot", 0)]
    assert not harness.is_current()


def test_book_aggregates_levels_and_records_trades_at_the_makers_price():
    book = MarketBook()
    for message in [
        itch.Directory(1, 0, "TEST"), itch.AddOrder(1, 0, 1, "B", 5, "TEST", 90),
        itch.AddOrder(1, 0, 2, "B", 7, "TEST", 80), itch.AddOrder(1, 0, 3, "S", 9, "TEST", 99),
        itch.AddOrder(1, 0, 4, "B", 1, "TEST", 70), itch.OrderReplace(1, 0, 2, 5, 6, 90),
        itch.OrderExecuted(1, 0, 1, 2, 1), itch.OrderExecuted(1, 0, 3, 9, 2),
        itch.OrderExecutedWithPrice(1, 0, 5, 1, 3, "N", 85),
        itch.CrossTrade(1, 0, 1, "TEST", 85, 3, "C"), itch.BrokenTrade(1, 0, 2),
        itch.BrokenTrade(1, 0, 3),
    ]:
        book.apply_message(message)
    instrument = book.instruments["TEST"]
    assert instrument.list_bids() == [(90, 8, 2), (70, 1, 1)]
    assert instrument.best_offer is None
    assert [(trade.match_number, trade.price) for trade in instrument.trades] == [(3, 85), (1, 90)]
    for message in [itch.OrderCancel(1, 0, 1, 4), itch.OrderDelete(1, 0, 3)]:
        with pytest.raises(DecodeError):
            book.apply_message(message)
