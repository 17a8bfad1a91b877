"""Faults for a cluster that the audit started itself."""

import os
import random
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

from .cluster import Cluster, Node
from .record import Recorder
from .session import Login, Session

FAULT_SECONDS = 2
RECOVERY_COUNTER_NAMES = ["stream_resets_total", "replication_installed_checkpoints_total",
                          "trade_journal_backfilled_events_total", "trade_journal_repairs_total"]


class FaultInjector:
    def __init__(self, cluster: Cluster, recorder: Recorder, addresses: list[str],
                 idle_login: Login, seed: float) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._addresses = addresses
        self._idle_login = idle_login
        self._generator = random.Random(seed)
        self._node_names = self._fetch_node_names()
        self.faults: dict[str, Callable[[], None]] = {
            "cluster-kill": self._kill_cluster,
            "datagram-loss": self._degrade_network,
            "stream-gap": self._open_stream_gap,
            "stale-snapshot": self._delay_snapshots,
            "account-service-kill": partial(self._kill_node, "account-service"),
            "account-service-empty-disk": partial(self._delete_disk, "account-service"),
            "admin-kill": partial(self._kill_node, "admin"),
            "admin-empty-disk": partial(self._delete_disk, "admin"),
            "gateway-long-pause": partial(self._pause_node, "gateway",
                                          cluster.get_seconds("channel", "timeout") + 1),
            "control-delay": self._delay_controls,
            "gateway-isolation": self._isolate_gateway,
            "sequencer-every-disk": self._replace_sequencer_disks,
            "sequencer-corrupt-trades": self._corrupt_trade_journal,
        }
        for role in ("gateway", "engine", "sequencer"):
            self.faults[f"{role}-kill"] = partial(self._kill_node, role)
            self.faults[f"{role}-pause"] = partial(self._pause_node, role)
            self.faults[f"{role}-partition"] = partial(self._partition_node, role)
        for role in ("engine", "sequencer"):
            self.faults[f"{role}-empty-disk"] = partial(self._delete_disk, role)
            self.faults[f"{role}-old-disk"] = partial(self._restore_old_disk, role)

    def run_faults(self, names: list[str], duration_seconds: float | None) -> None:
        """Run `names` in a random order: once each, or repeatedly for `duration_seconds`."""
        start_time = time.monotonic()
        while True:
            for name in self._generator.sample(names, len(names)):
                time.sleep(self._generator.uniform(0.7, 1.5))
                if duration_seconds and time.monotonic() > start_time + duration_seconds:
                    return
                self._recorder.add_event("fault", name=name)
                self.faults[name]()
                self._restart_nodes()
                self._recorder.add_event("recovery", name=name)
            if not duration_seconds:
                return time.sleep(1)

    def record_crashes(self) -> None:
        """Record the nodes that have exited without a kill, which a restart would hide."""
        pids = self._node_names.keys() - self._fetch_node_names().keys()
        self._recorder.add_event("crashes", names=[self._node_names[pid] for pid in pids])

    def _fetch_node_names(self) -> dict[int, str]:
        return {node["pid"]: node["name"] for node in self._cluster.fetch_nodes()}

    def _restart_nodes(self) -> None:
        self.record_crashes()
        self._cluster.start_nodes()
        self._node_names = self._fetch_node_names()
        self._record_recovery_counters()

    def _record_recovery_counters(self) -> None:
        """Record which recovery paths each process has taken. No rule reads these counts."""
        self._recorder.add_event("counters", values=[
            (node["pid"], name, node["metrics"][name]) for node in self._cluster.fetch_nodes()
            for name in RECOVERY_COUNTER_NAMES if node["metrics"].get(name)])

    def _kill_processes(self, nodes: list[Node]) -> None:
        descriptors = [os.pidfd_open(node["pid"]) for node in nodes]
        for node, descriptor in zip(nodes, descriptors):
            del self._node_names[node["pid"]]
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)

    def _select_node(self, role: str) -> Node:
        """Return a gateway that the audit uses, or a random node, with leaders weighted twice."""
        nodes = [node for node in self._cluster.fetch_nodes() if node["role"] == role]
        nodes = [node for node in nodes if node["address"] in self._addresses] or nodes
        weights = [2 if node["state"] == "leader" else 1 for node in nodes]
        [node] = self._generator.choices(nodes, weights)
        self._recorder.add_event("target", name=node["name"], state=node["state"])
        return node

    @contextmanager
    def _apply_rule(self, nodes: list[Node], **rule: object) -> Iterator[None]:
        def set_rules(rules: list[dict[str, object]]) -> None:
            for node in nodes:
                body = {"seed": self._generator.randrange(2**31), "rules": rules}
                status, text = self._cluster.send_request(node, "PUT", "/faults", body)
                if status >= 300:
                    raise RuntimeError(f"{node['name']} refused {body}: {status} {text!r}")

        set_rules([rule])
        yield
        set_rules([])

    def _kill_node(self, role: str) -> None:
        self._kill_processes([self._select_node(role)])
        time.sleep(self._generator.uniform(0, 1))

    def _pause_node(self, role: str, pause_seconds: float = FAULT_SECONDS) -> None:
        pid = self._select_node(role)["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(pause_seconds)
        os.kill(pid, signal.SIGCONT)

    def _partition_node(self, role: str) -> None:
        node = self._select_node(role)
        drops_input, drops_output = self._generator.choice([(1, 1), (1, 0), (0, 1)])
        peers = [peer for peer in self._cluster.nodes if peer["name"] != node["name"]]
        with self._apply_rule([node], drop=drops_input):
            with self._apply_rule(peers, sources=[node["name"]], drop=drops_output):
                time.sleep(FAULT_SECONDS)

    def _isolate_gateway(self) -> None:
        """Drop a gateway's input, and record whether it closes a session and then a new login."""
        node = self._select_node("gateway")
        isolation_seconds = max(2 * self._cluster.get_seconds("stream", "silence_timeout"),
                                5 * self._cluster.get_seconds("channel", "heartbeat_interval"))
        sessions = [Session(self._recorder, self._idle_login, node["address"]) for _ in range(2)]
        with closing(sessions[0]), closing(sessions[1]):
            sessions[0].connect()
            was_open = not sessions[0].wait_for_close(0.3)
            with self._apply_rule([node], drop=1):
                is_closed = sessions[0].wait_for_close(isolation_seconds + FAULT_SECONDS)
                sessions[1].connect()
                is_refused = sessions[1].wait_for_close(FAULT_SECONDS) and not sessions[1].name
        self._recorder.add_event("isolation", was_open=was_open, is_closed=is_closed,
                                 is_refused=is_refused)

    def _replace_sequencer_disks(self) -> None:
        """Delete each replica's data as soon as the previous replica is healthy again."""
        for node in self._cluster.fetch_nodes():
            if node["role"] == "sequencer":
                self._restart_nodes()
                self._remove_files(node)

    def _corrupt_trade_journal(self) -> None:
        """Invert one written byte of a running replica's oldest segment."""
        directory = Path(self._select_node("sequencer")["data_directory"])
        path = min([*directory.glob("trades.*.segment"), *directory.glob("trades.*.open")])
        data = path.read_bytes().rstrip(b"\0")
        offset = self._generator.randrange(len(data))
        self._recorder.add_event("corruption", path=str(path), offset=offset)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([data[offset] ^ 0xFF]), offset)

    def _delete_disk(self, role: str) -> None:
        self._remove_files(self._select_node(role))

    def _restore_old_disk(self, role: str) -> None:
        node = self._select_node(role)
        copy_directory = self._cluster.directory / "old-disk"
        self._kill_processes([node])
        subprocess.run(["cp", "-a", node["data_directory"], copy_directory], check=True)
        self._restart_nodes()
        time.sleep(0.5)
        [node] = [peer for peer in self._cluster.fetch_nodes() if peer["name"] == node["name"]]
        self._remove_files(node)
        copy_directory.rename(node["data_directory"])

    def _remove_files(self, node: Node) -> None:
        """Kill `node` and delete its data. Half of the time its marker goes too, as in a reboot."""
        self._kill_processes([node])
        shutil.rmtree(node["data_directory"])
        [entry] = [item for item in self._cluster.config["nodes"] if item["name"] == node["name"]]
        if self._generator.random() < 0.5 and "marker_path" in entry:
            (self._cluster.directory / entry["marker_path"]).unlink(missing_ok=True)

    def _kill_cluster(self) -> None:
        self._kill_processes(self._cluster.fetch_nodes())
        if self._cluster.config["replication"]["durability"] == "fsync":
            self._cluster.kill_nodes()

    def _degrade_network(self) -> None:
        with self._apply_rule(self._cluster.nodes, drop=0.05, duplicate=0.05, reorder=0.05,
                              corrupt=0.01):
            time.sleep(FAULT_SECONDS)

    def _delay_controls(self) -> None:
        """Cut an engine off from the sequencer, so that kills and other controls stay pending."""
        engine_id = self._generator.choice(self._cluster.get_nodes("engine"))["id"]
        nodes = [node for node in self._cluster.get_nodes("engine") if node["id"] == engine_id]
        with self._apply_rule(nodes, sources=["sequencer"], drop=1):
            time.sleep(FAULT_SECONDS)

    def _delay_snapshots(self) -> None:
        with self._apply_rule(self._cluster.get_nodes("account-service"),
                              kinds=["stream", "retransmit_reply"], delay_ms=400):
            time.sleep(FAULT_SECONDS)

    def _open_stream_gap(self) -> None:
        """Lose the stream until the gateway must know it, then restore all but retransmits."""
        node = self._select_node("gateway")
        with self._apply_rule([node], kinds=["stream", "retransmit_reply"], drop=1):
            time.sleep(self._cluster.get_seconds("stream", "silence_timeout") + 0.5)
            self._recorder.add_event("gap_start", address=node["address"])
            time.sleep(0.5)
            with self._apply_rule([node], kinds=["retransmit_reply", "reference_reply"], drop=1):
                time.sleep(1)
                self._recorder.add_event("gap_end", address=node["address"])
