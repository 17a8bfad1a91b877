#!/usr/bin/env python3
"""Runs the risk desk's commands on a large cluster, and prints what each costs other clients.

`--scale 1` has 999,000 accounts, 12,000 instruments, about 10 million resting orders and 9,990
sessions. Each line has the command's time, a bystander's longest round trip, and the event loops
that stalled for over 10 ms. Exits with 1 if a session closes or an election starts. Arguments after
`--` go to `kestrel cluster init`. It needs PYTHONPATH=clients/python.
"""

import argparse
import collections
import csv
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time

import kestrel_client as kestrel

SHARD_COUNT = 100  # Shard 0 of the logins rests the orders, and shard 1 holds the sessions.
FILL_RATE = 300_000
SESSION_RATE = 1_000
FILL_REQUESTS_PER_ORDER = 2
SETTLE_SECONDS = 0.5  # A command's effects can follow its answer.
# A client whose connection closes resumes its session, or takes its account over again.
FAILURE_METRICS = ("gateway_resumes_total", "gateway_takeovers_total",
                   "replication_elections_won_total")

COMMANDS = """\
account list --limit 100
account top
firm create other
firm show default
account set-firm 50 other
account set-mode 50 net
account set-position-limit 50 --max-long 1000000
account kill 50
account reinstate 50
account import {directory}/update.csv --update
login create NEW 50
login sessions
instrument add NEW 0.01 100
instrument list
market prices
market set-rules --market-collar-bps 500
market halt
market resume
market call
market uncross
firm suspend default
firm reinstate default
day end --current
day start --day-number 2""".splitlines()


class Cluster:
    def __init__(self, executable: str, directory: pathlib.Path) -> None:
        self.executable = executable
        self.directory = directory

    def start_command(self, *arguments: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen([self.executable, *map(str, arguments)], stdout=subprocess.DEVNULL,
                                env=os.environ | {"KESTREL_CONFIG": str(self.directory)})

    def start_load(self, shard_index: int, rate: int,
                   *arguments: object) -> subprocess.Popen[bytes]:
        return self.start_command(
            "bench", "--config", self.directory, "--yes", "--warmup", 0, "--rate",
            rate * SHARD_COUNT, "--shard", f"{shard_index}/{SHARD_COUNT}", *arguments)

    def run_cluster_command(self, name: str, *arguments: object) -> bytes:
        return subprocess.check_output(
            [self.executable, "cluster", name, self.directory, *map(str, arguments)])

    def fetch_metric(self, name: str) -> collections.Counter[str]:
        """Return its sum for each role."""
        sums = collections.Counter[str]()
        status = subprocess.run([self.executable, "cluster", "status", self.directory, "--json"],
                                stdout=subprocess.PIPE)  # It fails while a node lags.
        for node in json.loads(status.stdout)["nodes"]:
            sums[node["role"]] += node.get("metrics", {}).get(name, 0)
        return sums

    def connect_client(self, account_id: int) -> kestrel.Client:
        address = json.loads(self.run_cluster_command("status", "--json"))["nodes"][0]["address"]
        with (self.directory / "credentials.csv").open() as file:
            row = next(row for row in csv.DictReader(file) if row["account_ids"] == str(account_id))
        return kestrel.Client([address], row["username"], row["password"])


def measure_round_trip(client: kestrel.Client) -> float:
    """Return the seconds until an order that cannot trade is answered."""
    client.wait_until_ready(timeout=60)
    start_time = time.monotonic()
    client.enter_order("SYM000", kestrel.Side.BUY, 1, kestrel.parse_price("90"),
                       time_in_force=kestrel.TimeInForce.IMMEDIATE_OR_CANCEL)
    answer_types = (kestrel.Accepted, kestrel.Rejected, kestrel.OrderResolution)
    while not any(isinstance(event, answer_types) for event in client.poll_events(timeout=1)):
        pass
    return time.monotonic() - start_time


def measure_command(cluster: Cluster, client: kestrel.Client, command: str) -> None:
    stall_counts = cluster.fetch_metric("loop_stalls_total")
    start_time = end_time = time.monotonic()
    process = cluster.start_command(*command.format(directory=cluster.directory).split())
    max_round_trip = 0.0
    while time.monotonic() < end_time + SETTLE_SECONDS:
        max_round_trip = max(max_round_trip, measure_round_trip(client))
        time.sleep(0.002)
        end_time = time.monotonic() if process.poll() is None else end_time
    if process.wait() != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    stall_counts = cluster.fetch_metric("loop_stalls_total") - stall_counts
    print(" ".join(command.split()[:2]), f"{end_time - start_time:.1f} s",
          f"{max_round_trip * 1000:.0f} ms",
          *(f"{role}={count}" for role, count in stall_counts.items()), flush=True)


def measure_cluster(cluster: Cluster, account_count: int, order_count: int) -> bool:
    """Return whether every session and leader has stayed."""
    if cluster.start_load(0, FILL_RATE, "--workload", "deep-book", "--duration",
                          FILL_REQUESTS_PER_ORDER * order_count / FILL_RATE).wait() != 0:
        raise RuntimeError("`kestrel bench` could not fill the books")
    approved_count = cluster.fetch_metric("gateway_orders_approved_total").total()
    load = cluster.start_load(1, SESSION_RATE, "--sessions", "per-account", "--duration", 3600)
    try:
        while cluster.fetch_metric("gateway_orders_approved_total").total() == approved_count:
            if load.poll() is not None:
                raise RuntimeError("`kestrel bench` could not open the sessions")
            time.sleep(0.5)
        print(cluster.fetch_metric("engine_open_orders").total() // 3, "resting orders")
        with cluster.connect_client(account_count) as client:
            initial_counts = {name: cluster.fetch_metric(name).total() for name in FAILURE_METRICS}
            for command in COMMANDS:
                measure_command(cluster, client, command)
            increases = {name: cluster.fetch_metric(name).total() - count
                         for name, count in initial_counts.items()}
    finally:
        load.kill()
        load.wait()
    print(*(f"{name}={count}" for name, count in increases.items()))
    return not any(increases.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel", default="build/release/kestrel")
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("init_arguments", nargs="*")
    options = parser.parse_args()
    account_count = round(999_000 * options.scale)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.kestrel, pathlib.Path(directory) / "cluster")
        cluster.run_cluster_command("init", "--durability", "replicated", "--account-count",
                                    account_count, "--instrument-count",
                                    round(12_000 * options.scale), *options.init_arguments)
        (cluster.directory / "update.csv").write_text("account_id,balance\n" + "".join(
            f"{account_id},2000000\n" for account_id in range(1, account_count // 3)))
        try:
            cluster.run_cluster_command("up")
            return 0 if measure_cluster(cluster, account_count, round(1e7 * options.scale)) else 1
        finally:
            cluster.run_cluster_command("down")


if __name__ == "__main__":
    sys.exit(main())
