"""Tests a standby whose files are damaged or outdated: its scrub, and what a promotion installs."""

import contextlib
import fcntl
import http.server
import itertools
import os
import re
import shutil
import struct
import subprocess
import threading

import pytest

from support.cluster import KESTREL, REPOSITORY_DIRECTORY, Cluster, run_kestrel
from support.hosts import draw_loopback_network
from support.io_errors import enumerate_failures
from support.recovery import SMALL_JOURNALS, corrupt_file, trade_and_wait
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS
from support.standby import FENCE_OPTION, LONG_TIMEOUT, wait_for_trimmed_logs
from support.waiting import TIMEOUT_SECONDS, wait_until

ACCEPT_OPTION = "--accept-data-loss"
DAMAGES = {"corrupt": lambda path: corrupt_file(path, path.stat().st_size // 3),
           "truncated": lambda path: os.truncate(path, path.stat().st_size // 2),
           "removed": os.unlink}


def fill_copy(cluster, standby):
    """Give the standby audit rows, and journal files before and after its newest checkpoint."""
    desk = RiskDesk(cluster)
    standby.start_process()
    for _ in range(3):
        desk.run_command("account withdraw 1 1")
    trade_and_wait(cluster, 20_000, LARGE_ACCOUNT_IDS[0])
    desk.run_command("account kill 2")
    desk.run_command("account withdraw 1 1")
    standby.wait_until_current()


def extend_log_beyond_checkpoint(cluster, standby):
    """Damage before the newest checkpoint is harmless, so give the log a short segment after it."""
    def has_short_segment():
        RiskDesk(cluster).run_command("account deposit 1 1")
        standby.wait_until_current()
        segment, checkpoint = (max(standby.directory.glob(f"sequencer/{pattern}"))
                               for pattern in ["log-*.entries", "state-*.checkpoint"])
        first_index, checkpoint_index = (int(path.stem.partition("-")[2])
                                         for path in [segment, checkpoint])
        return first_index > checkpoint_index and segment.stat().st_size < 24 << 10

    wait_until(has_short_segment, "a segment that the next checkpoint does not soon replace")


class Promotion:
    """Promotes a copy of a stopped standby's directory, and starts no node."""

    def __init__(self, standby, root):
        self.standby_directory = shutil.copytree(standby.directory, root / "standby")
        self.directory = root / "promoted"

    def run_command(self, *options, tracer=()):
        result = subprocess.run(
            [*tracer, KESTREL, "standby", "promote", self.standby_directory, self.directory,
             FENCE_OPTION, "--generation=1", f"--hosts={draw_loopback_network()}.1", *options],
            capture_output=True, text=True, timeout=3 * TIMEOUT_SECONDS)
        if result.returncode == 1:
            assert not (self.standby_directory / "promoted").exists(), result.stderr
            assert not self.directory.exists()
        return result

    def read_installed_data(self):
        events = subprocess.run(
            [KESTREL, "journal", "trades", self.directory / "data/sequencer-0", "--json"],
            capture_output=True, timeout=TIMEOUT_SECONDS).stdout
        audit_lines = {line for path in self.directory.glob("data/admin-0/*.jsonl")
                       for line in path.read_bytes().splitlines() if b"withdraw" in line}
        # Each key is the text with which a statement names a loss of that part.
        return {"Confirmed actions may be void": (self.directory / "genesis.bin").read_bytes(),
                "The trade journal has lost": events,
                "The audit record may lack": audit_lines}


@pytest.fixture
def stopped_standby(start_with_standby, request):
    cluster, standby = start_with_standby(LONG_TIMEOUT, *getattr(request, "param", SMALL_JOURNALS))
    fill_copy(cluster, standby)
    cluster.run_command("down", "--force")
    standby.kill_process()
    return standby


@pytest.fixture
def expected_data(stopped_standby, tmp_path):
    promotion = Promotion(stopped_standby, tmp_path / "intact")
    result = promotion.run_command()
    assert result.returncode == 0, result.stderr
    data = promotion.read_installed_data()
    assert all(data.values()) and not any(text in result.stdout for text in data)
    return data


@pytest.mark.parametrize("stopped_standby", [SMALL_JOURNALS, SMALL_JOURNALS[:1]], indirect=True,
                         ids=["checkpoints", "whole log"])
def test_promotion_keeps_or_states_or_refuses_after_damage_to_any_file(stopped_standby,
                                                                       expected_data, tmp_path):
    names = [path.relative_to(stopped_standby.directory)
             for path in stopped_standby.directory.rglob("*")
             if path.is_file() and path.stat().st_size and path.suffix != ".toml"]
    for name, damage in itertools.product(names, DAMAGES):
        promotion = Promotion(stopped_standby, tmp_path / "damaged")
        DAMAGES[damage](promotion.standby_directory / name)
        result = promotion.run_command()
        is_refused = result.returncode != 0
        if ACCEPT_OPTION in result.stderr:
            result = promotion.run_command(ACCEPT_OPTION)
            assert result.returncode == 0, (name, damage, result.stderr)
        if result.returncode == 0:
            for text, data in promotion.read_installed_data().items():
                is_stated = text in result.stdout or "Confirmed actions may" in result.stdout
                assert data == expected_data[text] or (
                    is_stated and (is_refused or "journal" in text)), (name, damage, text)
        else:
            assert result.returncode == 1 and name.parts[0] != "audit", (name, result.stderr)
        shutil.rmtree(tmp_path / "damaged")


@pytest.mark.parametrize("damaged_line", [b"corrupt\n", b""], ids=["corrupt", "removed"])
def test_promotion_lists_the_audit_rows_after_a_damaged_line(start_with_standby, watch_directory,
                                                             tmp_path, damaged_line):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    desk = RiskDesk(cluster)
    standby.start_process()
    for _ in range(3):
        desk.run_command("account withdraw 1 1")
    standby.wait_until_current()
    records = desk.fetch_audit_records()
    cluster.run_command("down", "--force")
    standby.kill_process()
    path = max(standby.directory.glob("audit/*.jsonl"), key=lambda path: path.stat().st_size)
    lines = path.read_bytes().splitlines(keepends=True)
    # The later line with this attempt's outcome supersedes it, so that no row is lost.
    lines[next(index for index, line in enumerate(lines) if b"withdraw" in line)] = damaged_line
    path.write_bytes(b"".join(lines))
    promotion = Promotion(standby, tmp_path / "damaged")
    assert f"the audit file {path.name} has a corrupt line" in promotion.run_command().stderr
    assert promotion.run_command(ACCEPT_OPTION).returncode == 0
    watch_directory(promotion.directory)
    promoted_cluster = Cluster(promotion.directory)
    promoted_cluster.start_nodes()
    assert RiskDesk(promoted_cluster).fetch_audit_records() == records


def test_promotion_is_equal_or_refused_after_any_failed_read_of_the_log(stopped_standby,
                                                                        expected_data, tmp_path):
    paths = [tmp_path / "failing/standby" / path.relative_to(stopped_standby.directory)
             for path in stopped_standby.directory.glob("sequencer/log-*")]
    for index, tracer in enumerate(enumerate_failures("pread64", tmp_path / "trace", paths)):
        promotion = Promotion(stopped_standby, tmp_path / "failing")
        result = promotion.run_command(tracer=tracer)
        assert result.returncode == 1 or promotion.read_installed_data() == expected_data
        shutil.rmtree(tmp_path / "failing")
    assert index > 0 and result.returncode == 0


def test_promotion_installs_the_genesis_after_the_new_secrets(stopped_standby, tmp_path):
    promotion = Promotion(stopped_standby, tmp_path / "killed")
    result = promotion.run_command(tracer=[
        "strace", "--output=/dev/null", "--trace=unlink,unlinkat",
        "--inject=unlink,unlinkat:signal=KILL",
        f"--trace-path={promotion.directory}/genesis.bin.generation-1.staged"])
    assert result.returncode < 0 and (promotion.directory / "genesis.bin").exists()
    [old_token] = re.findall("admin_token.*",
                             (stopped_standby.directory / "secrets.toml").read_text())
    assert old_token not in (promotion.directory / "secrets.toml").read_text()


def test_refused_promotion_leaves_the_old_site_and_its_standby_usable(start_with_standby, tmp_path):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    desk = RiskDesk(cluster)
    standby.start_process()
    desk.run_command("account withdraw 1 1")
    cluster.run_command("down")
    directory = tmp_path / "promoted"
    (directory / "data").mkdir(parents=True)
    (directory / "data/sequencer-0").symlink_to(tmp_path / "unmounted")
    result = standby.run_promotion(directory, [f"{draw_loopback_network()}.1"], FENCE_OPTION,
                                   expected_exit_code=1)
    assert "symbolic link" in result.stderr
    cluster.start_nodes()
    desk.run_command("account withdraw 1 1")


@pytest.mark.parametrize("damage", DAMAGES)
def test_standby_repairs_each_kind_of_file_while_it_follows(start_with_standby, promote_standby,
                                                            damage):
    cluster, standby = start_with_standby(LONG_TIMEOUT, *SMALL_JOURNALS)
    desk = RiskDesk(cluster)
    fill_copy(cluster, standby)
    extend_log_beyond_checkpoint(cluster, standby)

    def wait_for_scrub():
        for _ in range(2):  # The current pass may have begun before the call.
            count = standby.fetch_metric("standby_scrubs_total")
            wait_until(lambda: standby.fetch_metric("standby_scrubs_total") > count, "a scrub")

    wait_for_scrub()
    assert standby.fetch_metric("standby_corruptions_total") == 0
    for pattern in "sequencer/log-*", "sequencer/*.segment", "audit/*.jsonl", "sequencer/*.open":
        count = standby.fetch_metric("standby_corruptions_total")
        for path in standby.directory.glob(pattern):
            DAMAGES[damage](path)
        wait_until(lambda: standby.fetch_metric("standby_corruptions_total") > count, pattern)
        wait_for_scrub()
    desk.run_command("account withdraw 1 1")
    wait_for_scrub()
    run_kestrel("journal", "summary", standby.directory / "sequencer", "--verify")
    trades, records = desk.export_trades(), desk.fetch_audit_records()
    promoted_desk = RiskDesk(promote_standby(cluster, standby)[0])
    assert promoted_desk.export_trades() == trades
    assert promoted_desk.fetch_audit_records() == records


def test_standby_that_is_behind_keeps_the_day_that_its_source_has_trimmed(start_with_standby,
                                                                          promote_standby):
    reply_count = 0

    class TrimmedReplica(http.server.BaseHTTPRequestHandler):
        """Has trimmed the standby's day, and the link is lost before it sends a later entry."""

        def do_POST(self):
            nonlocal reply_count
            self.rfile.read(int(self.headers["Content-Length"]))
            header = struct.pack("<Q?7xQQBB6x", 10**6, True, 10**6, 0, 0, 0)  # A ReplyHeader.
            self.send_response(200)
            self.send_header("Content-Length", str(len(header)))
            self.end_headers()
            self.wfile.write(header)
            reply_count += 1

    cluster, standby = start_with_standby(LONG_TIMEOUT, *SMALL_JOURNALS)
    fill_copy(cluster, standby)
    trades = RiskDesk(cluster).export_trades()
    cluster.run_command("down", "--force")
    host, _, port = cluster.nodes["sequencer-0"].http_address.rpartition(":")
    with http.server.HTTPServer((host, int(port)), TrimmedReplica) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            wait_until(lambda: reply_count >= 2, "a reply that the standby has applied")
        finally:
            server.shutdown()
    assert RiskDesk(promote_standby(cluster, standby)[0]).export_trades() == trades


@contextlib.contextmanager
def fail_reads(standby, path):
    """Fail every read of `path` by the running standby."""
    trace_path = standby.directory.with_name("trace")
    trace_path.touch()
    tracer = subprocess.Popen(
        ["strace", "--quiet=all", "--follow-forks", f"--attach={standby.get_pid()}",
         f"--output={trace_path}", "--trace=pread64", "--inject=pread64:error=EIO",
         f"--trace-path={path}"])
    try:
        wait_until(lambda: "INJECTED" in trace_path.read_text(), "a failed read")
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def test_standby_replaces_a_log_that_stays_unreadable(start_with_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT, *SMALL_JOURNALS)
    fill_copy(cluster, standby)
    standby.kill_process()
    path = max(standby.directory.glob("sequencer/state-*.checkpoint"))
    lock = os.open(standby.directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)  # As a promotion does, so that the standby reads nothing yet.
    standby.start_process()
    threading.Thread(target=lambda: wait_until(standby.is_traced) and os.close(lock)).start()
    with fail_reads(standby, path):
        RiskDesk(cluster).run_command("account withdraw 1 1")


def test_intact_copy_verifies_after_a_received_checkpoint(start_with_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT, *SMALL_JOURNALS)
    standby.start_process()
    RiskDesk(cluster).run_command("account kill 1")
    standby.kill_process()
    wait_for_trimmed_logs(cluster, LARGE_ACCOUNT_IDS[0])
    standby.start_process()
    RiskDesk(cluster).run_command("account kill 2")
    assert standby.fetch_metric("standby_received_checkpoints_total") > 0
    run_kestrel("journal", "summary", standby.directory / "sequencer", "--verify")


def test_status_fails_until_the_standby_has_the_changed_config(start_with_standby):
    cluster, standby = start_with_standby(LONG_TIMEOUT)
    standby.start_process()
    standby.wait_until_current()
    cluster.run_command("add-gateway", "--on", cluster.config["hosts"][0]["name"])
    result = run_kestrel("standby", "status", cluster.directory, expected_exit_code=1)
    assert "the standby's cluster.toml differs" in result.stderr
    standby.kill_process()
    standby.copy_cluster_files()
    standby.start_process()
    standby.wait_until_current()
    run_kestrel("standby", "status", cluster.directory)


def test_units_share_the_directory_of_the_generation_markers():
    lines = [line for path in (REPOSITORY_DIRECTORY / "config/systemd").rglob("*") if path.is_file()
             for line in path.read_text().splitlines()]
    assert "ReadWritePaths=/var/tmp" in lines
    assert not any(line.startswith("PrivateTmp") for line in lines)


def test_standby_that_cannot_copy_the_audit_record_is_not_current(start_with_standby):
    cluster, standby = start_with_standby("standby.timeout=1s")
    desk = RiskDesk(cluster)
    standby.start_process()
    standby.wait_until_current()
    shutil.rmtree(standby.directory / "audit")
    desk.run_command("account deposit 2 1", expected_exit_code=2)
    standby.wait_for_state("failing")
    result = run_kestrel("standby", "status", cluster.directory, expected_exit_code=1)
    assert "cannot copy the audit record" in result.stderr
    status, text = cluster.nodes["admin-0"].send_request(
        "POST", "/api/v1/account/withdraw", '{"account_id": 1, "amount": "1", "request_id": "w"}')
    assert status == 503 and "refused without a current standby" in text
