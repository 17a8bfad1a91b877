"""Tests `kestrel cluster new-generation`, by which an operator accepts data loss."""

import shutil

import pytest

from kestrel_client import RejectReason
from support.cluster import run_kestrel
from support.hosts import Hosts
from support.risk_desk import RiskDesk
from support.session import BALANCE, FULL_QUANTITY, PRICE, open_session
from support.trader import Trader, wait_for_answers
from support.waiting import wait_for_value, wait_until

GENERATION_BASE = 1 << 48
DEPOSIT = "account deposit 1 100 --request-id deposit-1"  # The amount equals PRICE.
SMALL_JOURNALS = ["replication.segment_bytes=131072", "replication.checkpoint_interval_bytes=32768"]


def lose_power(cluster):
    """Kill every node and remove the markers, once all trade journals are complete."""
    last_sequence = RiskDesk(cluster).fetch_last_sequence()
    for node in cluster.get_nodes("sequencer"):
        node.wait_for_metric("stream_last_sequence", last_sequence)
    cluster.run_command("down", "--force")


def start_new_generation(cluster, *options):
    cluster.run_command("new-generation", "--accept-data-loss", *options)
    cluster.start_nodes()


def expect_refusal(cluster, *options):
    return run_kestrel("cluster", "new-generation", cluster.directory, *options,
                       expected_exit_code=1).stderr


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_blocked_cluster_continues_with_its_balances_and_no_orders(start_exchange):
    cluster = start_exchange(*SMALL_JOURNALS)
    session = open_session(cluster)
    for generation in (1, 2):
        session.fill_sequencer_log(3000)
        session.enter_order(1000)
        session.wait_for_exposure(reserved=1000 * PRICE, filled=generation * 3000 * PRICE)
        lose_power(cluster)
        cluster.start_nodes(timeout=0)
        wait_until(lambda: "blocked" in cluster.run_command("status"), "a blocked group")
        assert "is running" in expect_refusal(cluster, "--accept-data-loss")
        cluster.run_command("down")
        directory = cluster.nodes["sequencer-0"].data_directory
        old_files = read_files(directory)
        assert "nothing was changed" in expect_refusal(cluster)

        start_new_generation(cluster)
        assert read_files(directory.with_suffix(f".generation-{generation - 1}")) == old_files
        session = open_session(cluster)
        assert session.restated_orders == {}
        response = session.query_balance()
        assert (response.reserved, response.filled) == (0, generation * 3000 * PRICE)
        assert response.epoch // GENERATION_BASE == generation
        assert response.stream_sequence // GENERATION_BASE == generation
    session.spend_remaining_balance(FULL_QUANTITY - 6000)


@pytest.mark.parametrize("lost_files", ["nothing", "log-*"])
def test_surviving_requests_keep_their_effects_and_do_not_apply_again(start_exchange, lost_files):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    transfers = [DEPOSIT, "account withdraw 1 300 --request-id withdrawal-1"]
    results = [desk.fetch_json(command) for command in transfers]
    desk.fetch_json("account kill 2")
    desk.fetch_json("instrument halt SYM001")
    desk.fetch_json("day end --day-number 1")
    lose_power(cluster)
    for path in list(cluster.directory.glob(f"data/sequencer-*/{lost_files}")):
        path.unlink()

    start_new_generation(cluster)
    for command, result in zip(transfers, results):
        assert desk.fetch_json(command) == result | {"duplicate": True}
    desk.expect_refusal("request_id_conflict", "account deposit 1 7 --request-id deposit-1")
    session = open_session(cluster, is_market_closed=True)
    assert session.query_balance().balance == BALANCE - 2 * PRICE
    session.expect_order_reject(RejectReason.MARKET_CLOSED)
    desk.start_day()
    open_session(cluster, 2).expect_order_reject(RejectReason.ACCOUNT_KILLED)
    session = open_session(cluster)
    session.expect_order_reject(RejectReason.HALTED, symbol="SYM001")
    session.spend_remaining_balance(FULL_QUANTITY - 2)


@pytest.mark.parametrize("source_indexes, is_deposit_lost", [([0], True), ([0, 1], False)])
def test_retried_deposit_applies_once_whichever_disks_survive(start_exchange, source_indexes,
                                                              is_deposit_lost):
    cluster = start_exchange()
    replicas = cluster.get_nodes("sequencer")
    replicas[0].kill()
    RiskDesk(cluster).fetch_json(DEPOSIT)
    cluster.run_command("down", "--force")
    shutil.rmtree(replicas[2].data_directory)
    assert "--source" in expect_refusal(cluster, "--accept-data-loss")

    start_new_generation(cluster, *(f"--source={replicas[index].data_directory}"
                                    for index in source_indexes))
    assert RiskDesk(cluster).apply_action(DEPOSIT)["duplicate"] != is_deposit_lost
    assert open_session(cluster).query_balance().balance == BALANCE + PRICE


def test_interrupted_installation_starts_no_node_and_can_be_repeated(start_exchange):
    cluster = start_exchange()
    RiskDesk(cluster).fetch_json(DEPOSIT)
    lose_power(cluster)
    occupied_directory = cluster.directory / "data/sequencer-1.generation-0"
    (occupied_directory / "entry").mkdir(parents=True)
    assert "repeat with --genesis" in expect_refusal(cluster, "--accept-data-loss")
    run_kestrel("cluster", "up", cluster.directory, expected_exit_code=1)
    wait_for_value(cluster.fetch_running_nodes, [])

    shutil.rmtree(occupied_directory)
    start_new_generation(cluster, "--genesis", cluster.directory / "genesis.bin.generation-1")
    assert open_session(cluster).query_balance().balance == BALANCE + PRICE


@pytest.mark.parametrize("has_staged_genesis", [False, True])
def test_files_of_an_abandoned_attempt_are_not_installed(start_exchange, tmp_path,
                                                         has_staged_genesis):
    cluster = start_exchange()
    cluster.run_command("down")
    abandoned_directory = tmp_path / "abandoned/cluster"
    shutil.copytree(cluster.directory, abandoned_directory)
    cluster.start_nodes()
    RiskDesk(cluster).fetch_json(DEPOSIT)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")

    genesis_path = abandoned_directory / "genesis.bin"
    data_directory = abandoned_directory / "data"
    if has_staged_genesis:
        (data_directory / "sequencer-2.generation-0/entry").mkdir(parents=True)
        run_kestrel("cluster", "new-generation", abandoned_directory, "--accept-data-loss",
                    "--generation=1", expected_exit_code=1)
        # The remaining steps, through the installation of the first staged directory.
        shutil.rmtree(data_directory / "sequencer-2")
        shutil.copy(f"{genesis_path}.generation-1", f"{genesis_path}.generation-1.new")
        (data_directory / "sequencer-0.generation-1.new").rename(data_directory / "sequencer-0")
        (data_directory / "sequencer-0/outdated").touch()
    (data_directory / "sequencer-1.generation-1.new").mkdir(exist_ok=True)
    (data_directory / "sequencer-1.generation-1.new/outdated").touch()

    run_kestrel("cluster", "new-generation", abandoned_directory, "--accept-data-loss", "--genesis",
                cluster.directory / "genesis.bin.generation-1")
    assert genesis_path.read_bytes() == (cluster.directory / "genesis.bin").read_bytes()
    assert not list(data_directory.glob("*/outdated"))


def test_hosts_install_one_genesis_and_a_client_continues(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    trader = Trader(hosts.cluster, 1)
    RiskDesk(hosts.cluster).fetch_json(DEPOSIT)
    for name in "abc":
        hosts.run_command(name, "down", "--force")
    sources = [f"--source={path}" for directory in hosts.directories.values()
               for path in directory.glob("data/sequencer-*")]
    hosts.run_command("a", "new-generation", "--accept-data-loss", *sources)
    options = ["--accept-data-loss", f"--genesis={hosts.directories['a']}/genesis.bin.generation-1"]
    for name in "bc":
        hosts.run_command(name, "new-generation", *options)
    result = hosts.run_command("b", "new-generation", *options, expected_exit_code=1)
    assert "is generation 1" in result.stderr

    hosts.start_nodes("abc")
    trader.move_to_gateway(1)
    order_id = trader.send_order(FULL_QUANTITY + 1)
    wait_for_answers([trader])
    assert trader.verify_account().restated_orders == {order_id: FULL_QUANTITY + 1}
