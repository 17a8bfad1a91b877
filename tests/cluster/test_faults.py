"""Injects faults under load. The tests assert correctness and recovery, never speed."""

import json

import pytest

from support.bench import SHORT_LOAD, run_bench, sum_metric
from support.cluster import run_kestrel

# Each fault, with a counter that the recovery from it must raise.
RECOVERY_METRICS = {
    "gateway-pause": "gateway_accounts_moved_total",
    "gateway-crash": None,
    "engine-crash": "replication_recoveries_total",
    "engine-pause": "replication_leader_timeouts_total",
    "backup-crash": "replication_recoveries_total",
    "sequencer-crash": "replication_recoveries_total",
    "sequencer-pause": "replication_leader_timeouts_total",
    "sequencer-backup-crash": "replication_recoveries_total",
    "account-service-crash": None,
    "stale-snapshot": "stream_history_queries_total",
    "login-storm": "stream_history_queries_total",
    "datagram-loss": "channel_resent_messages_total",
    "stream-loss": "replay_retransmitted_events_total",
    "retransmit-outage": "gateway_stream_gap_rejects_total",
    "partition": "replication_leader_timeouts_total",
    "partition-one-way": None,
    "cluster-crash": "replication_elections_won_total",
}


def run_faults(transport, history_directory, seed, fault_name, *options):
    report = run_bench(*SHORT_LOAD, *options, "--transport", transport, "--seed", seed,
                       "--fault", fault_name, "--history", history_directory)
    assert sum(second["accepted_count"] for second in report["seconds"][-2:]) > 0
    assert json.loads(run_kestrel("verify", history_directory, "--json").stdout) == report["check"]
    return report


@pytest.mark.parametrize("fault_name", RECOVERY_METRICS)
def test_single_fault_keeps_the_promises(transport, tmp_path, fault_name):
    report = run_faults(transport, tmp_path, 1, fault_name)
    assert [fault["name"] for fault in report["faults"]] == [fault_name]
    if metric_name := RECOVERY_METRICS[fault_name]:
        assert sum_metric(report, metric_name) > 0


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_faults_keep_the_promises(transport, tmp_path, seed):
    assert len(run_faults(transport, tmp_path, seed, "random")["faults"]) >= 3


@pytest.mark.parametrize("fault_name", ["gateway-pause", "gateway-crash", "login-storm", "random"])
def test_faults_with_clients_on_rings_keep_the_promises(tmp_path, fault_name):
    report = run_faults("shm", tmp_path, 1, fault_name, "--client-transport", "shm")
    assert report["client_transport"] == "shm"
    assert sum_metric(report, "tcp_reads_total") == 0


@pytest.mark.parametrize("fault_name", ["engine-slow", "responder-slow", "sequencer-slow"])
def test_replica_without_cpu_time_keeps_the_promises(fault_name):
    """The rate makes an engine busy enough to change roles, unless the whole host is slow."""
    run_bench("--rate", 40_000, "--engines", 1, "--duration", 1, "--warmup", 0.5,
              "--fault", fault_name)


def test_disk_stall_refuses_nothing_and_causes_no_election():
    """Without growth, these sizes hold 0.5 MiB of log and 16,000 events."""
    report = run_bench("--rate", 10_000, "--duration", 1, "--warmup", 0.5, "--fault", "disk-stall",
                       "--set", "replication.segment_bytes=1048576",
                       "--set", "stream.retention_event_count=1000")
    assert report["unavailable_count"] == 0
    assert report["view_change_count"] == 0
    assert sum_metric(report, "replication_append_stalls_total") == 0


def test_recovery_time_includes_detection():
    report = run_bench(*SHORT_LOAD, "--fault", "engine-pause",
                       "--set", "replication.leader_timeout=1s")
    assert report["faults"][0]["recovery_ms"] > 900
    assert report["view_change_count"] >= 1
