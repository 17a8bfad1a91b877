"""Loopback addresses that stand in for hosts. Each has its own copy of the cluster directory."""

import random
import shutil

from .cluster import Cluster, run_kestrel
from .waiting import TIMEOUT_SECONDS

COPIED_FILE_NAMES = ["cluster.toml", "secrets.toml", "genesis.bin", "credentials.csv"]


def draw_loopback_network():
    return f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"


class Hosts:
    """A running cluster on the hosts `names`. The operator's directory is that of no host."""

    def __init__(self, init_exchange, watch_directory, *settings, names="abc", options=()):
        self._network = draw_loopback_network()
        self._watch_directory = watch_directory
        self.directories = {}
        entries = ",".join(map(self.get_entry, names))
        self.cluster = init_exchange(*settings, options=["--hosts", entries, *options])
        for name in names:
            self.install_host(name)
        self.start_nodes(names)

    def get_entry(self, name):
        return f"{name}={self._network}.{ord(name)}"

    def install_host(self, name):
        self.directories[name] = self.cluster.directory.with_name(f"host-{name}")
        self.directories[name].mkdir()
        for file_name in COPIED_FILE_NAMES:
            shutil.copy(self.cluster.directory / file_name, self.directories[name])
        self._watch_directory(self.directories[name], f"--host={name}")

    def run_command(self, name, subcommand, *options, expected_exit_code=0):
        return run_kestrel("cluster", subcommand, self.directories[name], f"--host={name}",
                           *options, expected_exit_code=expected_exit_code)

    def start_nodes(self, names):
        for timeout in (0, TIMEOUT_SECONDS):
            for name in names:
                self.run_command(name, "up", "--timeout", timeout)

    def apply_config(self, names):
        """Copy the operator's config to the hosts `names`, and apply it there."""
        self.cluster = Cluster(self.cluster.directory)
        for name in names:
            shutil.copy(self.cluster.config_path, self.directories[name])
            self.run_command(name, "reload")
        self.start_nodes({node["host"] for node in self.cluster.config["nodes"]} & set(names))

    def replace_host(self, old_name, new_name):
        """Move the nodes of `old_name` to a new host, as the runbook says."""
        self.cluster.run_command("move", old_name, "--to", self.get_entry(new_name))
        self.install_host(new_name)
        self.apply_config(list(self.directories))

    def start_new_generation(self, names, generation):
        """`names` are the hosts that have nodes."""
        first_name, *other_names = names
        for name in names:
            self.run_command(name, "down")
        self.run_command(first_name, "new-generation", "--accept-data-loss",
                         f"--generation={generation}",
                         *(f"--source={path}" for name in names
                           for path in self.directories[name].glob("data/sequencer-*")
                           if "generation" not in path.name))
        genesis_path = shutil.copy(self.directories[first_name] / "genesis.bin",
                                   self.cluster.directory)
        for name in other_names:
            self.run_command(name, "new-generation", "--accept-data-loss", "--genesis",
                             genesis_path)
        self.start_nodes(names)
