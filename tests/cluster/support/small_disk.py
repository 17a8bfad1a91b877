"""A size-limited tmpfs in a private mount namespace."""

import errno
import os
import pathlib
import subprocess

import pytest

from .cluster import KESTREL

# Root needs no user namespace, and Linux creates none inside a chroot.
NEEDS_USER_NAMESPACE = os.geteuid() != 0


class SmallDisk:
    """Covers `directory` for the nodes that `start_nodes` starts. It ends with its last process."""

    def __init__(self, cluster, directory, size="64m"):
        directory.mkdir(parents=True, exist_ok=True)
        script = f'mount -t tmpfs -o size={size} tmpfs "$0" && echo mounted && exec cat'
        user_options = ["--map-root-user"] if NEEDS_USER_NAMESPACE else []
        self._process = subprocess.Popen(
            ["unshare", *user_options, "--mount", "sh", "-c", script, directory],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._process.stdout.readline() == b"mounted\n", "cannot mount a private tmpfs"
        self.directory = pathlib.Path(f"/proc/{self._process.pid}/root{directory}")  # From outside.
        self._filler_path = self.directory / "filler"
        self._cluster = cluster

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._process.communicate()

    def run_command(self, subcommand, *options):
        """Run a `kestrel cluster` command that sees this disk."""
        user_options = ["--user", "--preserve-credentials"] if NEEDS_USER_NAMESPACE else []
        subprocess.check_call(["nsenter", f"--target={self._process.pid}", *user_options, "--mount",
                               "--root", "--wd", KESTREL, "cluster", subcommand,
                               self._cluster.directory, *options])

    def start_nodes(self):
        self.run_command("up")

    def fill_free_space(self):
        with open(self._filler_path, "wb", buffering=0) as file, pytest.raises(OSError) as error:
            while True:
                file.write(bytes(1 << 20))
        assert error.value.errno == errno.ENOSPC

    def release_space(self):
        self._filler_path.unlink()
