"""Tests the feed with faults of the subscribers' network and of a replica's links."""

import contextlib
import socket

import pytest

from kestrel_client import MarketDataClient, soup
from kestrel_client.feed_receiver import MOLD_HEADER
from support.feed import fetch_feeds
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.sites import NETWORK, run_ip_commands
from support.waiting import TIMEOUT_SECONDS, Deadline, wait_until

INTERFACE_ADDRESS = "198.51.100.1"  # Outside the network of SiteNetwork.
GROUP_ADDRESS = "239.1.2.3"
PORT = 30000
IPV4_PROTOCOL = 0x0800
ORDER_COUNT = 100


def create_interface():
    run_ip_commands("link add feed0 type veth peer name feed1", "link set feed0 up",
                    "link set feed1 up", f"address add {INTERFACE_ADDRESS}/24 dev feed0")


@pytest.fixture
def start_feed(create_site_network, start_exchange):
    """Return a function that starts a cluster in a namespace, in which the test then runs."""
    create_site_network({})
    create_interface()
    return lambda *hosts: start_exchange(
        "feed.destinations=" + ",".join(f"{host}:{PORT}" for host in hosts),
        options=["--hosts", INTERFACE_ADDRESS, "--engines", 1])


def open_subscriber(host):
    subscriber = socket.socket(type=socket.SOCK_DGRAM)
    subscriber.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    subscriber.bind((host, PORT))
    subscriber.settimeout(TIMEOUT_SECONDS)
    return subscriber


def enter_order(session):
    session.send_requests(session.make_order(1, "B"))
    session.expect_packet(soup.SEQUENCED_DATA)


def test_destination_without_an_arp_reply_does_not_silence_the_others(start_feed):
    run_ip_commands("ntable change name arp_cache dev feed0 retrans 600000")
    cluster = start_feed("198.51.100.3", INTERFACE_ADDRESS)
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])

    def has_full_socket():
        for _ in range(50):  # Larger packets overflow the ARP queue before the socket's buffer.
            enter_order(session)
        return any(cluster.fetch_metrics("engine-0", "feed_send_errors_total"))

    wait_until(has_full_socket, "a full socket")
    with open_subscriber(INTERFACE_ADDRESS) as subscriber:
        next_number = fetch_feeds(RiskDesk(cluster))[0]["next_message_number"]
        for _ in range(ORDER_COUNT):
            enter_order(session)
        missing_numbers = set(range(next_number, next_number + ORDER_COUNT))
        deadline = Deadline("the messages")
        while len(missing_numbers) > ORDER_COUNT // 10:  # A change of the standby may skip some.
            deadline.check()
            _, number, count = MOLD_HEADER.unpack(subscriber.recv(MOLD_HEADER.size))
            missing_numbers.difference_update(range(number, number + count))


def test_multicast_resumes_on_a_recreated_interface(start_feed):
    start_feed(GROUP_ADDRESS)
    run_ip_commands("link delete feed0")
    create_interface()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as link:  # The subscribers' end.
        link.bind(("feed1", IPV4_PROTOCOL))
        link.settimeout(TIMEOUT_SECONDS)
        deadline = Deadline("a feed packet")
        while link.recv(2000)[16:20] != socket.inet_aton(GROUP_ADDRESS):
            deadline.check()


def test_backup_that_hears_its_leader_late_does_not_tell_the_end(start_exchange):
    cluster = start_exchange("replication.leader_timeout=500ms")
    feed = fetch_feeds(RiskDesk(cluster))[0]
    leader = cluster.find_leader("engine-0")
    backup = next(node for node in cluster.get_nodes("engine-0") if node.name != leader.name)
    backup_address = (backup.udp_address[0], int(backup.http_address.rpartition(":")[2]))

    def has_reply():
        with socket.socket(type=socket.SOCK_DGRAM) as client, contextlib.suppress(TimeoutError):
            client.settimeout(0.5)
            client.sendto(MOLD_HEADER.pack(feed["session"].encode(), 1 << 40, 1),
                          backup_address)
            return bool(client.recv(2000))
        return False

    wait_until(has_reply, "a heartbeat")
    backup.set_fault_rules({"delay_ms": 2000})
    backup.wait_for_log_message("was silent")
    wait_until(lambda: backup.fetch_status()["state"] in ["backup", "recovering"], "late contact")
    assert not any(has_reply() for _ in range(3))


def test_subscriber_on_another_host_joins_the_listed_feed(create_site_network, start_exchange):
    network = create_site_network({"remote": "a"})
    cluster = start_exchange(f"feed.destinations={GROUP_ADDRESS}:{PORT}",
                             f"feed.subscriber_networks={NETWORK}.0/24",
                             options=["--hosts", f"{NETWORK}.1", "--engines", 1])
    feeds = fetch_feeds(RiskDesk(cluster))
    with network.enter_site("remote"), MarketDataClient(feeds):
        with open_subscriber(GROUP_ADDRESS) as subscriber:  # It shares the library's membership.
            assert subscriber.recv(MOLD_HEADER.size).startswith(feeds[0]["session"].encode())
