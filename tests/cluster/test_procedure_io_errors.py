"""Fails each read, sync, rename and listing of a backup, restore, new generation and archiving.

The result is identical, or it is an error after which the documented repetition gives that result.
The frequent calls are sampled, unless KESTREL_FAILURE_STRIDE=1.
"""

import os
import pathlib
import shutil
import subprocess

import pytest

from support.cluster import KESTREL, run_kestrel, run_program
from support.io_errors import (
    build_strace_command, enumerate_failures, find_failed_call, run_attached_tracer,
)
from support.recovery import (
    SMALL_JOURNALS, remove_generation_markers, start_new_generation, trade_and_wait,
)
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value

STRIDE = int(os.environ.get("KESTREL_FAILURE_STRIDE", 17))
# strace counts each system call on its own, so a test has one.
STRIDES = {"read": STRIDE, "pread64": STRIDE, "getdents64": STRIDE, "fsync": min(STRIDE, 3),
           "rename": 1, "syncfs": 1, "sendfile": 1}


def read_files(directory, excluded_patterns=()):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*")
            if path.is_file() and not any(map(path.match, excluded_patterns))}


@pytest.fixture
def cluster(start_exchange):
    """Has trimmed logs, several journal files and audit rows."""
    cluster = start_exchange(*SMALL_JOURNALS, options=["--engines", 1])
    desk = RiskDesk(cluster)
    desk.run_command("account withdraw 1 1")
    trade_and_wait(cluster, 12_000, LARGE_ACCOUNT_IDS[0])
    desk.run_command("account kill 2")
    return cluster


def check_each_failure(cluster, system_call, arguments, reset, read_result, repeat_procedure):
    """`arguments` follow `kestrel cluster`. `reset` removes the command's output."""
    root = cluster.directory.parent
    config_path = pathlib.Path(shutil.copy(cluster.config_path, root))
    records = {path: path.read_bytes() for path in root.glob("*.generation")}

    def run_command(tracer):
        remove_generation_markers(config_path, 1)
        for path, content in records.items():
            path.write_bytes(content)
        reset()
        return subprocess.run([*tracer, KESTREL, "cluster", *arguments], capture_output=True,
                              text=True, timeout=3 * TIMEOUT_SECONDS)

    assert run_command([]).returncode == 0
    expected = read_result()
    calls = []
    for tracer in enumerate_failures(system_call, root / "trace", stride=STRIDES[system_call]):
        result = run_command(tracer)
        calls.append(call := find_failed_call(root / "trace"))
        if call and ".so" in call:
            continue  # It is the dynamic loader's.
        if result.returncode != 0:
            assert result.returncode == 1 and call, (call, result.stderr)
            repeat_procedure()
        actual = read_result()
        assert not [name for name in actual | expected
                    if actual.get(name) != expected.get(name)], (call, result.stdout, result.stderr)
    assert any(calls)


@pytest.mark.parametrize("system_call", STRIDES)
def test_backup_restores_the_same_cluster(cluster, tmp_path, system_call):
    def repeat_backup():
        shutil.rmtree(backup.with_suffix(".partial"), ignore_errors=True)
        if not backup.exists():  # Otherwise only the sync of its name has failed.
            cluster.run_command("backup", backup)

    def read_restored_files():
        """A failed read makes the backup copy another replica, whose files differ."""
        directory = tmp_path / "other-host/restored"
        shutil.rmtree(directory.parent, ignore_errors=True)
        run_kestrel("cluster", "restore", directory, backup, "--generation=1")
        events = run_kestrel("journal", "trades", directory / "data/sequencer-0", "--json").stdout
        return read_files(directory, ["secrets.toml", "sequencer-?/*"]) | {"events": events}

    cluster.run_command("down")
    backup = tmp_path / "backup"
    source_files = read_files(cluster.directory / "data")
    check_each_failure(cluster, system_call, ["backup", cluster.directory, backup],
                       lambda: shutil.rmtree(backup, ignore_errors=True), read_restored_files,
                       repeat_backup)
    assert read_files(cluster.directory / "data") == source_files


@pytest.mark.parametrize("system_call", STRIDES)
def test_restore_installs_the_same_files(cluster, tmp_path, system_call):
    def remove_directory():
        shutil.rmtree(cluster.directory, ignore_errors=True)

    def repeat_restore():
        remove_directory()
        cluster.run_command("restore", backup)

    backup = tmp_path / "backup"
    cluster.run_command("backup", backup)
    cluster.run_command("down")
    backup_files = read_files(backup)
    check_each_failure(cluster, system_call, ["restore", cluster.directory, backup],
                       remove_directory, lambda: read_files(cluster.directory, ["secrets.toml"]),
                       repeat_restore)
    assert read_files(backup) == backup_files


@pytest.fixture
def saved_directory(cluster, tmp_path):
    """Stop the cluster with a voided match, and return a copy of its directory."""
    cluster.run_command("down")
    directories = [node.data_directory for node in cluster.get_nodes("sequencer")]
    for directory in directories:
        shutil.copytree(directory, tmp_path / directory.name)
    cluster.start_nodes()
    open_session(cluster).generate_trade_reports(2)
    cluster.run_command("down")
    for directory in directories:
        shutil.rmtree(directory)
        (tmp_path / directory.name).rename(directory)
    return shutil.copytree(cluster.directory, tmp_path / "saved")


def count_voided_rows(cluster):
    return (cluster.directory / "voided-executions.generation-0.csv").read_text().count("\n") - 1


@pytest.mark.parametrize("system_call", [name for name in STRIDES if name != "sendfile"])
def test_new_generation_installs_and_keeps_the_same_files(cluster, saved_directory, system_call):
    def reset_directory():
        shutil.rmtree(cluster.directory)
        shutil.copytree(saved_directory, cluster.directory)

    def repeat_command():
        genesis_path = cluster.directory / "genesis.bin"
        if not genesis_path.exists():
            cluster.run_command("new-generation", "--accept-data-loss", "--genesis",
                                f"{genesis_path}.generation-1")
        elif genesis_path.read_bytes() == (saved_directory / genesis_path.name).read_bytes():
            cluster.run_command("new-generation", "--accept-data-loss")

    for node in cluster.get_nodes("engine-0")[1:]:  # As if they were on other hosts.
        shutil.rmtree(saved_directory / "data" / node.name)
    check_each_failure(cluster, system_call,
                       ["new-generation", cluster.directory, "--accept-data-loss"], reset_directory,
                       lambda: read_files(cluster.directory, ["*.staged"]), repeat_command)
    assert count_voided_rows(cluster) == 2


@pytest.mark.parametrize("replica_index", range(3))
def test_voided_executions_are_listed_although_one_segment_is_unreadable(cluster, saved_directory,
                                                                         replica_index):
    directory = cluster.get_nodes("engine-0")[replica_index].data_directory
    run_program(*build_strace_command("pread64", [min(directory.glob("log-*"))]), KESTREL,
                "cluster", "new-generation", cluster.directory, "--accept-data-loss")
    assert count_voided_rows(cluster) == 2


@pytest.mark.parametrize("system_call", ["pread64", "getdents64", "fsync", "rename"])
def test_archived_days_export_unchanged(cluster, tmp_path, system_call):
    """Each day's archiving has the next failure, at all replicas."""
    def find_record_thread(node):
        return next(path.parent.name
                    for path in pathlib.Path(f"/proc/{node.read_pid()}/task").glob("*/comm")
                    if path.read_text() == "record\n")

    desk = RiskDesk(cluster)
    wait_for_value(lambda: cluster.fetch_metrics("engine-0", "record_filling"), [0] * 3)
    thread_ids = list(map(find_record_thread, cluster.get_nodes("engine-0")))
    exports = []
    for tracer in enumerate_failures(system_call, tmp_path / "trace",
                                     stride=STRIDES[system_call]):
        open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(4000)
        desk.end_day()
        desk.start_day()
        command = f"orders archive --day-number {len(exports) + 1}"
        exports.append(desk.run_command("orders export --day-number", len(exports) + 1).stdout)
        with run_attached_tracer(tracer, thread_ids), desk.start_command(command) as process:
            process.communicate()
        if process.returncode != 0:
            assert process.returncode == 1
            desk.run_command(command)
    assert len(exports) > 1
    cluster.run_command("down")
    start_new_generation(cluster)
    for day_number, text in enumerate(exports, 1):
        assert desk.run_command("orders export --generation=0 --day-number",
                                day_number).stdout == text, day_number
