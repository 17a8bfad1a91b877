"""Tests that transient I/O errors on the disk that all replicas share lose nothing."""

import contextlib
import itertools
import os
import shutil
import signal
import socket
import subprocess

import pytest

from support.cluster import KESTREL, run_kestrel
from support.io_errors import build_strace_command, fail_calls
from support.recovery import remove_generation_markers, trade_and_wait
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import wait_until
from test_order_record import SMALL_LOGS, check_complete_export, trade_until_trimmed


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(*SMALL_LOGS)


def test_failed_rename_leaves_the_file_until_the_order_record_has_it(cluster, desk):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    nodes = cluster.get_nodes("engine-0")

    def has_each_trim_failed():
        session.generate_trade_reports(2000)
        return all(any("cannot rename" in message and ".entries" in message
                       for message in node.read_log_messages()) for node in nodes)

    with fail_calls(nodes, "rename", "log-*"):
        wait_until(has_each_trim_failed, "failed renames")
    trade_until_trimmed(cluster, session)
    assert cluster.fetch_metrics("engine-0", "record_dropped_files_total") == [0, 0, 0]
    check_complete_export(desk.export_orders(), session)


@pytest.mark.parametrize("pattern", ["record/*/*.entries", "record/*/*"])
def test_unreadable_record_is_not_archived_without_its_files_and_heals(cluster, desk, pattern):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    for _ in range(2):
        trade_until_trimmed(cluster, session)
    desk.end_day()
    with fail_calls(cluster.get_nodes("engine-0"), "pread64", pattern):
        desk.run_command("orders export --timeout 2", expected_exit_code=1)
        desk.expect_refusal("archive_failed", "orders archive --day-number 1")
    desk.fetch_json("orders archive --day-number 1")
    cluster.run_command("down")
    run_kestrel("cluster", "new-generation", cluster.directory, "--accept-data-loss")
    cluster.start_nodes()
    check_complete_export(desk.export_orders("--day-number", 1, "--generation", 0), session)


def test_failed_listing_at_a_sequencers_start_is_no_crash(cluster):
    node = cluster.nodes["sequencer-1"]
    cluster.run_command("down", node.name)

    def has_started():
        return any(status["name"] == node.name and status["state"] in ["backup", "leader", "failed"]
                   for status in cluster.fetch_running_nodes())

    for call_number in range(1, 15):
        with subprocess.Popen(
                [*build_strace_command("getdents64", [node.data_directory], call_number), KESTREL,
                 "sequencer", "--config", cluster.config_path, "--node", node.name],
                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                start_new_session=True) as process:
            try:
                wait_until(lambda: process.poll() is not None or has_started(), "the start to end")
                assert process.poll() in [None, 1], call_number
            finally:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
        wait_until(lambda: not has_started(), "the replica to end")


# strace counts each thread's calls, so a later listing in the background fails too. The replica is
# `failed` while it repeats that one.
@pytest.mark.parametrize("system_call, path, final_states", [
    ("openat", "replica.state", ["backup", "leader", "failed"]),
    ("getdents64", ".", ["backup", "leader"])], ids=["open", "listing"])
@pytest.mark.parametrize("name", ["sequencer-1", "engine-0-1"])
def test_start_waits_until_the_replica_state_is_readable(cluster, name, system_call, path,
                                                         final_states, tmp_path):
    node = cluster.nodes[name]
    cluster.run_command("down", name)

    def fetch_state():
        return next((status["state"] for status in cluster.fetch_running_nodes()
                     if status["name"] == name), None)

    log_path = tmp_path / "replica.log"
    with log_path.open("w") as log, subprocess.Popen(
            [*build_strace_command(system_call, [node.data_directory / path], "1..6"),
             KESTREL, name.split("-")[0], "--config", cluster.config_path, "--node", name],
            stdout=log, stderr=log, start_new_session=True) as process:
        try:
            wait_until(lambda: process.poll() is not None or fetch_state() in final_states,
                       "the start to end")
            assert process.poll() is None, log_path.read_text()
            assert fetch_state() != "failed"
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
    assert "waiting until the data directory is readable" in log_path.read_text()


def test_replica_that_cannot_create_its_feed_at_first_has_one_afterward(cluster):
    node = cluster.nodes["engine-0-1"]
    cluster.run_command("down", node.name)
    shutil.rmtree(node.data_directory)
    with subprocess.Popen(
            [*build_strace_command("mkdir", [node.data_directory / "feed"], "1..3"), KESTREL,
             "engine", "--config", cluster.config_path, "--node", node.name],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            start_new_session=True) as process:
        try:
            wait_until(lambda: any(status["name"] == node.name and status["state"] == "backup"
                                   for status in cluster.fetch_running_nodes()), "a backup")
            wait_until(lambda: node.send_request("GET", "/internal/v1/feed/status")[0] == 200,
                       "the feed's status")
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@contextlib.contextmanager
def start_with_taken_feed_port(cluster, node):
    cluster.run_command("down", node.name)
    with socket.create_server((node.udp_address[0], 0)) as other_server:
        name_line = f'name = "{node.name}"\n'
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            name_line, f"{name_line}feed_port = {other_server.getsockname()[1]}\n"))
        cluster.run_command("up", "--timeout", 0)
        node.wait_for_log_message("Address already in use")
        yield


def test_replica_whose_feed_port_stays_taken_joins_its_group(cluster):
    node = cluster.nodes["engine-0-1"]
    with start_with_taken_feed_port(cluster, node):
        cluster.start_nodes()
    node.wait_for_log_message("runs without a feed")


def test_replica_whose_feed_port_is_taken_at_first_has_a_feed_afterward(cluster):
    node = cluster.nodes["engine-0-1"]
    with start_with_taken_feed_port(cluster, node):
        pass
    cluster.start_nodes()
    wait_until(lambda: node.send_request("GET", "/internal/v1/feed/status")[0] == 200,
               "the feed's status")


@pytest.mark.parametrize("system_call", ["pread64", "getdents64"])
def test_new_generation_is_identical_or_refused_after_each_failed_call(start_exchange, tmp_path,
                                                                       system_call):
    cluster = start_exchange(options=["--engines", 1])
    trade_and_wait(cluster, 600)
    cluster.run_command("down")
    source = cluster.nodes["sequencer-0"].data_directory
    for path in source.glob("log-*"):  # The journal alone then has the last events.
        path.write_bytes(path.read_bytes()[:path.stat().st_size // 2])
    saved_directory = shutil.copytree(cluster.directory, tmp_path / "saved")
    saved_paths = set(cluster.directory.rglob("*"))
    records = {path: path.read_bytes() for path in tmp_path.glob("*.generation")}
    trace_path = tmp_path / "trace"

    def start_generation(when):
        """Return the new genesis and journal, or None if the command has refused."""
        if set(cluster.directory.rglob("*")) != saved_paths:
            shutil.rmtree(cluster.directory)
            shutil.copytree(saved_directory, cluster.directory)
            remove_generation_markers(cluster.config_path, 1)
            for path, content in records.items():
                path.write_bytes(content)
        result = subprocess.run(
            [*build_strace_command(system_call, [source, *source.iterdir()], when),
             f"--output={trace_path}", KESTREL, "cluster", "new-generation", cluster.directory,
             "--accept-data-loss", "--source", source], capture_output=True, text=True)
        if result.returncode != 0:
            assert result.returncode == 1, result.stderr
            assert all((source / path.name).read_bytes() == path.read_bytes()
                       for path in (saved_directory / "data" / source.name).iterdir())
            return None
        return {path.name: path.read_bytes()
                for path in [cluster.directory / "genesis.bin", *source.glob("trades.*")]}

    expected = start_generation(60_000)
    assert expected
    for call_number in itertools.count(1):
        # The second failure also defeats the second attempt of a read.
        result = start_generation(f"{call_number}..{call_number + 1}")
        assert result in [expected, None], call_number
        if "INJECTED" not in trace_path.read_text():
            break
    assert result == expected and call_number > 10
