"""Reads an engine's market data feed without the client library's recovery."""

import socket

from kestrel_client import itch, soup
from kestrel_client.connection import resolve_address
from kestrel_client.feed_receiver import MOLD_HEADER, split_blocks

from .waiting import TIMEOUT_SECONDS, Deadline

RESEND_INTERVAL_SECONDS = 0.05


def fetch_feeds(desk):
    return desk.fetch_json("market feeds")["feeds"]


def request_packet(address, session, first_number, count=1000):
    """Repeat a request until it is answered. Return the reply's session, number and messages."""
    deadline = Deadline(f"message {first_number} from {address}")
    with socket.socket(type=socket.SOCK_DGRAM) as request_socket:
        request_socket.settimeout(RESEND_INTERVAL_SECONDS)
        while True:
            deadline.check()
            request_socket.sendto(MOLD_HEADER.pack(session.encode(), first_number, count),
                                  resolve_address(address))
            try:
                packet = request_socket.recv(1 << 16)
            except TimeoutError:
                continue
            name, number, message_count = MOLD_HEADER.unpack_from(packet)
            messages = split_blocks(packet[MOLD_HEADER.size:])
            assert len(packet) <= 1400 and len(messages) == message_count <= count
            return name.decode(), number, messages


def request_messages(address, session, end_number):
    """Return the bytes of the messages from 1 up to `end_number`."""
    messages = []
    deadline = Deadline(f"message {end_number - 1} from {address}")
    while (first_number := len(messages) + 1) < end_number:
        deadline.check()
        reply = request_packet(address, session, first_number, min(1000, end_number - first_number))
        if reply[2]:
            assert reply[:2] == (session, first_number)
            messages += reply[2]
    return messages


def request_session(feed, address=None):
    return request_messages(address or feed["request_address"], feed["session"],
                            feed["next_message_number"])


def download_snapshot(address, position=soup.SessionPosition()):
    """Return every packet that answers a GLIMPSE login."""
    with socket.create_connection(resolve_address(address), TIMEOUT_SECONDS) as connection:
        connection.sendall(soup.encode_login_request("", "", position))
        return list(soup.PacketReader().read_packets(connection.makefile("rb").read()))


def describe_messages(messages):
    """Return each decoded message as its type and its fields after the timestamp."""
    return [(data[:1].decode(), *itch.decode_message(data)[2:]) for data in messages]
