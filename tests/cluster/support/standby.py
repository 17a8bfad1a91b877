"""Runs a cluster's standby process, and promotes it."""

import contextlib
import dataclasses
import json
import pathlib
import re
import shutil
import signal
import subprocess
import urllib.request

from .cluster import KESTREL, Cluster, run_kestrel
from .hosts import COPIED_FILE_NAMES
from .risk_desk import RiskDesk
from .session import open_session
from .waiting import TIMEOUT_SECONDS, wait_until

FENCE_OPTION = "--old-site-is-fenced"
LONG_TIMEOUT = "standby.timeout=600s"


def roll_day(desk):
    desk.end_day()
    desk.start_day()


def wait_for_trimmed_logs(cluster, account_id):
    """Trade until every replica has removed each log segment that it has now."""
    paths = list(cluster.directory.glob("data/sequencer-?/log-*"))
    session = open_session(cluster, account_id)
    while any(path.exists() for path in paths):
        session.fill_sequencer_log(1400)


@dataclasses.dataclass
class LossStatement:
    last_sequence: int
    void_match_ranges: list[range]

    @classmethod
    def parse(cls, text: str) -> "LossStatement":
        [sequence] = re.findall(r"survives through sequence (\d+)", text)
        return cls(int(sequence), [range(int(first), int(last) + 1) for first, last
                                   in re.findall(r"match numbers (\d+) to (\d+) are void", text)])

    def is_void_match(self, match_number: int) -> bool:
        return any(match_number in numbers for numbers in self.void_match_ranges)


class Standby(contextlib.AbstractContextManager["Standby"]):
    """Its process ends with the context, and with the thread that started it."""

    def __init__(self, cluster: Cluster, directory: pathlib.Path) -> None:
        self.directory = directory
        self._cluster = cluster
        self._process: subprocess.Popen[bytes] | None = None
        directory.mkdir()
        self.copy_cluster_files()

    def __exit__(self, *_: object) -> None:
        self.kill_process()

    def copy_cluster_files(self) -> None:
        for name in COPIED_FILE_NAMES:
            shutil.copy(self._cluster.directory / name, self.directory)

    def start_process(self) -> None:
        with open(self.directory.with_suffix(".log"), "a") as log:
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", KESTREL, "standby", "run", self.directory],
                stderr=log)
        wait_until(self._fetch_status, "the standby's status")

    def kill_process(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def get_pid(self) -> int:
        assert self._process
        return self._process.pid

    def is_traced(self) -> bool:
        """Return whether a tracer has attached to every thread."""
        return all("TracerPid:\t0\n" not in path.read_text()
                   for path in pathlib.Path(f"/proc/{self.get_pid()}/task").glob("*/status"))

    def send_signal(self, signal_number: signal.Signals) -> None:
        assert self._process
        self._process.send_signal(signal_number)

    def fetch_metric(self, name: str) -> int:
        return int(wait_until(self._fetch_status, "the standby's status")["metrics"][name])

    def wait_for_state(self, state: str) -> None:
        wait_until(lambda: self._fetch_status().get("state") == state, f"the state {state}")

    def wait_until_current(self) -> None:
        sequence = RiskDesk(self._cluster).fetch_last_sequence()
        wait_until(lambda: self.fetch_metric("standby_synced_sequence") >= sequence,
                   f"the standby to sync sequence {sequence}")
        self.wait_for_state("following")

    def run_promotion(self, directory: pathlib.Path, host_entries: list[str], *options: str,
                      expected_exit_code: int = 0) -> subprocess.CompletedProcess[str]:
        return run_kestrel("standby", "promote", self.directory, directory, "--hosts",
                           ",".join(host_entries), *options, expected_exit_code=expected_exit_code)

    def _fetch_status(self) -> dict:
        """Return an empty dictionary if the process does not listen yet."""
        assert self._process and self._process.poll() is None, "the standby has exited"
        url = "http://{address}:{port}/status".format(**self._cluster.config["standby"])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
                return json.load(response)
        except OSError:
            return {}
