"""Decoders of other projects read the market data feed as this project's does.

No Debian package decodes ITCH 5.0. The tests that run itchfeed need `pip install itchfeed`, and
tests/fixtures/itch_messages.txt records its results for the others.
"""

import json
import socket

import pytest

from kestrel_client import itch, soup
from kestrel_client.connection import resolve_address
from kestrel_client.feed_receiver import MOLD_HEADER
from kestrel_client.messages import CancelOrder, ReplaceOrder
from support.cluster import REPOSITORY_DIRECTORY, run_program
from support.feed import download_snapshot, fetch_feeds, request_session
from support.session import PRICE, open_session
from support.waiting import TIMEOUT_SECONDS, wait_until

FIXTURE_PATH = REPOSITORY_DIRECTORY / "tests/fixtures/itch_messages.txt"
# itchfeed's names of this project's fields, where they differ. It has the first that is present.
FIELD_NAMES = {
    "locate": ["stock_locate"], "code": ["event_code"], "symbol": ["stock"],
    "state": ["trading_state"], "side": ["buy_sell_indicator"],
    "order_reference": ["new_order_reference_number", "order_reference_number"],
    "original_reference": ["order_reference_number"],
    "quantity": ["shares", "executed_shares", "cancelled_shares"],
    "price": ["price", "execution_price", "cross_price"], "paired_quantity": ["paired_shares"],
    "imbalance_quantity": ["imbalance_shares"], "direction": ["imbalance_direction"],
    "reference_price": ["current_reference_price", "auction_collar_reference_price"],
    "upper_price": ["upper_auction_collar_price"], "lower_price": ["lower_auction_collar_price"],
    "extension_count": ["auction_collar_extention"],
}


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def feed(cluster, desk):
    """Engine 0's feed, which has every type of message about an order, and one open order."""
    session = open_session(cluster)
    session.send_requests(
        session.make_order(10), ReplaceOrder(1, session.allocate_order_id(), 20, PRICE + 100),
        CancelOrder(2, 15), session.make_order(4, "S"), CancelOrder(2, 0), session.make_order(3))
    wait_until(lambda: fetch_feeds(desk)[0]["next_message_number"] == 18)
    return fetch_feeds(desk)[0]


def decode_with_itchfeed(message):
    parser = pytest.importorskip("itch.parser", reason="itchfeed is not installed")
    fields = vars(parser.MessageParser().get_message_type(message))
    return {name: value.decode().rstrip() if isinstance(value, bytes) else value
            for name, value in fields.items()}


def expect_equal_fields(message, other_fields):
    fields = itch.decode_message(message)._asdict()
    assert fields == {
        name: next(other_fields[other_name] for other_name in FIELD_NAMES.get(name, [name])
                   if other_name in other_fields) for name in fields}


def read_fixture():
    lines = [line.split(" ", 1) for line in FIXTURE_PATH.read_text().splitlines()]
    return [(bytes.fromhex(digits), json.loads(fields)) for digits, fields in lines]


def test_library_agrees_with_the_recorded_results_of_itchfeed():
    assert b"".join(message[:1] for message, _ in read_fixture()) == b"SRHAECXDUQBIJ"
    for message, other_fields in read_fixture():
        expect_equal_fields(message, other_fields)


def test_recorded_results_are_those_of_itchfeed():
    for message, other_fields in read_fixture():
        assert decode_with_itchfeed(message) == other_fields


def test_itchfeed_agrees_on_a_clusters_feed_and_snapshot(feed):
    snapshot = [packet.payload for packet in download_snapshot(feed["snapshot_address"])[1:-2]]
    messages = request_session(feed) + snapshot
    assert {message[0] for message in messages} == set(b"SRHAUXED")
    for message in messages:
        expect_equal_fields(message, decode_with_itchfeed(message))


def decode_with_tshark(tmp_path, payload, transport_option, decode_rule, *field_names):
    (tmp_path / "payload.txt").write_text(f"0 {payload.hex(' ')}\n")
    run_program("text2pcap", transport_option, "9000,9001", "payload.txt", "payload.pcap",
                cwd=tmp_path)
    output = run_program("tshark", "-n", "-r", tmp_path / "payload.pcap", "-d", decode_rule,
                         "--disable-protocol=ouch", "-Tfields", "-e_ws.malformed",
                         *(f"-e{name}" for name in field_names)).stdout
    malformed, *columns = output.rstrip("\n").split("\t")
    assert not malformed
    return [column.split(",") for column in columns]


def test_tshark_finds_the_same_messages_in_a_packet_and_a_snapshot(feed, tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as request_socket:
        request_socket.settimeout(TIMEOUT_SECONDS)
        request_socket.sendto(MOLD_HEADER.pack(feed["session"].encode(), 1, 100),
                              resolve_address(feed["request_address"]))
        packet = request_socket.recv(1 << 16)
    assert decode_with_tshark(
        tmp_path, packet, "-u", "udp.port==9000,moldudp64", "moldudp64.session", "moldudp64.msgseq",
        "moldudp64.msgdata",
    ) == [[feed["session"]], [str(number) for number in range(1, 18)],
          [message.hex() for message in request_session(feed)]]

    packets = download_snapshot(feed["snapshot_address"])
    assert decode_with_tshark(
        tmp_path, b"".join(soup.encode_packet(*packet) for packet in packets), "-T",
        "tcp.port==9000,soupbintcp", "soupbintcp.session", "soupbintcp.message",
    ) == [[feed["session"]], [packet.payload.hex() for packet in packets[1:-1]]]
