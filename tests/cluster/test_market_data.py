"""Tests the ITCH feed, its retransmissions and snapshots, and the books that clients keep."""

import contextlib
import re
import shutil
import signal
import socket
import time

import pytest

from kestrel_client import (
    Accepted, Canceled, Executed, FeedReset, MarketDataClient, Replaced, parse_price, soup,
)
from kestrel_client.connection import resolve_address
from kestrel_client.feed_receiver import MOLD_HEADER
from kestrel_client.messages import CancelOrder, ReplaceOrder
from support.cluster import BUILD_DIRECTORY, kill_nodes, run_program
from support.feed import (
    describe_messages, download_snapshot, fetch_feeds, request_messages, request_packet,
    request_session,
)
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.waiting import TIMEOUT_SECONDS, Deadline, wait_for_value

SMALL_LOGS = [f"replication.checkpoint_interval_bytes={1 << 16}",
              f"replication.segment_bytes={1 << 17}"]
ENGINE_SYMBOLS = ["SYM000", "SYM002", "SYM004", "SYM006"]
START_COUNT = 3 + 2 * len(ENGINE_SYMBOLS)  # Of the messages that start a session.


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def wait_for_feed(desk, message_count):
    """Return engine 0's feed once it has exactly `message_count` messages."""
    wait_for_value(lambda: fetch_feeds(desk)[0]["next_message_number"], message_count + 1)
    return fetch_feeds(desk)[0]


def open_live_socket(feed):
    group, port = resolve_address(feed["destinations"][0])
    live_socket = socket.socket(type=socket.SOCK_DGRAM)
    live_socket.bind((group, port))
    live_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                           socket.inet_aton(group) + socket.inet_aton("127.0.0.1"))
    live_socket.settimeout(TIMEOUT_SECONDS)
    return live_socket


def poll_until(client, condition):
    """Return the events that `client` delivers until `condition` holds."""
    events = []
    deadline = Deadline("the feed")
    while not (client.is_current() and condition()):
        deadline.check()
        events += client.poll_events(0.01)
    return events + client.poll_events()


def test_feed_shows_each_change_with_the_references_of_ouch(cluster, desk):
    maker, taker = open_session(cluster, 1), open_session(cluster, 2, 1)
    reference = maker.expect_report(Accepted, order_id=maker.send_order(10)).order_reference
    maker.send_requests(ReplaceOrder(1, maker.allocate_order_id(), 20, PRICE + 100),
                        CancelOrder(2, 15))
    new_reference = maker.expect_report(Replaced).order_reference
    maker.expect_report(Canceled)
    match_number = taker.execute_order(4, side="S").match_number
    maker.expect_report(Executed)
    maker.send_requests(CancelOrder(2, 0))
    desk.apply_action("instrument halt SYM002")
    wait_for_feed(desk, START_COUNT + 6)
    desk.apply_action("instrument add NEW 0.01 50 --engine 0")

    feed = wait_for_feed(desk, START_COUNT + 8)
    messages = describe_messages(request_session(feed))
    assert (feed["session"], feed["first_message_number"]) == ("0000000100", 1)
    assert messages[:START_COUNT] == [
        ("S", "O"), *(message for symbol in ENGINE_SYMBOLS
                      for message in [("R", symbol), ("H", symbol, "T", "")]),
        ("S", "S"), ("S", "Q")]
    assert messages[START_COUNT:START_COUNT + 4] == [
        ("A", reference, "B", 10, "SYM000", PRICE),
        ("U", reference, new_reference, 20, PRICE + 100), ("X", new_reference, 5),
        ("E", new_reference, 4, match_number)]
    assert set(messages[-4:-2]) == {("D", new_reference), ("H", "SYM002", "H", "")}
    assert messages[-2:] == [("R", "NEW"), ("H", "NEW", "T", "")]


def test_snapshot_has_the_orders_by_priority_and_the_next_number(cluster, desk):
    session = open_session(cluster)
    references = [session.expect_report(Accepted, order_id=session.send_order(quantity))
                  .order_reference for quantity in [3, 1, 2]]
    feed = wait_for_feed(desk, START_COUNT + 3)
    accepted, *packets, end, closed = download_snapshot(feed["snapshot_address"])
    assert soup.decode_login_accepted(accepted.payload) == (feed["session"], 1)
    assert describe_messages(packet.payload for packet in packets)[START_COUNT:] == [
        ("A", reference, "B", quantity, "SYM000", PRICE)
        for reference, quantity in zip(references, [3, 1, 2])]
    assert end == (soup.SEQUENCED_DATA, b"G%20d" % (START_COUNT + 4))
    assert closed.packet_type == soup.END_OF_SESSION
    assert download_snapshot(feed["snapshot_address"], soup.SessionPosition("OTHER")) == [
        (soup.LOGIN_REJECTED, soup.SESSION_UNAVAILABLE)]


@pytest.mark.parametrize("has_live_packets", [True, False])
def test_client_keeps_the_book_through_each_replicas_crash(cluster, desk, has_live_packets):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    session.enter_order(7, side="S", price=parse_price("105"))
    wait_for_feed(desk, START_COUNT + 1)
    feeds = [feed if has_live_packets else feed | {"destinations": []}
             for feed in fetch_feeds(desk)]
    with MarketDataClient(feeds) as client:
        assert client.get_instrument(SYMBOLS[0]).best_offer == (parse_price("105"), 7, 1)
        client.poll_events()
        events = []
        for round_number, replica in enumerate(cluster.get_nodes("engine-0"), 1):
            replica.kill()
            cluster.find_leader("engine-0")
            session.generate_trade_reports(200)
            session.enter_order(1, price=parse_price("95"))
            events += poll_until(client, lambda: client.get_instrument(SYMBOLS[0]).best_bid == (
                parse_price("95"), round_number, round_number))
            cluster.start_nodes()
    # A slow host may have cost a snapshot, but no message is skipped otherwise, or repeated.
    next_number = START_COUNT + 2
    for event in (event for event in events if event.session == feeds[0]["session"]):
        assert isinstance(event, FeedReset) or event.number == next_number
        next_number = event.next_number if isinstance(event, FeedReset) else next_number + 1
    assert next_number == fetch_feeds(desk)[0]["next_message_number"] == START_COUNT + 605


def test_live_packets_arrive_on_loopback_and_equal_the_retransmissions(cluster, desk):
    feed = fetch_feeds(desk)[0]
    assert feed["interface_address"] == "127.0.0.1"
    with open_live_socket(feed) as live_socket:
        open_session(cluster).enter_order(1)
        while len(packet := live_socket.recv(1 << 16)) == MOLD_HEADER.size:
            pass
        header = (feed["session"].encode(), START_COUNT + 1, 1)
        assert MOLD_HEADER.unpack_from(packet) == header
        assert packet[22:] == request_session(wait_for_feed(desk, START_COUNT + 1))[-1]
        assert MOLD_HEADER.unpack(live_socket.recv(1 << 16)) == (header[0], START_COUNT + 2, 0)


@pytest.mark.parametrize("replica_index", range(3))
def test_live_packets_continue_while_any_replica_is_paused(cluster, desk, replica_index):
    feed = wait_for_feed(desk, START_COUNT)
    session = open_session(cluster)
    cluster.get_nodes("engine-0")[replica_index].pause()
    deadline = Deadline("a live message")
    with open_live_socket(feed) as live_socket:
        # A replica that takes over sends only later messages, and heartbeats meanwhile.
        message_count = 0
        while message_count == 0:
            deadline.check()
            session.enter_order(1)
            _, number, message_count = MOLD_HEADER.unpack_from(live_socket.recv(1 << 16))
    assert number > START_COUNT


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_restart_of_every_replica_keeps_messages_that_the_log_has_lost(
        start_exchange, signal_number):
    cluster = start_exchange(*SMALL_LOGS)
    desk, replicas = RiskDesk(cluster), cluster.get_nodes("engine-0")
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    session.enter_order(7, price=parse_price("95"))
    message_count = START_COUNT + 1
    while any(list(replica.data_directory.glob("log-*00000001.*")) for replica in replicas):
        session.generate_trade_reports(2000)
        message_count += 2000
        assert message_count < 1_000_000
    expected_messages = request_session(wait_for_feed(desk, message_count))

    kill_nodes(replicas, signal_number)
    cluster.start_nodes()
    feed = wait_for_feed(desk, message_count)
    assert len(feed["request_addresses"]) == 3
    for address in feed["request_addresses"]:
        assert request_session(feed, address) == expected_messages
    assert desk.fetch_json("market depth SYM000")["bids"] == [
        {"side": "bid", "price": "95.0000", "quantity": 7, "order_count": 1}]


def test_replica_with_an_empty_disk_copies_the_day_from_its_peers(start_exchange):
    cluster = start_exchange(*SMALL_LOGS)
    desk, replica = RiskDesk(cluster), cluster.nodes["engine-0-2"]
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(40_000)
    feed = wait_for_feed(desk, START_COUNT + 40_000)
    expected_messages = request_session(feed)
    replica.kill()
    shutil.rmtree(replica.data_directory)
    cluster.start_nodes()
    assert replica.fetch_metric("replication_installed_checkpoints_total") > 0
    assert request_session(feed, replica.http_address) == expected_messages
    wait_for_value(lambda: replica.fetch_metric("feed_incomplete_messages"), 0)


def test_replica_with_an_empty_disk_copies_the_previous_day_from_its_peers(start_exchange):
    cluster = start_exchange(*SMALL_LOGS)
    desk, replica = RiskDesk(cluster), cluster.nodes["engine-0-2"]
    old_feed = wait_for_feed(desk, START_COUNT)
    expected_messages = request_session(old_feed)
    desk.end_day()
    desk.start_day()
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(40_000)
    wait_for_feed(desk, START_COUNT + 40_000)
    replica.kill()
    shutil.rmtree(replica.data_directory)
    cluster.start_nodes()
    assert replica.fetch_metric("replication_installed_checkpoints_total") > 0
    assert request_session(old_feed, replica.http_address) == expected_messages


def test_new_day_is_a_new_session_and_the_previous_one_stays_available(cluster, desk):
    open_session(cluster).enter_order(1)
    old_feed = wait_for_feed(desk, START_COUNT + 1)
    with MarketDataClient([old_feed], uses_snapshots=False) as client:
        desk.end_day()
        events = poll_until(client, lambda: client.get_books()[0].system_code == "E")
        assert desk.fetch_json("market prices")["prices"][0]["state"] == "closed"
        desk.start_day()
        events += poll_until(client, lambda: client.get_books()[0].system_code == "Q")
    assert [event for event in events if isinstance(event, FeedReset)] == [
        ("0000000100", 1), ("0000000200", 1)]
    assert [event.number for event in events[-START_COUNT:]] == list(range(1, START_COUNT + 1))
    new_feed = wait_for_feed(desk, START_COUNT)
    messages = request_messages(new_feed["request_address"], old_feed["session"], START_COUNT + 6)
    assert [message[:1] + message[11:12] * (message[:1] == b"S") for message in messages[-4:]] == [
        b"SM", b"D", b"SE", b"SC"]


def test_prices_and_depth_show_the_book_and_the_last_trades(cluster, desk):
    maker, taker = open_session(cluster, 1), open_session(cluster, 2)
    for quantity, side, price in [(5, "B", "99"), (3, "B", "99"), (2, "B", "98"), (1, "B", "97"),
                                  (9, "S", "101")]:
        maker.enter_order(quantity, side=side, price=parse_price(price))
    match_number = taker.execute_order(4, price=parse_price("101")).match_number
    wait_for_feed(desk, START_COUNT + 6)
    prices = desk.fetch_json("market prices")["prices"]
    assert [row["symbol"] for row in prices] == [f"SYM00{index}" for index in range(8)]
    assert prices[0] == {"symbol": "SYM000", "state": "trading", "bid": "99.0000",
                         "bid_quantity": 8, "offer": "101.0000", "offer_quantity": 5,
                         "last": "101.0000", "last_quantity": 4}
    assert prices[1]["bid"] is None
    depth = desk.fetch_json("market depth SYM000 --levels 2")
    assert [tuple(level.values()) for level in depth["bids"] + depth["offers"]] == [
        ("bid", "99.0000", 8, 2), ("bid", "98.0000", 2, 1), ("offer", "101.0000", 5, 1)]
    assert [trade["match_number"] for trade in depth["trades"]] == [str(match_number)]
    assert re.search(r"offer +101\.0000 +5 +1", desk.run_command("market depth SYM000").stdout)
    desk.expect_refusal("unknown_instrument", "market depth NONE")
    feed = fetch_feeds(desk)[0]
    assert run_program(
        BUILD_DIRECTORY / "show_book", "SYM000", feed["destinations"][0], feed["request_address"],
        feed["snapshot_address"],
    ).stdout.splitlines() == [
        "bid 8 at 99.0000", "bid 2 at 98.0000", "bid 1 at 97.0000", "offer 5 at 101.0000"]

    kill_nodes(cluster.get_nodes("engine-1"))
    result = desk.run_command("market prices --timeout 0.5", expected_exit_code=1)
    assert "no replica of engine 1" in result.stderr
    assert desk.fetch_json("market prices --partial")["unavailable_engines"] == [1]


def count_replies(source_host, address, requests):
    """Send `requests`, and count the replies that precede the answer to a later request."""
    with socket.socket(type=socket.SOCK_DGRAM) as request_socket:
        request_socket.bind((source_host, 0))
        for request in requests:
            request_socket.sendto(request, resolve_address(address))
        request_packet(address, "", 1)
        request_socket.setblocking(False)
        reply_count = 0
        with contextlib.suppress(BlockingIOError):
            while request_socket.recv(1 << 16):
                reply_count += 1
        return reply_count


def test_request_port_ignores_bad_requests_and_limits_each_source(start_exchange):
    cluster = start_exchange("feed.requests_per_second=20")
    feed = fetch_feeds(RiskDesk(cluster))[0]
    address, session = feed["request_address"], feed["session"].encode()
    request = MOLD_HEADER.pack(session, 1, 0xFFFF)
    assert count_replies("127.0.0.2", address, [
        b"", request[:-1], request + b"\0", MOLD_HEADER.pack(session, 1, 0),
        MOLD_HEADER.pack(session, 0, 1)]) == 0
    start_time = time.monotonic()
    reply_count = count_replies("127.0.0.3", address, [request] * 200)
    assert 1 <= reply_count <= 4 + 20 * (time.monotonic() - start_time)
    for name, number in [(feed["session"], 2**64 - 1), ("UNKNOWN", 1)]:
        assert request_packet(address, name, number) == (feed["session"], START_COUNT + 1, [])


def test_subscribers_that_never_read_delay_neither_orders_nor_other_snapshots(cluster, desk):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    feed = fetch_feeds(desk)[0]
    with contextlib.ExitStack() as connections:
        for _ in range(8):
            session.send_requests(*(session.make_order(1) for _ in range(2000)))
            for _ in range(2000):
                session.expect_report(Accepted)
            connection = connections.enter_context(socket.socket())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            connection.connect(resolve_address(feed["snapshot_address"]))
            connection.sendall(soup.encode_login_request("", ""))
        with MarketDataClient([feed]) as client:
            poll_until(client, lambda: len(client.get_books()[0].orders) == 16_000)


def test_config_without_feed_settings_has_a_feed(init_exchange):
    """As release 0.3.1 wrote it, and with one port number for both protocols of a node."""
    cluster = init_exchange()
    node = next(node for node in cluster.config["nodes"] if node["name"] == "engine-0-1")
    text, count = re.subn(r"\[feed\]\n(.+\n)+", "", cluster.config_path.read_text())
    assert count == 1
    cluster.config_path.write_text(
        text.replace(f"udp_port = {node['udp_port']}\n", f"udp_port = {node['http_port']}\n"))
    cluster.start_nodes()
    feed = wait_for_feed(RiskDesk(cluster), START_COUNT)
    for address in feed["request_addresses"]:
        assert len(request_session(feed, address)) == START_COUNT


def test_configured_destination_gets_the_packets_of_all_replicas(start_exchange):
    with socket.socket(type=socket.SOCK_DGRAM) as live_socket:
        live_socket.bind(("127.0.0.1", 0))
        live_socket.settimeout(TIMEOUT_SECONDS)
        destination = f"127.0.0.1:{live_socket.getsockname()[1]}"
        cluster = start_exchange(f"feed.destinations={destination}", "feed.publisher=all",
                                 options=["--engines", 1])
        open_session(cluster).enter_order(1)
        packets = {}
        while len(packets) < 3:
            packet, source = live_socket.recvfrom(1 << 16)
            if packet[22:23] == b"A":
                packets[source] = packet
    assert len(set(packets.values())) == 1


def test_disabled_feed_is_refused_clearly(start_exchange):
    desk = RiskDesk(start_exchange("feed.enabled=false"))
    assert "feed.enabled" in desk.expect_refusal("invalid_argument", "market feeds")


def test_moved_instrument_has_the_book_of_the_engine_that_has_started_the_day(cluster, desk):
    desk.apply_action("account set-engines 1 1")
    desk.end_day()
    desk.apply_action(f"instrument move {SYMBOLS[0]}=1")
    with MarketDataClient(fetch_feeds(desk)) as client:
        cluster.set_fault_rules("engine-0", {"sources": ["sequencer"], "drop": 1})
        with desk.start_command(desk.format_day_command("start")) as command:
            poll_until(client, lambda: SYMBOLS[0] in client.get_books()[1].instruments)
            command.kill()
        assert SYMBOLS[0] in client.get_books()[0].instruments
        assert client.get_instrument(SYMBOLS[0]) is client.get_books()[1].instruments[SYMBOLS[0]]
