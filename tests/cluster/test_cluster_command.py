"""Tests `kestrel cluster` with real nodes."""

import json
import os
import pathlib
import select
import signal
import subprocess
import tomllib

import pytest

KESTREL = pathlib.Path(__file__).parents[2] / "build/release/kestrel"


@pytest.fixture
def run_cluster_command(tmp_path):
    def run_command(subcommand, *options):
        return subprocess.check_output([KESTREL, "cluster", subcommand, tmp_path, *options])

    yield run_command
    run_command("down", "--force")


def fetch_running_nodes(run_cluster_command):
    nodes = json.loads(run_cluster_command("status", "--json"))["nodes"]
    return [node for node in nodes if node["pid"]]


def kill_process(pid):
    descriptor = os.pidfd_open(pid)
    signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    select.select([descriptor], [], [])
    os.close(descriptor)


@pytest.mark.parametrize("is_killed", [False, True])
def test_down_leaves_nothing_and_the_cluster_restarts(run_cluster_command, tmp_path, is_killed):
    run_cluster_command("init", "--random-loopback")
    prefix = tomllib.loads((tmp_path / "cluster.toml").read_text())["shared_memory_prefix"]
    run_cluster_command("up")
    assert list(pathlib.Path("/dev/shm").glob(f"{prefix}*"))
    if is_killed:
        for node in fetch_running_nodes(run_cluster_command):
            kill_process(node["pid"])

    run_cluster_command("down")
    assert not fetch_running_nodes(run_cluster_command)
    assert not list(pathlib.Path("/dev/shm").glob(f"{prefix}*"))

    run_cluster_command("up")
    states = [node["state"] for node in fetch_running_nodes(run_cluster_command)]
    assert states.count("leader") == 3


def test_host_option_selects_the_nodes_of_one_host(run_cluster_command):
    def fetch_running_hosts():
        return {node["host"] for node in fetch_running_nodes(run_cluster_command)}

    run_cluster_command("init", "--hosts", "a=127.0.9.1,b=127.0.9.2,c=127.0.9.3")
    run_cluster_command("up", "--host", "a", "--timeout", "0")
    assert fetch_running_hosts() == {"a"}
    run_cluster_command("up")
    run_cluster_command("down", "--host", "b")
    assert fetch_running_hosts() == {"a", "c"}
    run_cluster_command("up", "--host", "b")
    assert fetch_running_hosts() == {"a", "b", "c"}
