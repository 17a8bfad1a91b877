"""Tests the commands that change a cluster while it trades."""

import pytest

from support.cluster import run_kestrel
from support.hosts import Hosts, draw_loopback_network
from support.risk_desk import RiskDesk
from support.session import BALANCE, FULL_QUANTITY, open_session, send_login
from support.small_disk import SmallDisk
from support.trader import BackgroundLoad
from support.waiting import wait_until


def expect_error(cluster, subcommand, *options):
    return run_kestrel("cluster", subcommand, cluster.directory, *options,
                       expected_exit_code=1).stderr


def fetch_pids(cluster):
    return {node["pid"] for node in cluster.fetch_running_nodes()}


@pytest.mark.parametrize("fanout", ["unicast", "partitioned"])
def test_added_gateway_takes_over_an_account(init_exchange, watch_directory, transport, fanout):
    hosts = Hosts(init_exchange, watch_directory, f"stream.fanout={fanout}")
    order_id = open_session(hosts.cluster).enter_order(1000)
    with BackgroundLoad(hosts.cluster) as load:
        hosts.cluster.run_command("add-gateway", "--on", "c")
        hosts.cluster.run_command("add-gateway", "--on", hosts.get_entry("d"))
        hosts.install_host("d")
        hosts.apply_config("abcd")
        for gateway_index in (2, 3):
            session = open_session(hosts.cluster, gateway_index=gateway_index)
            assert session.restated_orders == {order_id: 1000}
        session.spend_remaining_balance(FULL_QUANTITY - 1000)
        load.wait_for_trades()


def test_drained_gateway_has_no_clients_until_the_drain_is_undone(start_exchange):
    cluster = start_exchange()
    gateway = cluster.gateways[0]
    assert gateway.send_request("POST", "/drain", token="wrong")[0] == 401
    with BackgroundLoad(cluster) as load:
        assert gateway.fetch_metric("gateway_sessions") == 1
        cluster.run_command("drain", gateway.name)
        assert send_login(cluster).receive_packet() is None
        load.wait_for_trades()
        assert gateway.fetch_metric("gateway_sessions") == 0
        cluster.run_command("drain", gateway.name, "--undo")
        open_session(cluster).enter_order(1)


@pytest.mark.parametrize("old_host_state", ["dead", "reloaded", "running the old config"])
def test_replaced_host_completes_every_quorum(init_exchange, watch_directory, old_host_state):
    hosts = Hosts(init_exchange, watch_directory, "replication.checkpoint_interval_bytes=32768",
                  "replication.segment_bytes=131072")
    # The load's clients keep their gateways' addresses, so those are on the hosts that stay.
    hosts.cluster.run_command("move", "gateway-0", "--to", "b")
    hosts.apply_config("abc")
    with BackgroundLoad(hosts.cluster) as load:
        load.wait_for_trades()
        if old_host_state == "dead":
            hosts.run_command("a", "down", "--force")
        hosts.cluster.run_command("move", "a", "--to", hosts.get_entry("d"))
        hosts.install_host("d")
        hosts.apply_config("abcd" if old_host_state == "reloaded" else "bcd")
        load.wait_for_trades()
        hosts.run_command("c", "down", "--force")
        load.wait_for_trades()


def test_host_is_replaced_when_one_directory_serves_all_hosts(start_exchange):
    network = draw_loopback_network()
    cluster = start_exchange(options=["--hosts", f"a={network}.1,b={network}.2,c={network}.3"])
    moved_count = sum(node["host"] == "c" for node in cluster.config["nodes"])
    old_pids = fetch_pids(cluster)
    with BackgroundLoad(cluster) as load:
        cluster.run_command("move", "c", "--to", f"d={network}.4")
        cluster.run_command("reload")
        cluster.start_nodes()
        assert len(fetch_pids(cluster) - old_pids) == moved_count
        cluster.run_command("down", "--force", "--host=b")
        load.wait_for_trades()


def test_node_that_returns_to_a_host_does_not_use_its_old_files(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    with BackgroundLoad(hosts.cluster) as load:
        hosts.cluster.run_command("move", "c", "--to", hosts.get_entry("d"))
        hosts.install_host("d")
        hosts.apply_config("abcd")
        load.wait_for_trades()
        hosts.cluster.run_command("move", "d", "--to", "c")
        hosts.run_command("d", "down")
        hosts.apply_config("abc")
        load.wait_for_trades()
    assert len(list(hosts.directories["c"].glob("data/sequencer-*"))) == 2


def test_second_replica_cannot_move_before_the_first_has_caught_up(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    hosts.cluster.run_command("move", "engine-0-0", "--to", hosts.get_entry("d"))
    message = expect_error(hosts.cluster, "move", "engine-0-1", "--to", hosts.get_entry("e"))
    assert "engine-0-0 (unreachable)" in message


@pytest.mark.parametrize("role", ["account-service", "admin"])
def test_last_copy_of_a_roles_data_does_not_move(init_exchange, watch_directory, role):
    hosts = Hosts(init_exchange, watch_directory)
    RiskDesk(hosts.cluster).run_command("account deposit 1 5")
    records = RiskDesk(hosts.cluster).fetch_audit_records()
    second_move = ("move", f"{role}-1", "--to", hosts.get_entry("e"))
    hosts.cluster.run_command("move", f"{role}-0", "--to", hosts.get_entry("d"))
    assert f"{role}-0 (unreachable)" in expect_error(hosts.cluster, *second_move)
    hosts.install_host("d")
    hosts.apply_config("abcd")
    hosts.cluster.run_command(*second_move)
    hosts.install_host("e")
    hosts.apply_config("abcde")
    assert RiskDesk(hosts.cluster).fetch_audit_records() == records
    assert open_session(hosts.cluster).query_balance().balance == BALANCE + 50_000


def test_added_admin_node_copies_the_audit_record(start_exchange):
    cluster = start_exchange(options=["--admins=1"])
    desk = RiskDesk(cluster)
    desk.run_command("account deposit 1 5")
    for arguments in [("add-admin", "--on=local"), ("reload",), ("up",)]:
        cluster.run_command(*arguments)
    wait_until(lambda: any('"applied"' in path.read_text()
                           for path in cluster.directory.glob("data/admin-1/*.jsonl")))
    cluster.nodes["admin-0"].kill()
    assert [record["outcome"] for record in desk.fetch_audit_records()] == ["applied"]


def test_every_node_restarts_in_turn_under_load(init_exchange, watch_directory, transport):
    hosts = Hosts(init_exchange, watch_directory)
    old_pids = fetch_pids(hosts.cluster)
    with BackgroundLoad(hosts.cluster) as load:
        for name in "abc":
            hosts.run_command(name, "restart")
            load.wait_for_trades()
    assert len(fetch_pids(hosts.cluster) - old_pids) == len(hosts.cluster.nodes)


@pytest.mark.parametrize("group", ["engine-0", "sequencer", "gateway", "account-service"])
def test_restart_refuses_a_node_whose_peer_is_down(start_exchange, group):
    cluster = start_exchange()
    cluster.nodes[f"{group}-1"].kill()
    pids = fetch_pids(cluster)
    assert f"{group}-1 (unreachable)" in expect_error(cluster, "restart", f"{group}-0",
                                                      "--timeout=0")
    assert fetch_pids(cluster) == pids


def test_down_with_a_full_disk_keeps_the_markers(init_exchange):
    cluster = init_exchange("replication.segment_bytes=131072")
    with SmallDisk(cluster, cluster.directory / "data") as disk:
        disk.start_nodes()
        with BackgroundLoad(cluster) as load:
            disk.fill_free_space()
            wait_until(lambda: "failed" in cluster.run_command("status"), "a failed replica")
            assert "the markers were kept" in expect_error(cluster, "down")
            disk.release_space()
            disk.start_nodes()
            load.wait_for_trades()


def test_last_gateway_in_service_is_not_drained(start_exchange):
    cluster = start_exchange()
    cluster.run_command("drain", "gateway-1")
    assert "gateway-1 (drained)" in expect_error(cluster, "drain", "gateway-0", "--timeout=0")
    open_session(cluster).enter_order(1)


@pytest.mark.parametrize("arguments, expected_text", [
    (["move", "a", "--to", "b"], "needs its own host"),
    (["move", "engine-9-0", "--to", "b"], '"engine-9-0" selects no node'),
    (["move", "a", "--to", "d=127.0.1.2"], "both have address"),
    (["add-gateway", "--on", "a=127.0.1.9"], "defined twice"),
    (["drain", "sequencer-0"], "not a gateway"),
    (["restart", "gateway-7"], 'no node "gateway-7"'),
])
def test_invalid_change_leaves_the_config(init_cluster, arguments, expected_text):
    cluster = init_cluster(options=["--hosts", "a=127.0.1.1,b=127.0.1.2,c=127.0.1.3"])
    config_text = cluster.config_path.read_text()
    assert expected_text in expect_error(cluster, *arguments)
    assert cluster.config_path.read_text() == config_text
