"""Upgrades a running cluster to the stand-in for the next release. See tests/trial."""

import contextlib
import json
import re

import pytest

from support.cluster import BUILD_DIRECTORY, KESTREL, run_kestrel, run_program
from support.trader import BackgroundLoad
from support.waiting import wait_until

TRIAL = BUILD_DIRECTORY / "kestrel_trial"


def restart_nodes(executable, cluster, *names):
    run_program(executable, "cluster", "restart", cluster.directory, *names)


def fetch_versions(cluster, key):
    return {node["rule_versions"][key] for node in cluster.fetch_running_nodes()}


def set_max_rule_version(cluster, version):
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(
        re.sub("(?m)^max_rule_version = .*", f"max_rule_version = {version}", text))
    cluster.run_command("reload")


def wait_for_activation(cluster, version):
    wait_until(lambda: fetch_versions(cluster, "active") == {version}, f"rule version {version}")
    for node in cluster.get_nodes("engine") + cluster.get_nodes("sequencer"):
        node.wait_for_metric("replication_rule_version", version)


def wait_for_equal_checkpoints(cluster):
    """Wait until every engine replica has compared a new checkpoint with a peer's."""
    for node in cluster.get_nodes("engine"):
        name = "replication_digest_matches_total"
        node.wait_for_metric(name, node.fetch_metric(name) + 1)
        assert node.fetch_metric("replication_digest_mismatches_total") == 0


@pytest.fixture
def cluster(start_exchange, transport):
    return start_exchange("replication.checkpoint_interval_bytes=16384")


def test_loaded_cluster_upgrades_goes_back_and_upgrades_without_a_reject(cluster):
    old_version, = fetch_versions(cluster, "active")
    with BackgroundLoad(cluster) as load:
        set_max_rule_version(cluster, old_version)
        restart_nodes(TRIAL, cluster)
        assert fetch_versions(cluster, "newest") == {old_version + 1}
        assert "gateway-0 (max_rule_version)" in cluster.run_command("status")
        wait_for_equal_checkpoints(cluster)

        restart_nodes(KESTREL, cluster)
        assert fetch_versions(cluster, "newest") == {old_version}
        set_max_rule_version(cluster, 255)

        restart_nodes(TRIAL, cluster, *(name for name in cluster.nodes if name != "engine-1-2"))
        wait_for_equal_checkpoints(cluster)
        assert cluster.run_command("status").endswith(
            f"rule version {old_version} is active; {old_version + 1} waits for engine-1-2\n")

        restart_nodes(TRIAL, cluster, "engine-1-2")
        wait_for_activation(cluster, old_version + 1)
        load.wait_for_trades()
        wait_for_equal_checkpoints(cluster)
        assert min(cluster.fetch_metrics("engine", "trial_rule_commands_total")) > 0
    assert load.list_rejects() == []


def test_old_release_stops_after_the_activation_and_loses_nothing(cluster):
    old_version, = fetch_versions(cluster, "active")
    restart_nodes(TRIAL, cluster)
    wait_for_activation(cluster, old_version + 1)
    expected_text = (f"the cluster has activated rule version {old_version + 1}, but this release "
                     f"supports only up to {old_version}")

    def expect_old_release_to_stop(name):
        role = re.sub(r"(-\d+)+$", "", name)
        result = run_kestrel(role, "--config", cluster.config_path, "--node", name,
                             expected_exit_code=1)
        assert expected_text in result.stderr

    with BackgroundLoad(cluster) as load:
        for name in ["gateway-1", "engine-0-0", "sequencer-1", "account-service-0", "admin-0"]:
            cluster.run_command("down", name)
            expect_old_release_to_stop(name)
            run_program(TRIAL, "cluster", "up", cluster.directory)
        wait_for_equal_checkpoints(cluster)
        load.wait_for_trades()

    cluster.run_command("down")
    expect_old_release_to_stop("engine-0-1")  # Without a peer, its own files show the activation.
    run_program(TRIAL, "cluster", "up", cluster.directory)
    wait_for_activation(cluster, old_version + 1)


def test_status_of_a_stopped_node_has_no_versions(init_cluster):
    nodes = json.loads(init_cluster().run_command("status", "--json"))["nodes"]
    assert {node["rule_versions"] for node in nodes} == {None}


def test_new_cluster_starts_with_the_newest_rule_version_while_a_node_is_down(init_cluster):
    cluster = init_cluster()
    cluster.run_command("up", *(name for name in cluster.nodes if name != "gateway-1"))
    assert fetch_versions(cluster, "active") == fetch_versions(cluster, "newest")


def test_new_generation_keeps_the_rule_version(start_exchange):
    cluster = start_exchange("max_rule_version=3")

    def restart_in_new_generation():
        cluster.run_command("down")
        set_max_rule_version(cluster, 3)  # So only the genesis can activate a later version.
        cluster.run_command("new-generation", "--accept-data-loss")
        cluster.start_nodes()

    restart_in_new_generation()
    assert fetch_versions(cluster, "active") == {3}
    newest_version, = fetch_versions(cluster, "newest")
    set_max_rule_version(cluster, 255)
    wait_for_activation(cluster, newest_version)
    restart_in_new_generation()
    assert fetch_versions(cluster, "active") == {newest_version}


def test_files_keep_the_formats_of_release_0_4_0_until_the_activation(start_exchange):
    cluster = start_exchange("max_rule_version=3", "replication.segment_bytes=131072",
                             "stream.ledger_checkpoint_event_count=1000")

    def read_formats(pattern, offset):
        formats = set()
        for path in (cluster.directory / "data").glob(pattern):
            with contextlib.suppress(FileNotFoundError):  # A newer checkpoint has replaced it.
                formats.update(path.read_bytes()[offset:offset + 1])
        return formats

    def read_compression_flags():
        return read_formats("*/*.checkpoint", 6)

    def read_segment_versions():
        return read_formats("sequencer-0/log-*.entries", 4)

    def read_first_block_formats():
        return read_formats("sequencer-0/trades.*.segment", 48)

    with BackgroundLoad(cluster):
        wait_until(read_first_block_formats, "a closed journal file")
        assert (read_segment_versions(), read_first_block_formats()) == ({3}, {0})
        assert wait_until(read_compression_flags, "a checkpoint") == {0}
        set_max_rule_version(cluster, 255)
        wait_until(lambda: 4 in read_segment_versions() and 1 in read_first_block_formats(),
                   "files in the new formats")
        wait_until(lambda: 1 in read_compression_flags(), "a compressed checkpoint")
