"""Faults for a cluster that the audit started itself."""

import os
import random
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from .cluster import Cluster, Node
from .record import Recorder

FAULT_SECONDS = 2
SECONDS_PER_UNIT = {"s": 1, "ms": 1e-3, "us": 1e-6, "ns": 1e-9}


def parse_seconds(duration: str) -> float:
    number = duration.rstrip("mnsu")
    return float(number) * SECONDS_PER_UNIT[duration[len(number):]]


class FaultInjector:
    def __init__(self, cluster: Cluster, recorder: Recorder, addresses: list[str],
                 seed: float) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._addresses = addresses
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

    def _pause_node(self, role: str) -> None:
        pid = self._select_node(role)["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        os.kill(pid, signal.SIGCONT)

    def _partition_node(self, role: str) -> None:
        node = self._select_node(role)
        drops_input, drops_output = self._generator.choice([(1, 1), (1, 0), (0, 1)])
        peers = [peer for peer in self._cluster.nodes if peer["name"] != node["name"]]
        with self._apply_rule([node], drop=drops_input):
            with self._apply_rule(peers, sources=[node["name"]], drop=drops_output):
                time.sleep(FAULT_SECONDS)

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

    def _delay_snapshots(self) -> None:
        with self._apply_rule(self._cluster.get_nodes("account-service"),
                              kinds=["stream", "retransmit_reply"], delay_ms=400):
            time.sleep(FAULT_SECONDS)

    def _open_stream_gap(self) -> None:
        """Lose the stream until the gateway must know it, then restore all but retransmits."""
        node = self._select_node("gateway")
        with self._apply_rule([node], kinds=["stream", "retransmit_reply"], drop=1):
            time.sleep(parse_seconds(self._cluster.config["stream"]["silence_timeout"]) + 0.5)
            self._recorder.add_event("gap_start", address=node["address"])
            time.sleep(0.5)
            with self._apply_rule([node], kinds=["retransmit_reply", "reference_reply"], drop=1):
                time.sleep(1)
                self._recorder.add_event("gap_end", address=node["address"])
