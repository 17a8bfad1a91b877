"""The migration from format 1. test_stored_data.py covers an uninterrupted `cluster up`."""

import itertools
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from support.cluster import KESTREL, Cluster, run_kestrel
from support.risk_desk import RiskDesk
from support.stored_data import (
    check_stored_state, check_trades, extract_cluster, load_expected_state, read_stored_state,
)
from support.waiting import TIMEOUT_SECONDS, wait_until

ARCHIVES = {"format 1": ("cb9feb4", "cluster.tar.xz", "expected.json.xz"),
            "both formats": ("1d88627", "upgraded.tar.xz", "upgraded.json.xz")}


@pytest.fixture
def formats():
    return "format 1"


@pytest.fixture
def cluster(formats, tmp_path, watch_directory):
    release, archive_name, _ = ARCHIVES[formats]
    stopped_cluster = extract_cluster(release, archive_name, tmp_path / "cluster")
    watch_directory(stopped_cluster.directory)
    return stopped_cluster


@pytest.fixture
def stored_state(formats):
    release, _, state_name = ARCHIVES[formats]
    return load_expected_state(release, state_name)


def list_replicas(cluster):
    return cluster.get_nodes("engine") + cluster.get_nodes("sequencer")


def read_files(directory, pattern="*"):
    return {path.relative_to(directory): path.read_bytes()
            for path in directory.glob(pattern) if path.is_file()}


def expect_refusal(cluster, expected_text, *options):
    files = read_files(cluster.directory, "data/sequencer-*/**/*")
    result = run_kestrel("migrate", cluster.directory, *options, expected_exit_code=1)
    assert expected_text in result.stderr
    assert read_files(cluster.directory, "data/sequencer-*/**/*") == files


def erase_range(path, start, end):
    with open(path, "r+b") as file:
        file.seek(start)
        file.write(bytes(end - start))


@pytest.mark.parametrize("formats", ARCHIVES)
def test_node_refuses_old_data_until_it_is_migrated_and_the_originals_stay(cluster, stored_state):
    originals = {node: read_files(node.data_directory) for node in list_replicas(cluster)}
    result = run_kestrel("sequencer", "--config", cluster.config_path, "--node", "sequencer-0",
                         expected_exit_code=1)
    assert "run `kestrel migrate`" in result.stderr
    assert run_kestrel("migrate", cluster.directory).stdout.count("Migrated") == len(originals)
    for node, files in originals.items():
        assert read_files(node.data_directory / "format-1") == files
        shutil.rmtree(node.data_directory / "format-1")
    assert "No directory has data" in run_kestrel("migrate", cluster.directory).stdout
    cluster.start_nodes()
    check_stored_state(cluster, stored_state)
    for node in cluster.get_nodes("account-service"):
        assert not [message for message in node.read_log_messages() if "ignoring" in message]


@pytest.mark.parametrize("formats", ["both formats"])
def test_new_generation_starts_from_both_formats(cluster, stored_state):
    cluster.run_command("new-generation", "--accept-data-loss", "--generation=1")
    cluster.start_nodes()
    check_trades(read_stored_state(cluster, len(stored_state["trades"]))["trades"], stored_state)


def test_backup_of_format_1_is_restored(cluster, stored_state, tmp_path, watch_directory):
    backup = tmp_path / "backup"
    shutil.copytree(cluster.nodes["sequencer-0"].data_directory, backup / "sequencer")
    shutil.copytree(cluster.nodes["admin-0"].data_directory, backup / "audit")
    for name in ["cluster.toml", "secrets.toml", "genesis.bin", "credentials.csv"]:
        shutil.copy(cluster.directory / name, backup)
    run_kestrel("cluster", "restore", tmp_path / "restored", backup, "--generation=1")
    watch_directory(tmp_path / "restored")
    restored_cluster = Cluster(tmp_path / "restored")
    restored_cluster.start_nodes()
    assert len(RiskDesk(restored_cluster).export_trades()) == len(stored_state["trades"]) - 2


def run_with_fault(cluster, system_call, fault, call_number):
    """Return the exit code of a migration whose call `call_number` of `system_call` has `fault`."""
    return subprocess.run(
        ["strace", "--output=/dev/null", f"--trace={system_call}",
         f"--inject={system_call}:{fault}:when={call_number}",
         KESTREL, "migrate", cluster.directory],
        capture_output=True, timeout=TIMEOUT_SECONDS).returncode


@pytest.mark.parametrize("system_call, fault, expected_exit_code, call_step", [
    ("rename", "signal=KILL", -9, 1), ("rmdir", "signal=KILL", -9, 1),
    ("fsync", "error=ENOSPC", 1, 5)])
def test_migration_resumes_after_a_fault_at_each_step(cluster, tmp_path, system_call, fault,
                                                      expected_exit_code, call_step):
    for node in cluster.get_nodes("engine"):  # Every group takes the same steps.
        shutil.rmtree(node.data_directory)
    data_directory = cluster.directory / "data"
    for path in data_directory.glob("*/*.segment"):  # Copies of their zeros would take most time.
        path.write_bytes(path.read_bytes().rstrip(b"\0") + bytes(4096))
    shutil.copytree(data_directory, tmp_path / "original")
    run_kestrel("migrate", cluster.directory)
    expected_files = read_files(data_directory, "**/*")

    for call_number in itertools.count(1, call_step):
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "original", data_directory)
        exit_code = run_with_fault(cluster, system_call, fault, call_number)
        if exit_code != 0:
            assert exit_code == expected_exit_code
            run_kestrel("migrate", cluster.directory)
        assert read_files(data_directory, "**/*") == expected_files, call_number
        if exit_code == 0:
            break
    assert call_number > 2 * call_step


@pytest.mark.parametrize("formats", ARCHIVES)
def test_each_step_is_synced_before_the_next_one_begins(cluster, tmp_path):
    """A power loss then leaves what a kill leaves, less some changes of the current step."""
    trace_path = tmp_path / "trace"
    subprocess.run(
        ["strace", f"--output={trace_path}", "--follow-forks", "--decode-fds=path",
         "--successful-only", "--string-limit=0",
         "--trace=openat,mkdir,rename,rmdir,unlink,write,pwrite64,ftruncate,fsync,fdatasync",
         KESTREL, "migrate", cluster.directory],
        check=True, capture_output=True, timeout=TIMEOUT_SECONDS)
    path_pattern = re.compile(f'[<"]({re.escape(str(cluster.directory))}/data/[^>"]*)')
    unsynced_paths = set()
    step_count = 0
    for line in trace_path.read_text().splitlines():
        paths = [Path(path) for path in path_pattern.findall(line)]
        system_call = line.split()[1].partition("(")[0]
        if not paths or (system_call == "openat" and "O_CREAT" not in line):
            continue
        if system_call in ("fsync", "fdatasync"):
            unsynced_paths.discard(paths[0])
        elif system_call in ("write", "pwrite64", "ftruncate"):
            unsynced_paths.add(paths[0])
        else:
            if system_call in ("rename", "rmdir"):
                assert paths[0] not in unsynced_paths, line
                if paths[0].name.startswith("migration."):
                    assert not unsynced_paths, line
                    step_count += 1
            unsynced_paths.update(path.parent for path in paths)
    assert not unsynced_paths
    assert step_count == 3 * len(list_replicas(cluster))


def test_staged_files_are_not_installed_after_the_old_release_has_run(cluster):
    for node in cluster.get_nodes("engine"):
        shutil.rmtree(node.data_directory)
    directory = cluster.nodes["sequencer-0"].data_directory
    for call_number in itertools.count(1):
        assert run_with_fault(cluster, "rename", "signal=KILL", call_number) != 0
        if (directory / "migration.verified").exists():
            break
    (directory / "replica.state").write_text("a later state")
    expect_refusal(cluster, f"a replica has run in {directory}")


def test_ledgers_open_without_a_peer_or_the_journal(cluster):
    node = cluster.nodes["account-service-0"]
    newest_name = max(node.data_directory.glob("ledgers-*")).name
    cluster.run_command("up", node.name, "--timeout=0")
    wait_until(lambda: cluster.fetch_running_nodes()[0]["metrics"].get("stream_applied_sequence"),
               "the stored ledgers")
    assert node.fetch_metric("stream_applied_sequence") == int(re.search(r"\d+", newest_name)[0])
    assert (node.data_directory / "format-1" / newest_name).exists()


def test_directories_of_other_hosts_are_migrated_as_copies(cluster, stored_state, tmp_path):
    original_config = cluster.config_path.read_text()
    config = original_config
    copies = {}
    for node in list_replicas(cluster):
        if not node.name.endswith("0"):
            host = node.name[-1]
            config = re.sub(f'(name = "{node.name}"\nhost = )".*"', rf'\1"host-{host}"', config)
            copies[node] = shutil.move(node.data_directory, tmp_path / node.name)
    config += "".join(
        f'[[hosts]]\nname = "host-{host}"\naddress = "127.43.0.{host}"\n' for host in "12")
    cluster.config_path.write_text(config)
    host_option = f"--host={cluster.config['hosts'][0]['name']}"
    result = run_kestrel("cluster", "up", cluster.directory, host_option, expected_exit_code=1)
    assert "engine-0-1 is on another host" in result.stderr

    run_kestrel("migrate", cluster.directory, host_option, "--source", *copies.values())
    for node, path in copies.items():
        shutil.move(path, node.data_directory)
    cluster.config_path.write_text(original_config)
    cluster.start_nodes()
    check_stored_state(cluster, stored_state)


@pytest.mark.parametrize("replica_index", range(3))
@pytest.mark.parametrize("fault", ["missing", "corrupt"])
def test_one_lost_directory_of_a_group_loses_nothing(cluster, stored_state, replica_index, fault):
    for node in list_replicas(cluster)[replica_index::3]:
        if fault == "missing":
            shutil.rmtree(node.data_directory)
        else:
            for path in node.data_directory.glob("*.segment"):
                erase_range(path, 1000, 2_000_000)
    cluster.start_nodes()
    check_stored_state(cluster, stored_state)


def test_group_that_may_have_lost_entries_is_not_migrated(cluster):
    for node in cluster.get_nodes("sequencer")[:2]:
        shutil.rmtree(node.data_directory)
    expect_refusal(cluster, "may be lost")


def test_one_old_directory_beside_migrated_ones_is_refused(cluster):
    run_kestrel("migrate", cluster.directory)
    directory = cluster.nodes["sequencer-2"].data_directory
    (directory / "format-1").rename(cluster.directory / "original")
    shutil.rmtree(directory)
    (cluster.directory / "original").rename(directory)
    expect_refusal(cluster, f"replace {directory} by its migrated copy")


def test_source_must_be_a_replica_that_is_not_given_twice(cluster, tmp_path):
    expect_refusal(cluster, "is not the data directory", "--source", tmp_path)
    copy = shutil.copytree(cluster.nodes["sequencer-1"].data_directory, tmp_path / "copy")
    expect_refusal(cluster, "are both of sequencer-1", "--source", copy)
