"""Controls a cluster through the `kestrel` command, signals and the nodes' HTTP endpoints."""

import csv
import hashlib
import http.client
import json
import os
import pathlib
import select
import signal
import subprocess
import tomllib

from .waiting import TIMEOUT_SECONDS, wait_until

REPOSITORY_DIRECTORY = pathlib.Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("KESTREL_BUILD_DIRECTORY", "build/release")
KESTREL = BUILD_DIRECTORY / "kestrel"
STREAM_KINDS = ["stream", "retransmit_reply"]  # The datagrams that advance a node's trade stream.


def run_program(*arguments, expected_exit_code=0, **options):
    """Return the CompletedProcess, with text output. `options` are those of subprocess.run."""
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True,
                            timeout=3 * TIMEOUT_SECONDS, **options)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result


def run_kestrel(*arguments, **options):
    return run_program(KESTREL, *arguments, **options)


class Node:
    def __init__(self, cluster, config, address):
        self.name = config["name"]
        self.http_address = f"{address}:{config['http_port']}"
        self.udp_address = (address, config["udp_port"])
        self.client_address = f"{address}:{config.get('client_port')}"
        self.data_directory = cluster.directory / "data" / self.name
        self.log_path = cluster.directory / "logs" / f"{self.name}.log"
        self._cluster = cluster

    def send_request(self, method, path, body=None, token=None):
        """Return the HTTP status and the body, which is text unless its type is binary.

        `token` defaults to the one that `path` needs.
        """
        token = token or (self._cluster.node_token if path.startswith("/internal/")
                          else self._cluster.admin_token)
        headers = {"Authorization": f"Bearer {token}"}
        connection = http.client.HTTPConnection(self.http_address, timeout=TIMEOUT_SECONDS)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            is_binary = response.getheader("Content-Type") == "application/octet-stream"
            return response.status, response.read() if is_binary else response.read().decode()
        finally:
            connection.close()

    def fetch_status(self):
        return json.loads(self.send_request("GET", "/status")[1])

    def fetch_metric(self, name):
        return self.fetch_status()["metrics"][name]

    def wait_for_metric(self, name, minimum=1):
        wait_until(lambda: self.fetch_metric(name) >= minimum, f"{self.name} {name} >= {minimum}")

    def set_fault_rules(self, *rules):
        """Replace the rules for inbound datagrams. No argument clears them."""
        status, text = self.send_request("PUT", "/faults", json.dumps({"seed": 1, "rules": rules}))
        assert status == 200, text

    def read_log_messages(self):
        complete_lines = self.log_path.read_text().split("\n")[:-1]
        return [json.loads(line)["message"] for line in complete_lines]

    def wait_for_log_message(self, text):
        """Return the first message that contains `text`."""
        return wait_until(lambda: [line for line in self.read_log_messages() if text in line],
                          f"{self.name} to log {text!r}")[0]

    def read_pid(self):
        return int((self._cluster.directory / "run" / f"{self.name}.pid").read_text())

    def send_signal(self, signal_number):
        os.kill(self.read_pid(), signal_number)

    def pause(self):
        self.send_signal(signal.SIGSTOP)
        status_path = pathlib.Path(f"/proc/{self.read_pid()}/status")
        wait_until(lambda: "State:\tT" in status_path.read_text(), f"{self.name} to pause")

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def kill(self):
        kill_nodes([self])


def kill_nodes(nodes, signal_number=signal.SIGKILL):
    """Signal all `nodes`, then wait until they have exited."""
    descriptors = [os.pidfd_open(node.read_pid()) for node in nodes]
    for descriptor in descriptors:
        signal.pidfd_send_signal(descriptor, signal_number)
    for descriptor in descriptors:
        poller = select.poll()  # select.select fails for a descriptor above 1023.
        poller.register(descriptor, select.POLLIN)
        assert poller.poll(TIMEOUT_SECONDS * 1000), "a node did not exit"
        os.close(descriptor)


class Cluster:
    """An initialized cluster directory."""

    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.config = tomllib.loads(self.config_path.read_text())
        self.load_secrets()
        with open(directory / "credentials.csv", newline="") as file:
            self.passwords = {row["username"]: row["password"] for row in csv.DictReader(file)}
        addresses = {host["name"]: host["address"] for host in self.config["hosts"]}
        self.nodes = {config["name"]: Node(self, config, addresses[config["host"]])
                      for config in self.config["nodes"]}
        self.gateways = self.get_nodes("gateway")
        self.gateway_addresses = [gateway.client_address for gateway in self.gateways]

    def load_secrets(self):
        config = tomllib.loads(self.config_path.read_text())
        secrets_path = config.get("secrets_path", "secrets.toml")
        self.secrets = tomllib.loads((self.directory / secrets_path).read_text())
        self.admin_token = self.secrets["admin_token"]
        cluster_key = bytes.fromhex(self.secrets["cluster_key"])
        self.node_token = hashlib.blake2b(b"node token", digest_size=32,
                                          key=cluster_key).hexdigest()

    def get_nodes(self, prefix):
        """Return the nodes of a role ("engine") or of a group ("engine-0")."""
        return [node for name, node in self.nodes.items() if name.startswith(f"{prefix}-")]

    def rotate_admin_token(self, node_name):
        """Change the token, and restart only the node `node_name` with it."""
        secrets_path = self.directory / "secrets.toml"
        old_token, self.admin_token = self.admin_token, self.admin_token[::-1]
        secrets_path.write_text(secrets_path.read_text().replace(old_token, self.admin_token))
        self.nodes[node_name].kill()
        self.start_nodes()

    def set_fault_rules(self, prefix, *rules):
        for node in self.get_nodes(prefix):
            node.set_fault_rules(*rules)

    def fetch_metrics(self, prefix, name):
        return [node.fetch_metric(name) for node in self.get_nodes(prefix)]

    def run_command(self, subcommand, *options):
        output = run_kestrel("cluster", subcommand, self.directory, *options).stdout
        if subcommand == "restore":
            self.load_secrets()
        return output

    def start_nodes(self, timeout=TIMEOUT_SECONDS):
        """Start the nodes that are not running, and wait for their health.

        If `timeout` is 0, wait only until each running node answers status requests.
        """
        self.run_command("up", "--timeout", timeout)
        if timeout == 0:
            wait_until(lambda: all(node["state"] != "unresponsive"
                                   for node in self.fetch_running_nodes()), "each node's status")

    def fetch_running_nodes(self):
        """Return the entries of `cluster status --json` that have a process."""
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        return [node for node in nodes if node["pid"]]

    def find_leader(self, group):
        """Wait for the only leader of `group`, such as "sequencer" or "engine-0"."""
        def find_only_leader():
            names = [node["name"] for node in self.fetch_running_nodes()
                     if node["name"].startswith(f"{group}-") and node["state"] == "leader"]
            return len(names) == 1 and self.nodes[names[0]]

        return wait_until(find_only_leader, f"a leader of {group}")

    def list_shared_memory_files(self):
        return list(pathlib.Path("/dev/shm").glob(f"{self.config['shared_memory_prefix']}*"))
