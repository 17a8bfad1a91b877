"""Tests addresses, credentials, datagram authentication and the refusal of incompatible nodes."""

import hashlib
import ipaddress
import re
import secrets
import shutil
import socket
import struct
import subprocess
import tomllib

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from support.cluster import Cluster, run_kestrel
from support.session import FULL_QUANTITY, open_session


def send_packet_as_gateway_1(cluster, node, cluster_key, version):
    """Send an empty packet with the trailer of src/io/README.md."""
    salt = secrets.token_bytes(8)
    source = struct.pack("<BBH", 0, 0, 1)
    address, port = cluster.gateways[1].udp_address
    key_input = salt + source + bytes(4) + struct.pack(">H4s2x", port, socket.inet_aton(address))
    key = hashlib.blake2b(key_input, key=cluster_key, digest_size=32).digest()
    signed_bytes = struct.pack("<8x4s6xH8s4x", source, version, salt)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(signed_bytes + AESGCM(key).encrypt(bytes(12), b"", signed_bytes),
                      node.udp_address)


def test_init_selects_loopback_and_generates_private_credentials(tmp_path):
    clusters = []
    for name in ["first", "second"]:
        run_kestrel("cluster", "init", tmp_path / name)
        clusters.append(Cluster(tmp_path / name))
    cluster, other_cluster = clusters
    assert [host["address"] for host in cluster.config["hosts"]] == ["127.0.0.1"]
    assert cluster.admin_token != other_cluster.admin_token
    passwords = [*cluster.passwords.values(), *other_cluster.passwords.values()]
    assert len(set(passwords)) == len(passwords)
    for name in ["secrets.toml", "genesis.bin", "credentials.csv"]:
        assert (cluster.directory / name).stat().st_mode & 0o777 == 0o600


def test_nodes_store_and_log_no_password(start_exchange):
    cluster = start_exchange()
    (cluster.directory / "credentials.csv").unlink()
    open_session(cluster).enter_order(1)
    cluster.run_command("down")
    password = cluster.passwords["U00001"].encode().upper()
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    assert [path for path in paths if password in path.read_bytes().upper()] == []


def test_nodes_bind_only_loopback_and_multicast_addresses(start_cluster):
    cluster = start_cluster()
    lines = subprocess.check_output(["ss", "--tcp", "--udp", "--all", "--numeric", "--processes"],
                                    text=True).splitlines()
    for node in cluster.nodes.values():
        owner_text = f"pid={node.read_pid()},"
        addresses = [ipaddress.ip_address(re.split("[%:]", line.split()[4])[0])
                     for line in lines if owner_text in line]
        assert addresses
        assert all(address.is_loopback or address.is_multicast for address in addresses), addresses


def test_refuses_a_datagram_with_another_key(start_exchange):
    cluster = start_exchange()
    engine = cluster.find_leader("engine-0")
    assert engine.fetch_metric("packets_unauthenticated_total") == 0
    send_packet_as_gateway_1(cluster, engine, secrets.token_bytes(32), version=1)
    engine.wait_for_metric("packets_unauthenticated_total")
    engine.wait_for_log_message("has another cluster key")
    open_session(cluster, gateway_index=1).spend_remaining_balance(FULL_QUANTITY)


def test_refusal_of_another_protocol_version_names_both(start_exchange):
    cluster = start_exchange()
    key = tomllib.loads((cluster.directory / "secrets.toml").read_text())["cluster_key"]
    engine = cluster.find_leader("engine-0")
    send_packet_as_gateway_1(cluster, engine, bytes.fromhex(key), version=999)
    message = engine.wait_for_log_message("refused gateway-1")
    assert re.search(r"its protocol version is 999, this node's is \d+", message)
    open_session(cluster, gateway_index=1).spend_remaining_balance(FULL_QUANTITY)


def test_nodes_with_different_instrument_maps_refuse_each_other(init_exchange, transport, tmp_path):
    def init_with_instrument_at(engine_index):
        path = tmp_path / "instruments.csv"
        path.write_text(f"symbol,tick_size,reference_price,engine\nSYM000,1,100,{engine_index}\n")
        return init_exchange(options=["--instruments", path])

    def read_fingerprints(node, peer_name):
        message = node.wait_for_log_message(f"refused {peer_name}")
        return re.search(r"genesis .* is (\w{8}) there and (\w{8}) here", message).groups()

    cluster = init_with_instrument_at(0)
    cluster.start_nodes()
    gateway = cluster.gateways[1]
    gateway.kill()
    shutil.copy(init_with_instrument_at(1).directory / "genesis.bin", cluster.directory)
    cluster.start_nodes(timeout=0)

    new_value, old_value = read_fingerprints(cluster.find_leader("engine-0"), gateway.name)
    assert new_value != old_value
    assert read_fingerprints(gateway, peer_name="") == (old_value, new_value)
    assert not gateway.fetch_status()["healthy"]
    open_session(cluster).spend_remaining_balance(FULL_QUANTITY)
