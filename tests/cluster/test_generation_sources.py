"""Tests what `kestrel cluster new-generation` takes from incomplete, damaged or foreign sources."""

import concurrent.futures
import contextlib
import json
import shutil
import signal
import subprocess

import pytest

from kestrel_client import ouch
from support.cluster import KESTREL, kill_nodes, run_kestrel
from support.recovery import (SMALL_JOURNALS, corrupt_file, expect_failure, parse_sequence,
                              start_new_generation, trade_and_wait)
from support.risk_desk import RiskDesk
from support.session import BALANCE, LARGE_ACCOUNT_IDS, PRICE, open_session
from support.small_disk import SmallDisk
from support.waiting import wait_until


def stop_and_remove(cluster, *patterns):
    """Remove files of every sequencer replica. Without its tail, a journal ends with a block."""
    last_sequence = RiskDesk(cluster).fetch_last_sequence()
    for node in cluster.get_nodes("sequencer"):
        node.wait_for_metric("stream_last_sequence", last_sequence)
    cluster.run_command("down")
    for pattern in patterns:
        for path in list(cluster.directory.glob(f"data/sequencer-?/{pattern}")):
            path.unlink()


def write_accounts(path, count):
    path.write_text("account_id,balance\n" + "".join(f"{5000 + row},5\n" for row in range(count)))
    return path


def test_match_that_the_journal_has_in_part_is_void(start_exchange):
    cluster = start_exchange()
    trade_and_wait(cluster, 300)  # After one grant, so sequence 256 is a maker's report.
    stop_and_remove(cluster, "log-*", "trades*.tail")
    assert "match numbers 128 to 150 are void" in start_new_generation(cluster)
    assert len(RiskDesk(cluster).export_trades()) == 254
    assert open_session(cluster).query_balance().filled == 254 * PRICE


def cross_orders_until_disconnect(buyer, seller):
    """Make 4,000 matches of one share in each batch, without a pause between batches."""
    def encode_batch(session, side):  # Encoding each order would leave the exchange mostly idle.
        packet = ouch.encode_packet(session.make_order(1, side))
        prefix, suffix = packet[:4], packet[8:]  # Around the order id.
        order_ids = range(session.next_order_id, session.next_order_id + 4000)
        session.next_order_id = order_ids.stop
        return b"".join(prefix + order_id.to_bytes(4, "big") + suffix for order_id in order_ids)

    def send_batches():
        with contextlib.suppress(OSError):
            while True:
                for session, side in [(buyer, "B"), (seller, "S")]:
                    session.socket.sendall(encode_batch(session, side))

    def discard_reports(session):
        with contextlib.suppress(OSError):
            while session.socket.recv(1 << 20):
                pass

    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        results = executor.map(discard_reports, [buyer, seller])
        send_batches()
        list(results)


def test_power_loss_under_load_splits_no_match(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    account_ids = LARGE_ACCOUNT_IDS[:2]

    def fetch_filled(account_id):
        return desk.fetch_json("account show", account_id)["filled"]

    for _ in range(40):  # The kill races the journal's writes, so most rounds end between matches.
        desk.run_command("account deposit 3 1")  # A block then ends with a maker's report.
        sessions = [open_session(cluster, account_id) for account_id in account_ids]
        target_sequence = desk.fetch_last_sequence() + 20_000
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            load = executor.submit(cross_orders_until_disconnect, *sessions)
            try:
                wait_until(lambda: desk.fetch_last_sequence() >= target_sequence, "the load")
            finally:
                cluster.run_command("down", "--force")
            load.result()
        start_new_generation(cluster)
        assert fetch_filled(account_ids[0]) == fetch_filled(account_ids[1])
        for path in list(cluster.directory.glob("data/*.generation-*")):
            shutil.rmtree(path)


@pytest.mark.parametrize("lost_files, is_kept", [(["log-*"], True),
                                                 (["log-*", "trades*.tail"], False)])
def test_import_survives_whole_or_not_at_all(start_exchange, tmp_path, lost_files, is_kept):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    account_count = desk.fetch_json("account list")["account_count"]
    command = f"account import {write_accounts(tmp_path / 'new.csv', 700)} --request-id import-1"
    desk.run_command(command)
    stop_and_remove(cluster, *lost_files)
    start_new_generation(cluster)
    assert desk.fetch_json("account list")["account_count"] == account_count + 700 * is_kept
    if not is_kept:
        desk.run_command(command)


def test_day_start_that_the_journal_has_in_part_resets_no_account(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    trade_and_wait(cluster, 2, account_id=2)
    trade_and_wait(cluster, 248)
    desk.run_command("account deposit 3 1")
    desk.run_command("day end --day-number 1")
    assert desk.start_day()["sequence"] == 258  # The resets are 256 and 257.
    stop_and_remove(cluster, "log-*", "trades*.tail")
    assert parse_sequence(start_new_generation(cluster)) == 255
    assert open_session(cluster, is_market_closed=True).query_balance().filled == 248 * PRICE


def test_actions_that_only_the_journal_has_do_not_apply_again(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    actions = ["account kill 1", "account reinstate 1", "account restrict 2 SYM000",
               "account unrestrict 2 SYM000", "account cancel-orders 2", "account create 5000",
               "day end --day-number 1", "day start --day-number 2", "instrument halt SYM000"]
    commands = [f"{action} --request-id id-{index}" for index, action in enumerate(actions)]
    commands.append(f"login reset-password U00003 --request-id {'1f' * 16}")
    results = [desk.fetch_json(command) for command in commands]
    results[-1]["password"] = None  # A repeat in a later generation returns no secret.
    for command in ["instrument resume SYM000", "account kill 1"]:
        desk.run_command(command)
    stop_and_remove(cluster, "log-*")
    start_new_generation(cluster)
    for command, result in zip(commands, results):
        assert desk.fetch_json(command) == result | {"duplicate": True}
    assert desk.fetch_json("account show 1")["killed"]
    open_session(cluster, 2).enter_order(1)


def test_action_whose_request_id_is_unknown_is_reported(start_exchange):
    cluster = start_exchange()
    RiskDesk(cluster).run_command("account kill 1")
    stop_and_remove(cluster, "log-*")
    for node in cluster.get_nodes("admin"):
        shutil.rmtree(node.data_directory)
    assert "action at sequence 1 survives" in expect_failure("new-generation", cluster.directory)


def test_lone_leaders_uncommitted_entries_do_not_survive(start_exchange, tmp_path):
    cluster = start_exchange("replication.leader_timeout=60s")
    desk = RiskDesk(cluster)
    sequence = desk.fetch_json("account deposit 1 100")["sequence"]
    leader = cluster.find_leader("sequencer")
    leader.wait_for_metric("stream_last_sequence", sequence)

    def measure_log():
        summary = run_kestrel("journal", "summary", leader.data_directory, "--json").stdout
        return json.loads(summary)["journals"][0]["size_bytes"]

    issue_time = desk.fetch_json("action time")["issue_time"]
    for node in set(cluster.get_nodes("sequencer")) - {leader}:
        node.set_fault_rules({"sources": [leader.name], "drop": 1})
    old_size = measure_log()
    command = desk.start_command("account import", write_accounts(tmp_path / "new.csv", 100),
                                 "--issue-time", issue_time)
    wait_until(lambda: measure_log() >= old_size + 100 * 96, "the import in the leader's log")
    command.kill()
    command.communicate()
    cluster.run_command("down", "--force")
    output = start_new_generation(cluster, "--source", leader.data_directory)
    assert parse_sequence(output) == sequence


def test_crashed_replicas_markers_are_not_ignored(start_exchange):
    cluster = start_exchange()
    kill_nodes(cluster.nodes.values())
    assert "has crashed" in expect_failure("new-generation", cluster.directory,
                                           "--accept-data-loss")
    cluster.run_command("down")
    start_new_generation(cluster)


def test_paused_node_of_a_service_manager_is_not_taken_for_stopped(start_exchange):
    cluster = start_exchange()
    cluster.run_command("down")
    node = cluster.nodes["account-service-0"]
    with subprocess.Popen([KESTREL, "account-service", "--config", cluster.config_path,
                           "--node", node.name], stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(cluster.fetch_running_nodes, "the node's start")
            process.send_signal(signal.SIGSTOP)
            error = expect_failure("new-generation", cluster.directory, "--accept-data-loss")
        finally:
            process.kill()
    assert node.name in error


def test_source_of_another_cluster_is_refused(start_exchange):
    cluster, other = start_exchange(), start_exchange()
    for each_cluster in (cluster, other):
        each_cluster.run_command("down")
    assert "another cluster" in expect_failure("new-generation", cluster.directory, "--source",
                                               other.nodes["sequencer-0"].data_directory,
                                               "--accept-data-loss")


@pytest.mark.parametrize("is_restored", [False, True])
def test_genesis_of_another_cluster_is_refused(start_exchange, tmp_path, is_restored):
    cluster, other = start_exchange(), start_exchange()
    for each_cluster in (cluster, other):
        each_cluster.run_command("down")
    host_directory = shutil.copytree(cluster.directory, tmp_path / "second-host/cluster")
    other.run_command("new-generation", "--accept-data-loss")
    if is_restored:
        cluster.run_command("backup", tmp_path / "backup")
        shutil.rmtree(cluster.directory)
        cluster.run_command("restore", tmp_path / "backup")
    else:
        cluster.run_command("new-generation", "--accept-data-loss")

    command = ["new-generation", host_directory, "--accept-data-loss", "--genesis"]
    old_paths = set(host_directory.rglob("*"))
    assert "another cluster" in expect_failure(*command, other.directory / "genesis.bin")
    assert set(host_directory.rglob("*")) == old_paths
    run_kestrel("cluster", *command, cluster.directory / "genesis.bin")


def test_source_of_a_node_that_the_config_lacks_is_refused(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.run_command("down")
    for name in ["engine-7-0", "admin-7"]:
        (tmp_path / name).mkdir()
        assert f"has no node {name}" in expect_failure(
            "new-generation", cluster.directory, "--accept-data-loss", "--source", tmp_path / name)


def test_corrupt_blocks_come_from_other_sources_or_are_reported(start_exchange):
    cluster = start_exchange(*SMALL_JOURNALS)
    trade_and_wait(cluster, 9000)
    trades = RiskDesk(cluster).export_trades()
    stop_and_remove(cluster)
    directories = [node.data_directory for node in cluster.get_nodes("sequencer")]
    for index, directory in enumerate(directories):
        path = min(directory.glob("trades.*.segment"))
        corrupt_file(path, 200 + index * path.stat().st_size // 4)
    start_new_generation(cluster)
    for directory in directories:
        run_kestrel("journal", "summary", directory, "--verify")
    assert RiskDesk(cluster).export_trades() == trades

    stop_and_remove(cluster)
    corrupt_file(min(directories[0].glob("trades.*.segment")))
    result = run_kestrel("cluster", "new-generation", cluster.directory, "--source", directories[0],
                         expected_exit_code=1)
    assert "No source has the events 1 to 256" in result.stdout


def test_linked_data_directories_stay_on_their_disks(init_exchange, tmp_path):
    cluster = init_exchange()
    (cluster.directory / "data").mkdir()
    replicas = cluster.get_nodes("sequencer") + cluster.get_nodes("engine")
    for node in replicas:
        (tmp_path / node.name).mkdir()
        node.data_directory.symlink_to(tmp_path / node.name)
    cluster.start_nodes()
    trade_and_wait(cluster, 2)
    for _ in range(2):
        cluster.run_command("down")
        start_new_generation(cluster)
    for node in replicas:
        assert node.data_directory.is_symlink()
        for name in [".", "generation-0", "generation-1"]:
            assert (tmp_path / node.name / name / "replica.state").exists()
    assert len(RiskDesk(cluster).export_trades()) == 2


def test_data_directory_that_is_a_mount_point_starts_a_new_generation(init_exchange):
    cluster = init_exchange()
    with SmallDisk(cluster, cluster.nodes["sequencer-0"].data_directory) as disk:
        disk.start_nodes()
        RiskDesk(cluster).run_command("account deposit 1 100")
        disk.run_command("down")
        disk.run_command("new-generation", "--accept-data-loss")
        disk.start_nodes()
        assert open_session(cluster).query_balance().balance == BALANCE + PRICE


def test_repetition_of_an_installed_generation_names_the_next_step(start_exchange):
    cluster = start_exchange()
    trade_and_wait(cluster, 2)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    for options in [[], ["--genesis", cluster.directory / "genesis.bin.generation-1"]]:
        error = expect_failure("new-generation", cluster.directory, "--accept-data-loss", *options)
        assert "already installed" in error and "cluster up" in error
    cluster.start_nodes()
    assert len(RiskDesk(cluster).export_trades()) == 2
