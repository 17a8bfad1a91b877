"""Tests the loads, figures and process handling of `kestrel bench`."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import select
import shutil
import signal
import struct
import subprocess
import sys
import time

import pytest

from support.bench import SHORT_LOAD, run_bench, sum_metric
from support.cluster import KESTREL, Cluster, run_kestrel
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import TIMEOUT_SECONDS, wait_until

# Gives the load's sessions a silence_timeout of 1.5 s, so a gateway's stall causes no failover.
SLOW_HEARTBEATS = "--set=gateway.heartbeat_interval=500ms"


def list_child_pids(parent_pid):
    pids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):  # The process has exited.
            if f"PPid:\t{parent_pid}\n" in pathlib.Path("/proc", name, "status").read_text():
                pids.append(int(name))
    return pids


@pytest.fixture
def start_bench(tmp_path):
    """Return a function that starts a run and returns its process and cluster once it trades."""
    processes = []

    def start_process(*arguments):
        process = subprocess.Popen([KESTREL, "bench", *arguments], text=True,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                   env={**os.environ, "TMPDIR": str(tmp_path)})
        processes.append(process)
        assert any(line.startswith("sending orders") for line in process.stderr)
        return process, Cluster(next(tmp_path.iterdir()))

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()


def test_builtin_workload_has_the_documented_mix(transport):
    report = run_bench("--transport", transport, "--rate", 4000, "--duration", 3, "--warmup", 1,
                       "--seed", 1, "--threads", 2, SLOW_HEARTBEATS)
    sent_count = report["sent_count"]
    assert report["transport"] == transport
    assert sent_count == pytest.approx(12_000, rel=0.05)
    assert sent_count == sum(second["sent_count"] for second in report["seconds"])
    assert report["sent_by_action"]["new"] >= 0.6 * sent_count
    assert report["trade_report_count"] >= 0.4 * sent_count
    assert report["accepted_share"] >= 0.95
    assert report["rejected_by_reason"]["insufficient_balance"] > 0
    assert 0 < report["accept_latency_us"]["p50"] <= report["round_trip_us"]["p50"]
    assert not report["sustained"]
    assert "shorter than 60 s" in report["not_sustained_because"]


@pytest.mark.parametrize("options", [
    ("--workload", "at-limit"), ("--workload", "sweeps"), ("--noisy-client",),
    ("--workload", "large-books", "--account-count", 2000)], ids=lambda options: options[:2][-1])
def test_stress_is_checked_and_reported_apart_from_bystanders(options):
    report = run_bench("--rate", 3000, "--duration", 2.5, "--warmup", 0.5, "--seed", 1, *options)
    stress, bystanders = report["stress_accounts"], report["bystanders"]
    assert stress["accepted_count"] + bystanders["accepted_count"] == report["accepted_count"]
    assert min(stress["accepted_count"], bystanders["accepted_count"]) > 0
    assert bystanders["disconnect_count"] == 0


def test_net_workload_reaches_balances_and_is_fully_checked():
    report = run_bench("--workload", "net", "--rate", 4000, "--duration", 4, "--warmup", 0.5,
                       "--seed", 1)
    assert report["rejected_by_reason"]["insufficient_balance"] > 0
    assert report["check"]["skipped_check_count"] == 0


def test_noisy_client_floods_although_the_first_account_is_at_its_limit(tmp_path, watch_directory):
    options = ("--rate", 3000, "--duration", 2.5, "--warmup", 0.5, "--seed", 1, "--noisy-client")
    run_kestrel("bench", "--init", tmp_path, "--set=fault_injection=true", *options)
    watch_directory(tmp_path)
    cluster = Cluster(tmp_path)
    cluster.start_nodes()
    assert float(RiskDesk(cluster).fetch_json("account show 1")["balance"]) < 10_000
    cluster.set_fault_rules("engine", dict(sources=["gateway"], delay_ms=10))
    assert run_bench("--config", tmp_path, *options)["stress_accounts"]["accepted_count"] > 0


def test_idle_session_does_not_fail_over_between_slow_heartbeats():
    report = run_bench("--rate", 20, "--duration", 2, "--warmup", 0, "--seed", 1,
                       "--sessions", "per-account", SLOW_HEARTBEATS)
    assert report["disconnects_by_cause"] == {}


def test_text_report_shows_both_latencies():
    output = run_kestrel("bench", *SHORT_LOAD, "--surge", "4000:0.2:0.2",
                         "--fault", "gateway-crash").stdout
    for text in ("accept us", "round trip us", "gateway-crash: fired", "goodput"):
        assert text in output


def test_feed_is_compared_with_the_logs_across_an_engine_crash():
    feed = run_bench(*SHORT_LOAD, "--fault", "engine-crash")["feed"]
    assert feed["message_count"] >= feed["compared_message_count"] > 1000
    assert feed["compared_order_count"] > 0 and feed["sample_count"] > 0
    assert "feed" not in run_bench(*SHORT_LOAD, "--skip-feed")


def test_surge_raises_the_offered_rate():
    report = run_bench("--rate", 2000, "--duration", 3, "--warmup", 0, "--surge", "8000:1:1",
                       "--seed", 1)
    sent_counts = [second["sent_count"] for second in report["seconds"]]
    assert sent_counts == pytest.approx([2000, 8000, 2000], rel=0.1)
    assert report["surge"]["offered_per_second"] == sent_counts[1]


def test_sessions_above_the_descriptor_limit_use_several_processes(start_cluster, tmp_path):
    cluster = start_cluster(options=["--account-count", 1000])
    history_directory = tmp_path / "history"
    output = subprocess.check_output(
        ["prlimit", "--nofile=900", KESTREL, "bench", *map(str, SHORT_LOAD), "--json",
         "--config", cluster.config_path, "--sessions", "per-account", "--threads", "4",
         "--history", history_directory], timeout=3 * TIMEOUT_SECONDS)
    report = json.loads(output)
    assert report["session_count"] == report["check"]["final_reserved_count"] == 1000
    for index in range(4):
        run_kestrel("verify", history_directory / f"process-{index}")


def test_shards_divide_a_running_cluster_that_has_traded(start_cluster):
    cluster = start_cluster()
    arguments = (*SHORT_LOAD, "--config", cluster.config_path)
    account_count = run_bench(*arguments)["account_count"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        reports = executor.map(lambda shard: run_bench(*arguments, "--shard", shard),
                               ["0/2", "1/2"])
        assert [report["account_count"] for report in reports] == [account_count // 2] * 2
    assert len(cluster.fetch_running_nodes()) == len(cluster.nodes)


def test_check_follows_the_load_on_a_local_cluster_that_has_traded(start_cluster, tmp_path):
    cluster = start_cluster()
    arguments = (*SHORT_LOAD, "--check", "after", "--config")
    for _ in range(2):
        report = run_bench(*arguments, cluster.config_path)
        assert report["check_time"] == "after"
        assert report["check"]["logged_ack_count"] >= report["accepted_count"] > 0
    copy_directory = shutil.copytree(cluster.config_path.parent, tmp_path / "copy",
                                     ignore=shutil.ignore_patterns("data"))
    result = run_kestrel("bench", *arguments, copy_directory, expected_exit_code=1)
    assert "logs on another host" in result.stderr


def test_multi_host_report_sums_the_shards(start_cluster, tmp_path):
    cluster = start_cluster()
    script = [sys.executable, pathlib.Path(__file__).parents[2] / "benchmarks" / "multi_host.py"]
    results = tmp_path / "results"
    subprocess.run([*script, "sample", results, "--host=local", "--duration=1"], check=True)
    for shard in ("0/2", "1/2"):
        subprocess.run([*script, "load", "--kestrel", KESTREL, "--warmup=0", results, "--",
                        "--config", cluster.config_path, "--rate=2000", "--duration=1",
                        "--shard", shard], check=True)
    sent_counts = [json.loads(path.read_text())["sent_count"]
                   for path in results.glob("load-*.json")]
    output = subprocess.check_output([*script, "report", cluster.config_path, results], text=True)
    assert f"sent_count {sum(sent_counts)}\n" in output
    assert "'engine_logs': 2} of 2 shards" in output


def test_shard_waits_for_executions_that_lag_the_stream(start_exchange):
    """The other shard's orders fill resting orders until after this shard's last reply."""
    delay_ms = 600
    cluster = start_exchange()
    cluster.set_fault_rules("gateway", {"sources": ["engine"], "delay_ms": delay_ms})
    arguments = ("--config", cluster.config_path, "--yes", "--rate", 1000, "--warmup", 0)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        other_run = executor.submit(run_kestrel, "bench", *arguments, "--shard", "1/2",
                                    "--duration", 5)
        # The exit code covers violations. An account with a later trade has no final check.
        result = run_kestrel("bench", "--json", *arguments, "--shard", "0/2", "--duration", 1)
        other_run.result()
    delays = json.loads(result.stdout)["execution_delay_ms"]
    assert delays["max"] >= delays["last"] >= delay_ms


def test_batch_delay_may_exceed_the_timer_interval():
    report = run_bench(*SHORT_LOAD, "--batch-delay-us", 50_000, SLOW_HEARTBEATS)
    assert report["orders_per_send_call"] > 5


def copy_without_data(cluster, directory):
    """Return a copy of the cluster directory as a load generator's host has it."""
    shutil.copytree(cluster.directory, directory,
                    ignore=shutil.ignore_patterns("data", "logs", "run"))
    return directory


def test_shards_on_other_hosts_check_every_source(start_cluster, tmp_path_factory):
    directory = copy_without_data(start_cluster(), tmp_path_factory.mktemp("host") / "cluster")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        checks = [report["check"] for report in executor.map(
            lambda shard: run_bench(*SHORT_LOAD, "--config", directory, "--shard", shard),
            ["0/2", "1/2"])]
    for check in checks:
        assert check["checked_sources"] == ["clients", "stream", "engine_logs"]
        assert check["engine_record_count"] < check["request_count"]
    assert 2 * checks[0]["paired_match_count"] > checks[0]["stream_event_count"]
    assert checks[1]["paired_match_count"] == 0


def test_remote_engine_log_survives_the_loss_of_its_replica(start_cluster, tmp_path_factory):
    cluster = start_cluster()
    directory = copy_without_data(cluster, tmp_path_factory.mktemp("host") / "cluster")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        run = executor.submit(run_bench, "--rate", 2000, "--duration", 3, "--config", directory)
        cluster.nodes["engine-0-2"].wait_for_metric("engine_requests_total", 1000)
        cluster.nodes["engine-0-2"].kill()
        assert "engine_logs" in run.result()["check"]["checked_sources"]


def test_replica_keeps_its_log_for_each_of_two_checkers_with_equal_filters(start_exchange):
    cluster = start_exchange(f"replication.checkpoint_interval_bytes={1 << 16}",
                             f"replication.segment_bytes={1 << 17}")
    replica = cluster.nodes["engine-0-2"]
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])

    def fetch_page_status(client_id, first_index):
        query = struct.pack("<QIIQ", first_index, 1, 0, client_id)
        return replica.send_request("POST", "/internal/v1/engine-log", query)[0]

    first_segment_path = min(replica.data_directory.glob("*.entries"))

    def trade_until_trimmed():
        """One round writes less than a segment, so a query finds each segment before its trim."""
        assert fetch_page_status(client_id=1, first_index=1) == 200
        assert fetch_page_status(client_id=2, first_index=1 << 40) == 200
        session.generate_trade_reports(1_000)
        return not first_segment_path.exists()

    wait_until(trade_until_trimmed, "the trim of the log")
    assert fetch_page_status(client_id=1, first_index=1) == 200


@pytest.mark.parametrize("role, path, body", [
    ("engine", "engine-log", "short"), ("engine", "engine-log", "\0" * 24),
    ("sequencer", "stream-check", "[1]")])
def test_checker_routes_refuse_a_malformed_query(start_cluster, role, path, body):
    node = start_cluster().get_nodes(role)[0]
    assert node.send_request("POST", f"/internal/v1/{path}", body)[0] == 400
    assert node.send_request("POST", f"/internal/v1/{path}", body, token="wrong")[0] == 401


def test_scale_profile_starts_and_trades():
    """Its 203 nodes get few accounts and slow heartbeats. Under 8 CPUs, there are fewer engines."""
    engine_count = min(32, 4 * len(os.sched_getaffinity(0)))
    settings = ("channel.heartbeat_interval=500ms", "replication.heartbeat_interval=100ms",
                "replication.leader_timeout=3s", "stream.heartbeat_interval=200ms",
                "stream.silence_timeout=5s", "feed.enabled=false")
    report = run_bench("--profile", "scale", "--engines", engine_count, "--account-count", 200,
                       *SHORT_LOAD, SLOW_HEARTBEATS, *(f"--set={text}" for text in settings))
    assert (report["gateway_count"], report["engine_count"]) == (100, engine_count)
    assert sum_metric(report, "udp_send_errors_total") == 0


def test_running_cluster_must_be_up_and_allow_faults(init_cluster):
    arguments = ("bench", "--config", init_cluster().config_path)
    assert "kestrel cluster up" in run_kestrel(*arguments, expected_exit_code=1).stderr
    result = run_kestrel(*arguments, "--fault", "engine-crash", expected_exit_code=1)
    assert "fault_injection = true" in result.stderr


def test_account_of_the_risk_desk_is_not_traded_without_consent(init_cluster):
    cluster = init_cluster()
    with open(cluster.directory / "credentials.csv", "a") as file:
        file.write("BANK,password,500\n")
    result = run_kestrel("bench", "--config", cluster.directory, expected_exit_code=1)
    assert "pass --yes" in result.stderr


def test_init_writes_a_cluster_without_starting_it(tmp_path):
    run_kestrel("bench", "--init", tmp_path, "--rate", 1e6, "--duration", 600)
    cluster = Cluster(tmp_path)
    assert cluster.config["stream"]["journal_retention_bytes"] > 0
    assert cluster.config["replication"]["durability"] == "replicated"
    assert not cluster.fetch_running_nodes()


@pytest.mark.skipif(os.geteuid() != 0, reason="a buffer above net.core.rmem_max needs root")
def test_feed_subscriber_drops_no_packet_while_it_gets_no_cpu(start_bench):
    process, cluster = start_bench("--engines", "1", "--rate", "40000", "--duration", "6",
                                   "--warmup", "0", "--json", SLOW_HEARTBEATS)
    cluster.nodes["engine-0-0"].wait_for_metric("feed_messages_total", 10_000)
    process.send_signal(signal.SIGSTOP)  # The load has a process of its own.
    time.sleep(5)  # The length of the fault.
    process.send_signal(signal.SIGCONT)
    feed = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])["feed"]
    assert feed["message_count"] > 0
    assert feed["dropped_packet_count"] == 0


def test_unexpected_node_exit_fails_the_run(start_bench):
    process, cluster = start_bench("--duration", "1", "--warmup", "0")
    process.send_signal(signal.SIGSTOP)
    cluster.nodes["account-service-1"].kill()
    process.send_signal(signal.SIGCONT)
    assert "account-service-1 exited" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode == 1


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_nothing_outlives_an_interrupted_run(start_bench, signal_number):
    process, cluster = start_bench("--duration", "600", "--transport", "shm")
    pids = list_child_pids(process.pid)
    assert len(pids) > len(cluster.nodes)
    descriptors = [os.pidfd_open(pid) for pid in pids]
    cluster.gateways[0].pause()

    process.send_signal(signal_number)
    assert process.wait(TIMEOUT_SECONDS) != 0
    for descriptor in descriptors:
        assert select.select([descriptor], [], [], TIMEOUT_SECONDS)[0]
        os.close(descriptor)
    wait_until(lambda: not cluster.directory.exists(), "the removal of the cluster directory")
    assert not cluster.list_shared_memory_files()


@pytest.mark.parametrize("arguments, expected_message", [
    ("--fault disk-fire", 'unknown fault "disk-fire"'),
    ("--fault engine-crash+backup-crash", "backup-crash needs nodes"),
    ("--workload flat", 'unknown workload "flat"'),
    ("--rate 0", "--rate must be from 1"),
    ("--duration nan", "--duration must be from"),
    ("--check after --fault gateway-pause", "--check after excludes"),
    ("--check after --rate 1e7 --duration 80000", "GB of free memory"),
    ("--surge 9000:1", "RATE:START:SECONDS"),
    ("--surge 9000:9:2", "SECONDS of --surge"),
    ("--config missing --shard 2/2", "--shard 2/2"),
])
def test_invalid_option_names_the_cause(arguments, expected_message):
    assert expected_message in run_kestrel("bench", *arguments.split(), expected_exit_code=1).stderr
