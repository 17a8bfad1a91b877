"""Tests `down`, `restart`, `drain` and `move` against nodes that are not in their usual state."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess

import pytest

from support.cluster import KESTREL, STREAM_KINDS, Cluster, kill_nodes, run_kestrel
from support.hosts import Hosts, draw_loopback_network
from support.recovery import trade_and_wait
from support.risk_desk import RiskDesk
from support.session import BALANCE, PRICE, open_session
from support.waiting import TIMEOUT_SECONDS, wait_until

PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 0x4206, 0x4207, 0x40000000


def start_command(cluster, subcommand, *options):
    return subprocess.Popen([KESTREL, "cluster", subcommand, cluster.directory, *options],
                            stderr=subprocess.PIPE, text=True)


def expect_error(cluster, subcommand, *options):
    return run_kestrel("cluster", subcommand, cluster.directory, *options,
                       expected_exit_code=1).stderr


@contextlib.contextmanager
def block_event_loop(node):
    """Stop only the main thread of `node`. Yield a function that waits for the node's death."""
    pid = node.read_pid()
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0
    assert os.WIFSTOPPED(os.waitpid(pid, WAIT_ALL)[1])
    yield lambda: wait_until(lambda: os.waitpid(pid, WAIT_ALL | os.WNOHANG)[0], "the node's death")


def test_down_keeps_the_marker_of_a_replica_that_crashes_while_it_stops(start_exchange):
    cluster = start_exchange()
    order_id = open_session(cluster).enter_order(10)
    replica = cluster.find_leader("engine-0")
    with block_event_loop(replica) as wait_for_death:
        command = start_command(cluster, "down")
        replica.wait_for_log_message("stopping")
        replica.send_signal(signal.SIGKILL)
        wait_for_death()
    assert "the markers were kept" in command.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert command.returncode == 1
    cluster.start_nodes()
    assert open_session(cluster).restated_orders == {order_id: 10}


def test_down_keeps_the_markers_of_crashed_replicas_without_their_directories(start_exchange):
    cluster = start_exchange()
    order_id = open_session(cluster).enter_order(10)
    replicas = cluster.get_nodes("engine-0")
    kill_nodes(replicas)
    for replica in replicas:
        replica.data_directory.rename(cluster.directory / replica.name)
    assert "the markers were kept" in expect_error(cluster, "down")
    for replica in replicas:
        (cluster.directory / replica.name).rename(replica.data_directory)
    cluster.start_nodes()
    assert open_session(cluster).restated_orders == {order_id: 10}


@pytest.mark.parametrize("are_disks_lost", [True, False])
def test_group_that_ran_without_two_disks_recovers_after_down(start_exchange, are_disks_lost):
    cluster = start_exchange()
    *replicas, survivor = cluster.get_nodes("engine-0")
    survivor.kill()
    order_id = open_session(cluster).enter_order(10)
    kill_nodes(replicas)
    for replica in replicas:
        replica.data_directory.rename(cluster.directory / replica.name)
    cluster.start_nodes(timeout=0)
    wait_until(lambda: [node["state"] for node in cluster.fetch_running_nodes()
                        if cluster.nodes[node["name"]] in replicas] == ["blocked"] * 2, "blocking")
    assert run_kestrel("cluster", "down", cluster.directory).stderr.count("warning: kept") == 2
    if are_disks_lost:
        cluster.run_command("new-generation", "--accept-data-loss")
    else:
        for replica in replicas:
            shutil.rmtree(replica.data_directory)
            (cluster.directory / replica.name).rename(replica.data_directory)
    cluster.start_nodes()
    assert open_session(cluster).restated_orders == ({} if are_disks_lost else {order_id: 10})
    cluster.run_command("down")
    assert not [path for path in cluster.list_shared_memory_files() if path.suffix == ".marker"]


def test_reload_fails_while_a_moved_service_runs(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    hosts.run_command("a", "down", "gateway-0")
    config_path = hosts.directories["a"] / "cluster.toml"
    with subprocess.Popen([KESTREL, "gateway", "--config", config_path, "--node=gateway-0"],
                          stdout=subprocess.DEVNULL) as service:
        try:
            wait_until(lambda: service.pid in [
                node["pid"] for node in hosts.cluster.fetch_running_nodes()], "the gateway")
            hosts.cluster.run_command("move", "gateway-0", "--to", "c")
            shutil.copy(hosts.cluster.config_path, config_path)
            error = hosts.run_command("a", "reload", expected_exit_code=1).stderr
            assert f"gateway-0 has moved to host c, but still runs here (pid {service.pid}" in error
        finally:
            service.kill()
    hosts.apply_config("abc")


def test_down_stops_the_nodes_that_moved_away(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    old_config = hosts.cluster.config_path.read_text()
    hosts.cluster.run_command("move", "c", "--to", hosts.get_entry("d"))
    (hosts.directories["c"] / "cluster.toml").write_text(hosts.cluster.config_path.read_text())
    try:
        hosts.run_command("c", "down")
    finally:
        for directory in (hosts.cluster.directory, hosts.directories["c"]):
            (directory / "cluster.toml").write_text(old_config)
    assert {node["host"] for node in hosts.cluster.fetch_running_nodes()} == {"a", "b"}


def test_restart_replaces_a_hung_gateway(start_exchange):
    cluster = start_exchange()
    gateway = cluster.gateways[0]
    with block_event_loop(gateway) as wait_for_death:
        wait_until(lambda: gateway.fetch_status()["state"] == "hung", "the state hung")
        command = start_command(cluster, "restart", gateway.name)
        wait_for_death()
    assert command.communicate(timeout=TIMEOUT_SECONDS)[1] == ""
    open_session(cluster).enter_order(1)


@pytest.mark.parametrize("arguments, is_peer_down", [
    (["restart", "gateway-1"], True), (["restart"], False), (["down"], False)])
def test_hung_gateway_blocks_no_command(start_exchange, arguments, is_peer_down):
    cluster = start_exchange()
    peer, gateway = cluster.gateways
    if is_peer_down:
        peer.kill()
    with block_event_loop(gateway) as wait_for_death:
        wait_until(lambda: gateway.fetch_status()["state"] == "hung", "the state hung")
        command = start_command(cluster, *arguments)
        wait_for_death()
    assert command.communicate(timeout=3 * TIMEOUT_SECONDS)[1] == ""
    if arguments == ["down"]:
        assert cluster.fetch_running_nodes() == []
    else:
        open_session(cluster, gateway_index=1).enter_order(1)


def test_restart_replaces_a_group_of_paused_and_crashed_replicas(start_exchange):
    cluster = start_exchange()
    order_id = open_session(cluster).enter_order(10)
    replicas = cluster.get_nodes("engine-0")
    replicas[0].pause()
    kill_nodes(replicas[1:])
    cluster.run_command("restart", *(replica.name for replica in replicas),
                        "--timeout", TIMEOUT_SECONDS)
    assert open_session(cluster).restated_orders == {order_id: 10}


def test_only_gateway_restarts_but_is_not_drained(start_exchange):
    cluster = start_exchange(options=["--gateways=1"])
    session = open_session(cluster)
    assert "it has no peer" in expect_error(cluster, "drain", "gateway-0")
    session.enter_order(1)
    cluster.run_command("restart", "gateway-0")
    open_session(cluster).enter_order(1)


def test_concurrent_drains_leave_a_gateway_in_service(start_exchange):
    cluster = start_exchange()
    for _ in range(10):
        commands = [start_command(cluster, "drain", gateway.name, "--timeout=1")
                    for gateway in cluster.gateways]
        for command in commands:
            command.communicate(timeout=TIMEOUT_SECONDS)
        assert 1 in [command.returncode for command in commands]
        for gateway in cluster.gateways:
            cluster.run_command("drain", gateway.name, "--undo")


def test_gateway_with_a_stream_gap_is_drained(start_exchange):
    cluster = start_exchange("gateway.gap_timeout=100ms")
    gateway = cluster.gateways[0]
    open_session(cluster)
    gateway.set_fault_rules({"kinds": STREAM_KINDS, "drop": 1})
    wait_until(lambda: not gateway.fetch_status()["healthy"], "a gap")
    cluster.run_command("drain", gateway.name, "--timeout", TIMEOUT_SECONDS)
    assert gateway.fetch_metric("gateway_sessions") == 0


def test_config_edit_keeps_relative_and_absolute_paths(init_cluster):
    cluster = init_cluster()
    paths = {"sequencer-0": "../disk/sequencer-0", "sequencer-1": f"{cluster.directory}/disk"}
    text = cluster.config_path.read_text()
    for name, path in paths.items():
        text = text.replace(f'"data/{name}"', f'"{path}"')
    cluster.config_path.write_text(text)
    cluster.run_command("add-gateway", "--on=local")
    assert paths.items() <= {node["name"]: node["data_directory"]
                             for node in Cluster(cluster.directory).config["nodes"]}.items()


def test_move_waits_for_the_end_of_an_election(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    cluster = hosts.cluster
    cluster.set_fault_rules("engine-0", {"sources": ["engine"], "drop": 1})
    wait_until(lambda: not cluster.nodes["engine-0-1"].fetch_status()["healthy"], "an election")
    command = start_command(cluster, "move", "engine-0-0", "--to", hosts.get_entry("d"))
    with pytest.raises(subprocess.TimeoutExpired):
        command.wait(1)
    cluster.set_fault_rules("engine-0")
    assert command.communicate(timeout=TIMEOUT_SECONDS)[1] == ""


def test_move_that_is_undone_before_it_is_applied_keeps_the_data(start_exchange):
    network = draw_loopback_network()
    cluster = start_exchange(options=["--hosts", f"a={network}.1,b={network}.2,c={network}.3"])
    desk = RiskDesk(cluster)
    desk.run_command("account deposit 1 100")
    cluster.run_command("move", "a", "--to", f"d={network}.4")
    cluster.run_command("move", "d", "--to", "a")
    assert "an earlier move is not applied" in expect_error(cluster, "move", "b", "--to", "d")
    for host_name in "bc":
        cluster.run_command("reload")
        cluster.start_nodes()
        cluster.run_command("move", host_name, "--to", "d")
        cluster.run_command("move", "d", "--to", host_name)
    cluster.run_command("reload")
    cluster.start_nodes()
    cluster.run_command("down")
    cluster.start_nodes()
    assert open_session(cluster).query_balance().balance == BALANCE + PRICE
    assert [record["outcome"] for record in desk.fetch_audit_records()] == ["applied"]


@pytest.mark.parametrize("starts_generation", [False, True])
def test_stopped_cluster_replaces_a_lost_host(init_exchange, watch_directory, starts_generation):
    hosts = Hosts(init_exchange, watch_directory)
    trade_and_wait(hosts.cluster, 2)
    RiskDesk(hosts.cluster).run_command("account deposit 1 100 --request-id deposit-1")
    trades = RiskDesk(hosts.cluster).export_trades()
    hosts.run_command("c", "down", "--force")
    for name in "ab":
        hosts.run_command(name, "down")
    if starts_generation:
        sources = [f"--source={path}" for name in "ab"
                   for path in hosts.directories[name].glob("data/sequencer-*")]
        hosts.run_command("a", "new-generation", "--accept-data-loss", *sources)
        genesis_path = shutil.copy(hosts.directories["a"] / "genesis.bin", hosts.cluster.directory)
        hosts.run_command("b", "new-generation", "--accept-data-loss", "--genesis", genesis_path)
    for name in "ab":
        hosts.run_command(name, "up", "--timeout=0")
    node_count = sum(node["host"] != "c" for node in hosts.cluster.config["nodes"])
    wait_until(lambda: len(hosts.cluster.fetch_running_nodes()) == node_count, "each node's status")
    assert "change that host's address" in expect_error(hosts.cluster, "move", "c", "--timeout=1",
                                                        "--to", hosts.get_entry("d"))

    for name in "ab":
        hosts.run_command(name, "down")
    old_address, new_address = (f'"{hosts.get_entry(name)[2:]}"' for name in "cd")
    config_path = hosts.cluster.config_path
    config_path.write_text(config_path.read_text().replace(old_address, new_address))
    assert new_address in config_path.read_text()
    for name in "ab":
        shutil.copy(config_path, hosts.directories[name])
    shutil.rmtree(hosts.directories["c"])
    hosts.install_host("c")
    hosts.start_nodes("abc")
    cluster = Cluster(hosts.cluster.directory)
    assert RiskDesk(cluster).export_trades() == trades
    assert RiskDesk(cluster).fetch_audit_records("--request-id=deposit-1")
    session = open_session(cluster)
    assert session.query_balance().balance == BALANCE + PRICE
    session.enter_order(1)


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_restart_applies_a_new_admin_token(start_exchange, gateway_count):
    cluster = start_exchange(options=["--gateways", gateway_count])
    order_id = open_session(cluster).enter_order(10)
    secrets_path = cluster.directory / "secrets.toml"
    old_token, cluster.admin_token = cluster.admin_token, cluster.admin_token[::-1]
    secrets_path.write_text(secrets_path.read_text().replace(old_token, cluster.admin_token))
    for node in cluster.get_nodes("admin"):
        cluster.run_command("restart", node.name)
    RiskDesk(cluster).run_command("account kill 2")

    cluster.run_command("restart")
    for node in cluster.nodes.values():
        assert node.send_request("GET", "/stalls", token=old_token)[0] in (401, 429)
        assert node.send_request("GET", "/stalls")[0] == 200
    assert open_session(cluster).restated_orders == {order_id: 10}
