"""A backup, a move and a new generation take account of every node that has part of the data."""

import csv
import shutil
import signal

import pytest

from kestrel_client.messages import Executed
from support.cluster import kill_nodes, run_kestrel
from support.hosts import Hosts
from support.recovery import (SMALL_JOURNALS, corrupt_file, expect_failure, restore_backup,
                              start_new_generation, trade_and_wait)
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, open_session
from support.waiting import Deadline, wait_until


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


def test_backup_needs_a_match_whose_logs_are_not_on_this_host(start_exchange, tmp_path):
    cluster = start_exchange("fault_injection=true")
    execute_unsequenced_match(cluster)
    cluster.run_command("down")
    for node in cluster.get_nodes("engine-0"):
        shutil.move(node.data_directory, tmp_path / node.name)
    assert "every trade of engine-0" in expect_failure("backup", cluster.directory,
                                                       tmp_path / "backup")
    start_new_generation(cluster)
    cluster.run_command("backup", tmp_path / "backup")


def test_replaced_leader_does_not_confirm_the_delivery_of_trades(start_exchange, tmp_path):
    # The long timeout keeps the old leader from doubting its role.
    cluster = start_exchange("replication.durability=fsync", "replication.leader_timeout=600s")
    cluster.run_command("backup", tmp_path / "unused")  # Waits until the engines' queues are empty.
    old_leader = cluster.find_leader("engine-0")
    others = [node for node in cluster.get_nodes("engine-0") if node is not old_leader]
    old_leader.set_fault_rules({"sources": ["engine", "gateway", "sequencer"], "drop": 1})
    old_leader.pause()
    kill_nodes(others)
    cluster.run_command("up", *(node.name for node in others))
    execute_unsequenced_match(cluster)
    old_leader.resume()
    # Only the old leader answers now. Its queue is empty, because its log lacks the match.
    wait_until(lambda: [node for node in others if node.fetch_status()["state"] == "leader"],
               "the new leader")[0].kill()
    assert old_leader.fetch_status()["state"] == "leader"
    assert "engine-0 has 1 matches that the sequencer lacks" in expect_failure(
        "backup", cluster.directory, tmp_path / "backup")


def stop_first_engine(hosts):
    for node in hosts.cluster.config["nodes"]:
        if node["name"].startswith("engine-0"):
            hosts.run_command(node["host"], "down", node["name"])


def test_backup_on_separate_hosts_needs_each_engines_leader(init_exchange, watch_directory,
                                                            tmp_path):
    hosts = Hosts(init_exchange, watch_directory)
    execute_unsequenced_match(hosts.cluster)
    stop_first_engine(hosts)
    error = hosts.run_command("b", "backup", tmp_path / "backup", expected_exit_code=1).stderr
    assert "engine-0" in error
    hosts.cluster.set_fault_rules("sequencer")
    hosts.start_nodes("abc")
    hosts.run_command("b", "backup", tmp_path / "backup")
    trades = run_kestrel("journal", "trades", tmp_path / "backup/sequencer").stdout
    assert trades.count("match_number=1") == 2

    # The only log on this host shows no undelivered match now, but the other two could.
    stop_first_engine(hosts)
    error = hosts.run_command("b", "backup", tmp_path / "refused", expected_exit_code=1).stderr
    assert "this host has 1 of its 3 replicas" in error and "kestrel cluster up" in error


def test_backup_needs_a_match_that_one_cleanly_stopped_log_retains(start_exchange, tmp_path):
    cluster = start_exchange()
    _, lagging_node, replaced_node = cluster.get_nodes("engine-0")
    cluster.run_command("down", replaced_node.name)
    shutil.copytree(replaced_node.data_directory, tmp_path / "old-disk")
    cluster.start_nodes()
    cluster.run_command("down", lagging_node.name)
    execute_unsequenced_match(cluster)
    cluster.run_command("down")
    shutil.rmtree(replaced_node.data_directory)
    shutil.copytree(tmp_path / "old-disk", replaced_node.data_directory)
    assert "1 matches that the sequencer lacks" in expect_failure("backup", cluster.directory,
                                                                  tmp_path / "backup")


def log_uncommitted_match(cluster):
    """Return the leader of engine-0, which alone has the match, and the other two replicas."""
    buyer, seller = open_session(cluster, 1), open_session(cluster, 2)
    buyer.enter_order(1)
    seller.enter_order(1, side="S", price=PRICE + PRICE // 20)
    leader = cluster.find_leader("engine-0")
    followers = [node for node in cluster.get_nodes("engine-0") if node is not leader]
    for node in followers:
        node.set_fault_rules({"sources": [leader.name], "drop": 1})
    seller.send_order(1, side="S", client_order_id="uncommitted")
    # `journal log` prints committed entries only.
    wait_until(lambda: any(b"uncommitted" in path.read_bytes()
                           for path in leader.data_directory.glob("log-*")), "the logged sell")
    kill_nodes(cluster.get_nodes("gateway"))  # It would resend the order to a new leader.
    return leader, followers


def test_match_that_two_markers_lack_does_not_block_a_backup(start_exchange, tmp_path):
    cluster = start_exchange("replication.leader_timeout=600s")
    _, followers = log_uncommitted_match(cluster)
    kill_nodes(followers)
    assert run_kestrel("cluster", "backup", cluster.directory, tmp_path / "backup").stderr == ""


def test_match_of_a_deposed_leader_does_not_block_a_backup(start_exchange, tmp_path):
    cluster = start_exchange("replication.leader_timeout=600s")
    leader, followers = log_uncommitted_match(cluster)
    leader.kill()
    cluster.find_leader("engine-0")
    kill_nodes(followers, signal.SIGTERM)
    assert run_kestrel("cluster", "backup", cluster.directory, tmp_path / "backup").stderr == ""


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


def list_voided_executions(cluster, *sources):
    cluster.run_command("new-generation", "--accept-data-loss",
                        *(f"--source={source}" for source in sources))
    with open(cluster.directory / "voided-executions.generation-0.csv", newline="") as file:
        return list(csv.DictReader(file))


def test_voided_executions_include_those_that_only_an_older_log_has(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_JOURNALS)
    cluster.run_command("backup", tmp_path / "backup")
    trade_and_wait(cluster, 2, account_id=2)
    session = open_session(cluster, 3)

    def is_commit_logged():  # Only a later entry records the commit of the first two orders.
        session.enter_order(1, price=PRICE - PRICE // 20)
        return all(run_kestrel("journal", "log", node.data_directory, "--json")
                   .stdout.count('"enter"') > 2 for node in cluster.get_nodes("engine-0"))

    wait_until(is_commit_logged, "the logged commit")
    cluster.run_command("down")
    copies = [shutil.copytree(node.data_directory, tmp_path / node.name)
              for node in cluster.get_nodes("engine-0")]
    cluster.start_nodes()
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    match_count, deadline = 1, Deadline("trimmed logs")
    while any((cluster.nodes[copy.name].data_directory / path.name).exists()
              for copy in copies for path in copy.glob("log-*")):
        deadline.check()
        session.fill_sequencer_log(2000)
        match_count += 1000
    cluster.run_command("down")
    rows = list_voided_executions(cluster, tmp_path / "backup/sequencer", *copies)
    match_numbers = [int(row["match_number"]) for row in rows]
    assert (match_numbers[0], match_numbers[-1]) == (1, match_count)
    assert match_numbers == sorted(2 * list(set(match_numbers)))


def test_voided_executions_omit_a_deposed_leaders_uncommitted_match(start_exchange, tmp_path):
    cluster = start_exchange("replication.leader_timeout=600s")
    cluster.run_command("backup", tmp_path / "backup")
    leader, _ = log_uncommitted_match(cluster)
    leader.kill()
    cluster.find_leader("engine-0")
    cluster.run_command("down", *(name for name in cluster.nodes if name != leader.name))
    cluster.run_command("down", "--force")
    assert list_voided_executions(cluster, tmp_path / "backup/sequencer") == []


def test_move_repairs_the_audit_copy_that_stays(init_exchange, watch_directory):
    hosts = Hosts(init_exchange, watch_directory)
    for _ in range(20):
        RiskDesk(hosts.cluster).run_command("account deposit 1 5")
    path = wait_until(lambda: list(hosts.directories["b"].glob("data/admin-0/*.jsonl")))[0]
    intact_bytes = path.read_bytes()
    corrupt_file(path)
    hosts.cluster.run_command("move", "admin-1", "--to=a")
    assert path.read_bytes().startswith(intact_bytes)


def test_backup_does_not_depend_on_the_admin_token_of_the_nodes(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.rotate_admin_token("admin-0")
    cluster.run_command("backup", tmp_path / "backup")
