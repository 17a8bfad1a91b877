"""A backup, a move and a new generation take account of every node that has part of the data."""

import shutil

import pytest

from kestrel_client.messages import Executed
from support.cluster import kill_nodes, run_kestrel
from support.hosts import Hosts
from support.recovery import corrupt_file, expect_failure, restore_backup, trade_and_wait
from support.risk_desk import RiskDesk
from support.session import open_session
from support.waiting import wait_until


def execute_unsequenced_match(cluster):
    buyer, seller = open_session(cluster, 1), open_session(cluster, 2)
    buyer.enter_order(1)
    seller.query_balance()
    cluster.set_fault_rules("sequencer", {"sources": ["engine"], "drop": 1})
    seller.send_order(1, side="S")
    buyer.expect_report(Executed)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_backup_needs_the_trades_that_only_an_engine_has(start_exchange, tmp_path, is_stopped):
    cluster = start_exchange("fault_injection=true")
    execute_unsequenced_match(cluster)
    if is_stopped:
        cluster.run_command("down")
    error = expect_failure("backup", cluster.directory, tmp_path / "backup")
    assert ("1 matches that the sequencer lacks" if is_stopped else "has not delivered") in error

    cluster.run_command("down")
    cluster.start_nodes()
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    assert len(RiskDesk(cluster).export_trades()) == 2


def test_backup_needs_a_match_that_crashed_replicas_have_committed(start_exchange, tmp_path):
    cluster = start_exchange("fault_injection=true", "replication.durability=fsync")
    execute_unsequenced_match(cluster)
    kill_nodes(cluster.get_nodes("engine-0"))
    assert "1 matches that the sequencer lacks" in expect_failure("backup", cluster.directory,
                                                                  tmp_path / "backup")


def test_backup_needs_a_match_in_two_logs_that_are_not_intact(start_exchange, tmp_path):
    cluster = start_exchange("fault_injection=true")
    execute_unsequenced_match(cluster)
    for node in cluster.get_nodes("engine-0"):  # In `replicated` mode, the files lag the commit.
        wait_until(lambda: run_kestrel("journal", "log", node.data_directory,
                                       "--json").stdout.count('"enter"') == 2, "both orders")
    kill_nodes(cluster.get_nodes("engine-0"))
    assert "1 matches that the sequencer lacks" in expect_failure("backup", cluster.directory,
                                                                  tmp_path / "backup")


def test_backup_needs_a_committed_match_that_one_log_retains(start_exchange, tmp_path):
    cluster = start_exchange("fault_injection=true", "replication.durability=fsync")
    cluster.run_command("down")
    replicas = cluster.get_nodes("engine-0")
    for node in replicas:
        shutil.copytree(node.data_directory, tmp_path / node.name)
    cluster.start_nodes()
    leader = cluster.find_leader("engine-0")
    lagging_node, damaged_node = (node for node in replicas if node is not leader)
    kill_nodes([lagging_node])
    execute_unsequenced_match(cluster)
    kill_nodes([leader, damaged_node])
    # Like a log that ends at a corrupt block, the old copy appears intact and lacks the match.
    shutil.rmtree(damaged_node.data_directory)
    shutil.copytree(tmp_path / damaged_node.name, damaged_node.data_directory)
    assert "1 matches that the sequencer lacks" in expect_failure("backup", cluster.directory,
                                                                  tmp_path / "backup")


@pytest.mark.xfail(reason="commands-7: an engine without a leader or a log here is only a warning",
                   strict=True)
def test_backup_needs_a_match_whose_logs_are_not_on_this_host(start_exchange, tmp_path):
    cluster = start_exchange("fault_injection=true")
    execute_unsequenced_match(cluster)
    cluster.run_command("down")
    for node in cluster.get_nodes("engine-0"):
        shutil.move(node.data_directory, tmp_path / node.name)
    expect_failure("backup", cluster.directory, tmp_path / "backup")


@pytest.mark.xfail(reason="reruns-1: a backup takes each logged match as committed", strict=True)
def test_match_in_one_engine_log_does_not_block_a_backup(start_exchange, tmp_path):
    cluster = start_exchange("fault_injection=true")
    cluster.run_command("down")
    replicas = cluster.get_nodes("engine-0")
    for node in replicas:
        shutil.copytree(node.data_directory, tmp_path / node.name)
    cluster.start_nodes()
    execute_unsequenced_match(cluster)
    leader = cluster.find_leader("engine-0")
    followers = [node for node in replicas if node is not leader]
    cluster.run_command("down")
    for node in followers:
        shutil.rmtree(node.data_directory)

    # These are the logs of followers that stopped before the match.
    for node in followers:
        shutil.copytree(tmp_path / node.name, node.data_directory)
    result = run_kestrel("cluster", "backup", cluster.directory, tmp_path / "three-logs")
    assert "may lack" not in result.stdout + result.stderr


def test_backup_does_not_take_an_empty_directory_for_the_audit_record(start_exchange, tmp_path):
    cluster = start_exchange()
    RiskDesk(cluster).run_command("account deposit 1 5")
    kill_nodes(cluster.get_nodes("admin"))
    for node in cluster.get_nodes("admin"):
        shutil.rmtree(node.data_directory)
        node.data_directory.mkdir()
    assert "cannot read the admin node" in expect_failure("backup", cluster.directory,
                                                          tmp_path / "backup")


def test_restore_leaves_generations_for_later_ones(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.run_command("down")
    cluster.run_command("backup", tmp_path / "backup")
    assert "the limit is 200" in expect_failure("restore", tmp_path / "copy", tmp_path / "backup",
                                                "--generation=255")
    restore_backup(cluster, tmp_path / "backup", "--generation=200")
    cluster.run_command("backup", tmp_path / "later")
    restore_backup(cluster, tmp_path / "later", "--generation=202")


def test_voided_executions_include_those_before_the_newest_checkpoint(start_exchange, tmp_path):
    cluster = start_exchange("replication.checkpoint_interval_bytes=32768")
    cluster.run_command("backup", tmp_path / "backup")
    trade_and_wait(cluster, 2, account_id=2)
    cluster.run_command("backup", tmp_path / "unused")  # Waits until the engine discards the trade.
    trade_and_wait(cluster, 6000)
    cluster.run_command("down")
    assert list(cluster.directory.glob("data/engine-*/*.checkpoint"))
    cluster.run_command("new-generation", "--accept-data-loss",
                        "--source", tmp_path / "backup/sequencer")
    text = (cluster.directory / "voided-executions.generation-0.csv").read_text()
    assert len(text.splitlines()) == 1 + 2 + 6000


def test_move_repairs_the_audit_copy_that_stays(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    for _ in range(20):
        RiskDesk(hosts.cluster).run_command("account deposit 1 5")
    path = wait_until(lambda: list(hosts.directories["b"].glob("data/admin-0/*.jsonl")))[0]
    intact_bytes = path.read_bytes()
    corrupt_file(path)
    hosts.cluster.run_command("move", "admin-1", "--to=a")
    assert path.read_bytes().startswith(intact_bytes)
