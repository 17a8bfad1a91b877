"""Tests a cluster in three nearby sites, each in a network namespace, while one is lost."""

import pytest

from support.cluster import Cluster, run_kestrel
from support.session import PRICE, open_session
from support.sites import SiteHosts
from support.trader import BackgroundLoad
from support.waiting import wait_until

# Hosts d, e and f share the sites of a, b and c. Hosts x and y are spares.
SITES = {"east": "ad", "west": "be", "north": "cf", "south": "xy"}
DELAY_MS = 1  # A round trip between two sites takes 4 ms.


@pytest.fixture
def hosts(create_site_network, init_exchange, watch_directory):
    return SiteHosts(create_site_network(SITES, DELAY_MS), "adbecf", init_exchange, watch_directory)


def get_host_name(hosts, node):
    return next(entry["host"] for entry in hosts.cluster.config["nodes"]
                if entry["name"] == node.name)


def list_site_nodes(hosts, site, prefix):
    return [node for node in hosts.cluster.get_nodes(prefix)
            if get_host_name(hosts, node) in SITES[site]]


def reboot_survivor(hosts, load):
    """Lose the site north, and reboot a sequencer replica's host before it has a witness."""
    load.wait_for_trades()
    hosts.cut_power("north")
    # Every group has a leader again. An earlier reboot leaves the lost leader's tail in doubt.
    load.wait_for_trades()
    replica, = list_site_nodes(hosts, "east", "sequencer")
    lost_replica, = list_site_nodes(hosts, "north", "sequencer")
    host_name = get_host_name(hosts, replica)
    hosts.run_command(host_name, "down")
    for path in hosts.directories[host_name].glob("data/*/replica.witness"):
        path.unlink()
    hosts.run_command(host_name, "up", "--timeout", 0)
    log_path = hosts.directories[host_name] / "logs" / f"{replica.name}.log"
    expected_text = f"cannot vote until replica {lost_replica.name[-1]} answers"
    wait_until(lambda: expected_text in log_path.read_text(), "the reason in the log")
    wait_until(lambda: replica.fetch_status()["state"] == "blocked", "the state blocked")


def test_trading_continues_without_each_site_and_loses_no_acked_order(hosts):
    with BackgroundLoad(hosts.cluster) as load:
        for account_id, site in enumerate(["east", "west", "north"], 1):
            load.wait_for_trades()
            hosts.cut_power(site)
            load.wait_for_trades()
            # A login needs the sequencer, each engine and an account service.
            lost_gateways = list_site_nodes(hosts, site, "gateway")
            gateway_index = int(hosts.cluster.gateways[0] in lost_gateways)
            session = open_session(hosts.cluster, account_id, gateway_index)
            session.generate_trade_reports(2)
            session.wait_for_exposure(filled=2 * PRICE)
            hosts.network.connect_site(site)
            hosts.start_nodes(SITES[site])


def test_survivors_reboot_in_turn_while_a_site_is_down(hosts):
    def has_witnesses():
        replicas = [node for site in ["east", "west"] for role in ["engine", "sequencer"]
                    for node in list_site_nodes(hosts, site, role)]
        return all(node.fetch_metric("replication_has_witness") for node in replicas)

    with BackgroundLoad(hosts.cluster) as load:
        load.wait_for_trades()
        hosts.cut_power("north")
        for site in ["east", "west"]:
            load.wait_for_trades()
            wait_until(has_witnesses, "a witness for each survivor")
            for name in SITES[site]:
                hosts.run_command(name, "down")
            for name in SITES[site]:
                hosts.run_command(name, "up", "--timeout", 0)
        load.wait_for_trades()


@pytest.mark.parametrize("is_peer_cut_off", [False, True], ids=["witness", "no_witness"])
def test_down_after_a_crash_blocks_no_group_while_a_site_is_down(hosts, is_peer_cut_off):
    replica, = list_site_nodes(hosts, "east", "sequencer")
    peer, = list_site_nodes(hosts, "west", "sequencer")
    host_name = get_host_name(hosts, replica)
    directory = hosts.directories[host_name]
    with BackgroundLoad(hosts.cluster) as load:
        load.wait_for_trades()
        hosts.cut_power("north")
        load.wait_for_trades()
        peer.set_fault_rules({"kinds": ["replication"], "drop": 1} if is_peer_cut_off
                             else {"kinds": ["replication"], "delay_ms": 10})
        Cluster(directory).nodes[replica.name].kill()
        hosts.run_command(host_name, "down")
        assert (directory / "data" / replica.name / "replica.witness").exists() != is_peer_cut_off
        peer.set_fault_rules()
        hosts.run_command(host_name, "up", "--timeout", 0)
        load.wait_for_trades()


def test_repeated_down_keeps_a_crashed_replicas_marker_while_no_peer_answers(hosts):
    replica, = list_site_nodes(hosts, "east", "sequencer")
    peer, = list_site_nodes(hosts, "west", "sequencer")
    host_name = get_host_name(hosts, replica)
    peer_process = Cluster(hosts.directories[get_host_name(hosts, peer)]).nodes[peer.name]
    with BackgroundLoad(hosts.cluster) as load:
        load.wait_for_trades()
        hosts.cut_power("north")
        load.wait_for_trades()
        Cluster(hosts.directories[host_name]).nodes[replica.name].kill()
        peer_process.pause()
        errors = [hosts.run_command(host_name, "down").stderr for _ in range(2)]
        peer_process.resume()
        hosts.run_command(host_name, "up", "--timeout", 0)
        load.wait_for_trades()
    assert all(f"kept the marker of {replica.name}" in error for error in errors)


def test_rebooted_survivor_is_blocked_until_the_site_returns(hosts):
    with BackgroundLoad(hosts.cluster) as load:
        reboot_survivor(hosts, load)
        hosts.network.connect_site("north")
        hosts.start_nodes("cfadbe")
        load.wait_for_trades()


def test_rebooted_survivor_rejoins_once_the_lost_site_is_replaced(hosts):
    with BackgroundLoad(hosts.cluster) as load:
        reboot_survivor(hosts, load)
        config = hosts.cluster.config_path.read_text().replace('"north"', '"south"')
        for lost_name, spare_name in zip(SITES["north"], SITES["south"]):
            config = config.replace(f'name = "{lost_name}"', f'name = "{spare_name}"')
            config = config.replace(f'host = "{lost_name}"', f'host = "{spare_name}"')
            config = config.replace(hosts.network.get_address(lost_name),
                                    hosts.network.get_address(spare_name))
        hosts.cluster.config_path.write_text(config)
        for name in SITES["south"]:
            hosts.install_host(name)
        hosts.apply_config("adbexy")
        load.wait_for_trades()


def test_layout_with_a_majority_in_one_site_is_refused(init_cluster, tmp_path):
    entries = "east/a=127.0.1.1,east/b=127.0.1.2,west/c=127.0.1.3"
    result = run_kestrel("cluster", "init", tmp_path / "refused", "--hosts", entries,
                         expected_exit_code=1)
    assert 'site "east" holds' in result.stderr and "a majority" in result.stderr
    assert not (tmp_path / "refused").exists()

    cluster = init_cluster(options=["--hosts", entries.replace("east/b", "north/b")])
    config = cluster.config_path.read_text()
    for entry, expected_text in [("east/d=127.0.1.4", "a majority"), ("d=127.0.1.4", "no site")]:
        result = run_kestrel("cluster", "move", cluster.directory, "c", "--to", entry,
                             expected_exit_code=1)
        assert expected_text in result.stderr
    assert cluster.config_path.read_text() == config
