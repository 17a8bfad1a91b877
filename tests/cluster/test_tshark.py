"""Wireshark's dissectors decode a cluster's traffic. Capturing needs root or CAP_NET_RAW."""

import collections
import contextlib
import os
import socket
import subprocess

import pytest

from support.bench import SHORT_LOAD, run_bench
from support.cluster import run_program
from support.waiting import wait_until

MARKER_PORT = 9877  # On the cluster's own loopback address.


def wait_for_marker(host, capture_path, marker):
    """Return once the capture file holds everything that was sent before the call."""
    with socket.socket(type=socket.SOCK_DGRAM) as marker_socket:
        marker_socket.bind((host, MARKER_PORT))

        def is_marker_captured():
            marker_socket.sendto(marker, (host, MARKER_PORT))
            return capture_path.exists() and marker in capture_path.read_bytes()

        wait_until(is_marker_captured, f"{marker!r} in the capture")


@contextlib.contextmanager
def capture_traffic(cluster, capture_path):
    """Capture only the client connections and the trade stream of `cluster`."""
    host = cluster.config["hosts"][0]["address"]
    terms = [f"tcp port {port}" for port in list_client_ports(cluster)]
    terms += [f"udp dst port {port}" for port in [cluster.config["multicast_port"], MARKER_PORT]]
    command = ["dumpcap", "-q", "-i", "lo", "-B", "128", "-w", capture_path,
               "-f", f"host {host} and ({' or '.join(terms)})"]
    with subprocess.Popen(command) as process:
        try:
            wait_for_marker(host, capture_path, b"start of capture")
            yield
            wait_for_marker(host, capture_path, b"end of capture")
        finally:
            process.terminate()


def list_client_ports(cluster):
    return [address.split(":")[1] for address in cluster.gateway_addresses]


def decode_fields(cluster, capture_path, field_names):
    """Return the values of each field, from all packets."""
    options = [f"-dtcp.port=={port},soupbintcp" for port in list_client_ports(cluster)]
    options += [f"-dudp.port=={cluster.config['multicast_port']},moldudp64",
                "--disable-protocol=ouch",  # Wireshark's dissector is for OUCH 4.
                "-otcp.reassemble_out_of_order:TRUE", "-Tfields"]
    output = run_program("tshark", "-n", "-r", capture_path, *options,
                         *(f"-e{name}" for name in field_names)).stdout
    columns = zip(*(line.split("\t") for line in output.splitlines()))
    return [[value for cell in column if cell for value in cell.split(",")] for column in columns]


@pytest.mark.skipif(os.geteuid() != 0, reason="capturing on the loopback interface needs root")
def test_tshark_decodes_every_packet_under_load(start_cluster, tmp_path):
    cluster = start_cluster()
    capture_path = tmp_path / "capture.pcapng"
    with capture_traffic(cluster, capture_path):
        report = run_bench("--config", cluster.config_path, *SHORT_LOAD)
        last_sequence = cluster.gateways[0].fetch_metric("stream_applied_sequence")
    malformed, packet_types, debug_texts, messages, sessions, sequences, *errors = decode_fields(
        cluster, capture_path,
        ["_ws.malformed", "soupbintcp.packet_type", "soupbintcp.text", "soupbintcp.message",
         "moldudp64.session", "moldudp64.msgseq", "moldudp64.msglen.invalid",
         "moldudp64.count.invalid"])
    assert malformed == [] and errors == [[], []]
    type_counts = collections.Counter(value.strip("'") for value in packet_types)
    assert set("LAUS") <= type_counts.keys() <= set("LAJUSHROZ+")
    # Each session gets a grant for each of its accounts, and requests reports of moves.
    grant_count = sum(text.startswith("grant=") for text in debug_texts)
    assert grant_count >= report["account_count"]
    assert type_counts["+"] - grant_count == debug_texts.count("report_moves") == type_counts["A"]
    assert len(messages) == type_counts["S"] + type_counts["U"]
    assert sum(message.startswith(b"A".hex()) for message in messages) >= report["accepted_count"]
    assert set(sessions) == {"KESTREL000"}
    assert set(map(int, sequences)) >= set(range(last_sequence + 1)) > {0}
