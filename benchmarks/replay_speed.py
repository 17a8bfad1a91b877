#!/usr/bin/env python3
"""Fills a journal, then times a plain login and the export of the busiest account, and of all.

It needs PYTHONPATH=clients/python. Arguments after `--` go to each `kestrel bench`.
"""

import argparse
import collections
import csv
import json
import pathlib
import socket
import subprocess
import tempfile
import time

from kestrel_client import messages, ouch, soup
from kestrel_client.connection import resolve_address


def time_export(kestrel: str, directory: pathlib.Path, *arguments: str) -> tuple[float, list[str]]:
    """Return the seconds that the export took, and the account id of each row."""
    with tempfile.TemporaryFile("w+") as output:
        start_time = time.monotonic()
        subprocess.run([kestrel, "trades", "export", "--config", directory, *arguments],
                       stdout=output, check=True)
        seconds = time.monotonic() - start_time
        output.seek(0)
        return seconds, [line.split(",", 3)[2] for line in output][1:]


def time_login(address: str, username: str, password: str) -> tuple[float, int]:
    """Return the seconds until the end marker, and the number of executions before it."""
    chunks = []
    with socket.create_connection(resolve_address(address)) as connection:
        start_time = end_time = time.monotonic()
        connection.sendall(soup.encode_login_request(username, password, soup.SessionPosition())
                           + ouch.encode_packet(messages.AccountQuery()))
        heartbeat = soup.encode_packet(soup.SERVER_HEARTBEAT)
        while time.monotonic() - end_time < 0.5:  # Decoding now would slow the replay.
            chunks.append(connection.recv(1 << 20))
            end_time = end_time if chunks[-1] in (heartbeat, b"") else time.monotonic()
            connection.sendall(soup.encode_packet(soup.CLIENT_HEARTBEAT) * (len(chunks) % 64 == 0))
    reader = soup.PacketReader()
    counts = collections.Counter(
        payload[:1] for chunk in chunks for packet_type, payload in reader.read_packets(chunk)
        if packet_type == soup.SEQUENCED_DATA)
    if not counts[messages.AccountQueryResponse.TYPE]:
        raise RuntimeError("the replay paused for 0.5 s before its end marker")
    return end_time - start_time, counts[messages.Executed.TYPE]


def measure_cluster(kestrel: str, directory: pathlib.Path) -> None:
    all_seconds, account_ids = time_export(kestrel, directory)
    [(account_id, row_count)] = collections.Counter(account_ids).most_common(1)
    export_seconds, rows = time_export(kestrel, directory, "--account-id", account_id)
    status = json.loads(subprocess.check_output(
        [kestrel, "cluster", "status", directory, "--json"]))
    with (directory / "credentials.csv").open() as file:
        login = next(row for row in csv.DictReader(file) if row["account_ids"] == account_id)
    login_seconds, execution_count = time_login(
        status["nodes"][0]["address"], login["username"], login["password"])
    if not len(rows) == execution_count == row_count:
        raise RuntimeError(f"the account has {row_count} rows, but its export has {len(rows)} "
                           f"and its login {execution_count}")
    print(f"{row_count} of {len(account_ids)} rows; a second: "
          f"login={row_count / login_seconds:.0f} account_export={row_count / export_seconds:.0f} "
          f"full_export={len(account_ids) / all_seconds:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel", default="build/release/kestrel")
    parser.add_argument("bench_arguments", nargs="*", default=["--rate", "5e5"])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as parent:
        directory = pathlib.Path(parent, "cluster")

        def run_command(*arguments: str | pathlib.Path) -> None:
            subprocess.run([options.kestrel, *arguments], stdout=subprocess.DEVNULL, check=True)

        load = ["--seed", "7", *options.bench_arguments]
        run_command("bench", "--init", directory, "--random-loopback", "--account-count", "40000",
                    "--instrument-count", "600", *load)
        run_command("cluster", "up", directory)
        try:
            run_command("bench", "--config", directory, *load)
            measure_cluster(options.kestrel, directory)
        finally:
            run_command("cluster", "down", directory)


if __name__ == "__main__":
    main()
