#!/usr/bin/env python3
"""Times the Python client on a small cluster: it rests orders, logs in again and cancels them.

It needs PYTHONPATH=clients/python.
"""

import argparse
import csv
import json
import pathlib
import subprocess
import tempfile
import time

import kestrel_client as kestrel

BATCH_SIZE = 500
PRICE = kestrel.parse_price("1")


def wait_for_events(client: kestrel.Client, event_type: type, count: int) -> None:
    while count > 0:
        events = client.poll_events(timeout=10)
        if not events or any(isinstance(event, kestrel.Rejected) for event in events):
            raise RuntimeError(f"{count} {event_type.__name__} are missing after {events[-1:]}")
        count -= sum(isinstance(event, event_type) for event in events)


def measure_client(login: tuple[list[str], str, str], order_count: int) -> None:
    with kestrel.Client(*login) as client:
        start_time = time.monotonic()
        for _ in range(order_count // BATCH_SIZE):
            with client.batch_requests():
                for _ in range(BATCH_SIZE):
                    client.enter_order("AAA", kestrel.Side.BUY, 1, PRICE)
            wait_for_events(client, kestrel.Accepted, BATCH_SIZE)
        rate = order_count / (time.monotonic() - start_time)
        print(f"{order_count} orders: {rate:.0f} accepted a second", flush=True)
    start_time = time.monotonic()
    with kestrel.Client(*login) as client:
        login_time = time.monotonic()
        client.cancel_orders()
        wait_for_events(client, kestrel.Canceled, order_count)
        cancel_seconds = time.monotonic() - login_time
        print(f"login {login_time - start_time:.2f} s, cancel {cancel_seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel", default="build/release/kestrel")
    parser.add_argument("order_counts", type=int, nargs="*", default=[20_000, 200_000],
                        help=f"multiples of {BATCH_SIZE}")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        cluster = directory / "cluster"

        def run_cluster_command(name: str, *arguments: str | pathlib.Path) -> bytes:
            return subprocess.check_output([options.kestrel, "cluster", name, cluster, *arguments])

        (directory / "accounts.csv").write_text("account_id,balance\n1,100000000\n")
        (directory / "instruments.csv").write_text("symbol,tick_size,reference_price\nAAA,0.01,1\n")
        run_cluster_command("init", "--profile", "small", "--durability", "replicated",
                            "--accounts", directory / "accounts.csv",
                            "--instruments", directory / "instruments.csv")
        try:
            run_cluster_command("up")
            address = json.loads(run_cluster_command("status", "--json"))["nodes"][0]["address"]
            with (cluster / "credentials.csv").open() as file:
                row = next(csv.DictReader(file))
            for order_count in options.order_counts:
                measure_client(([address], row["username"], row["password"]), order_count)
        finally:
            run_cluster_command("down")


if __name__ == "__main__":
    main()
