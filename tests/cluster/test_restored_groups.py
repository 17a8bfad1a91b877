"""Tests that a group whose three replicas are restored from an older copy stops and says why."""

import shutil

import pytest

from support.session import open_session
from support.waiting import wait_until


@pytest.mark.parametrize("group, witness", [("engine-0", "sequencer"), ("sequencer", "engine")])
def test_group_restored_from_an_older_copy_stops(start_exchange, tmp_path, group, witness):
    cluster = start_exchange()
    replicas = cluster.get_nodes(group)
    open_session(cluster).generate_trade_reports(10)
    cluster.run_command("down")
    for replica in replicas:
        shutil.copytree(replica.data_directory, tmp_path / replica.name)
    cluster.start_nodes()
    open_session(cluster).generate_trade_reports(10)
    cluster.run_command("down")
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
        shutil.copytree(tmp_path / replica.name, replica.data_directory)

    cluster.start_nodes(timeout=0)

    def list_failed_replicas():
        states = {node["name"]: node["state"] for node in cluster.fetch_running_nodes()}
        failed = [replica for replica in replicas if states.get(replica.name) == "failed"]
        return len(failed) >= 2 and failed

    for replica in wait_until(list_failed_replicas, f"two failed replicas of {group}"):
        assert witness in replica.wait_for_log_message("knows another history")
    wait_until(lambda: not any(gateway.fetch_status()["healthy"] for gateway in cluster.gateways))
