"""Access to a cluster through the `kestrel` command and the documented HTTP endpoints."""

import http.client
import json
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Any

Node = dict[str, Any]  # An entry of `kestrel cluster status --json`.
TIMEOUT_SECONDS = 120
SECONDS_PER_UNIT = {"s": 1, "ms": 1e-3, "us": 1e-6, "ns": 1e-9}


class Cluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.config = tomllib.loads((directory / "cluster.toml").read_text())
        secrets = tomllib.loads((directory / self.config["secrets_path"]).read_text())
        self._headers = {"Authorization": f"Bearer {secrets['admin_token']}"}
        self.nodes = self.fetch_nodes()

    def get_seconds(self, section: str, key: str) -> float:
        duration = self.config[section][key]
        number = duration.rstrip("mnsu")
        return float(number) * SECONDS_PER_UNIT[duration[len(number):]]

    def run_command(self, *arguments: object, check: bool = True) -> str:
        return subprocess.run([self.executable, *map(str, arguments)], check=check, text=True,
                              stdout=subprocess.PIPE).stdout

    def fetch_nodes(self) -> list[Node]:
        status = self.run_command("cluster", "status", self.directory, "--json", check=False)
        return list(json.loads(status)["nodes"])

    def get_nodes(self, role: str) -> list[Node]:
        """Return addresses only: use `fetch_nodes` for a current pid or state."""
        return [node for node in self.nodes if node["role"] == role]

    def wait_for_first_replicas(self) -> list[str]:
        """Wait until replica 0 leads each group, and return those that do not at the timeout."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            names = [node["name"] for node in self.fetch_nodes()
                     if node["replica"] == 0 and node["state"] != "leader"]
            if not names or time.monotonic() > deadline:
                return names
            time.sleep(0.5)

    def start_nodes(self) -> None:
        """Start the missing nodes, and wait until all are healthy."""
        self.run_command("cluster", "up", self.directory, "--timeout", TIMEOUT_SECONDS)

    def kill_nodes(self) -> None:
        """Kill every node and remove the markers, as a power loss does."""
        self.run_command("cluster", "down", self.directory, "--force")

    def send_request(self, node: Node, method: str, path: str, body: object) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(node["http_address"], timeout=10)
        try:
            connection.request(method, path, json.dumps(body), self._headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()
