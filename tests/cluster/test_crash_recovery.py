"""Tests that acked orders survive crashes, restarts and disk faults, and that no trade doubles."""

import shutil

import pytest

from support.cluster import kill_nodes
from support.session import FULL_QUANTITY, PRICE, SYMBOLS, open_session
from support.small_disk import SmallDisk
from support.trader import BackgroundLoad
from support.waiting import wait_until

SMALL_JOURNALS = ["replication.segment_bytes=131072", "replication.checkpoint_interval_bytes=32768",
                  "stream.ledger_checkpoint_event_count=200"]


@pytest.mark.parametrize("group", ["engine-0", "sequencer"])
def test_leader_is_killed_under_load_and_loses_its_files(start_exchange, transport, group):
    cluster = start_exchange(*SMALL_JOURNALS)
    with BackgroundLoad(cluster) as load:
        # The second quorum includes the replica that the first round rebuilt.
        for _ in range(2):
            load.wait_for_trades()
            leader = cluster.find_leader(group)
            leader.kill()
            shutil.rmtree(leader.data_directory)
            load.wait_for_trades()
            cluster.start_nodes()


@pytest.mark.parametrize("group", ["engine-0", "sequencer"])
def test_crashed_leader_is_replaced_without_the_leader_timeout(start_exchange, transport, group):
    cluster = start_exchange("replication.leader_timeout=600s")
    session = open_session(cluster)
    cluster.find_leader(group).kill()
    session.generate_trade_reports(2)
    session.wait_for_exposure(filled=2 * PRICE)
    cluster.find_leader(group)


@pytest.mark.parametrize("durability", ["replicated", "fsync"])
def test_every_process_is_killed_at_once_and_restarted(start_exchange, transport, durability):
    cluster = start_exchange(*SMALL_JOURNALS, f"replication.durability={durability}")
    with BackgroundLoad(cluster) as load:
        for _ in range(2):
            load.wait_for_trades()
            kill_nodes(cluster.nodes.values())
            cluster.start_nodes()
        load.wait_for_trades()


def test_clean_restart_under_load_keeps_orders_balances_and_epochs(start_exchange, transport):
    cluster = start_exchange()
    session = open_session(cluster)
    session.generate_trade_reports(10)
    order_ids = [session.enter_order(1000, symbol=symbol) for symbol in SYMBOLS]
    old_epoch = session.query_balance().epoch
    with BackgroundLoad(cluster) as load:
        load.wait_for_trades()
        cluster.run_command("down")
        cluster.start_nodes()
        load.wait_for_trades()

    session = open_session(cluster)
    assert session.restated_orders == dict.fromkeys(order_ids, 1000)
    response = session.query_balance()
    assert (response.filled, response.epoch) == (10 * PRICE, old_epoch + 1)
    session.spend_remaining_balance(FULL_QUANTITY - 2010)


def list_checkpoints(node):
    return sorted(node.data_directory.glob("*.checkpoint"))


def test_every_nodes_newest_checkpoint_is_corrupt(start_exchange, transport):
    cluster = start_exchange(*SMALL_JOURNALS, balance=10**15)
    replicas = cluster.get_nodes("engine") + cluster.get_nodes("sequencer")
    stateful_nodes = replicas + cluster.get_nodes("account-service")
    session = open_session(cluster)

    def trade_until_journals_are_trimmed():
        for symbol in SYMBOLS:
            session.fill_sequencer_log(200, symbol)
        return all(node.fetch_metric("replication_checkpoints_total") >= 8 for node in replicas)

    with BackgroundLoad(cluster) as load:
        wait_until(trade_until_journals_are_trimmed)
        kill_nodes(cluster.nodes.values())
        for node in stateful_nodes:
            path = list_checkpoints(node)[-1]
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        cluster.start_nodes()
        load.wait_for_trades()
    for node in stateful_nodes:
        node.wait_for_log_message(".checkpoint")


@pytest.mark.parametrize("full_directory", ["data/engine-0-0", "data/sequencer-0", "data"])
def test_full_disk_loses_no_acked_order(init_exchange, transport, full_directory):
    cluster = init_exchange(*SMALL_JOURNALS)
    directory = cluster.directory / full_directory
    nodes = [node for node in cluster.nodes.values()
             if node.data_directory.is_relative_to(directory) and node not in cluster.gateways]
    with SmallDisk(cluster, directory) as disk:
        disk.start_nodes()
        with BackgroundLoad(cluster) as load:
            load.wait_for_trades()

            def has_failed_node():
                disk.fill_free_space()  # Nodes free space when they remove old files.
                return any(node.fetch_status()["state"] == "failed" for node in nodes)

            wait_until(has_failed_node)
            if len(nodes) == 1:
                nodes[0].wait_for_log_message("No space left on device")
                load.wait_for_trades()
            disk.release_space()
            kill_nodes(nodes)
            disk.start_nodes()
            load.wait_for_trades()
