#!/usr/bin/env python3
"""Finds a cluster's capacity, then offers three times that for 10 s, and prints one line a run.

Arguments after `--` go to `kestrel bench`. The default has one gateway, because the generator
cannot offer three times the capacity of a whole profile. Exits with 1 if the goodput of a run is
below 90% of the capacity, or a check fails.
"""

import argparse
import json
import subprocess
import sys
from typing import Any

DEFAULT_ARGUMENTS = "--profile pinned --transport shm --client-transport shm --gateways 1".split()
BASE_RATE = 50_000


def run_surge(command: list[str], rate: float, seconds: int, recovery_seconds: int) -> Any:
    arguments = (f"--json --warmup 1 --rate {BASE_RATE} --surge {rate}:1:{seconds} "
                 f"--duration {1 + seconds + recovery_seconds}")
    return json.loads(subprocess.run([*command, *arguments.split()], stdout=subprocess.PIPE,
                                     stderr=subprocess.DEVNULL).stdout)


def measure_capacity(command: list[str], rate: float) -> float:
    """Return the highest goodput while the rate rises from `rate` to twice that goodput."""
    capacity = 0.0
    while True:
        goodput = run_surge(command, rate, 2, 1)["surge"]["goodput_per_second"]
        capacity = max(capacity, goodput)
        if rate >= 2 * capacity:  # Batches grow with a backlog, and so does the goodput.
            return capacity
        rate *= 1.3


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel", default="build/release/kestrel")
    parser.add_argument("--start-rate", type=float, default=7e5, help="below the capacity")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("bench_arguments", nargs="*", default=DEFAULT_ARGUMENTS)
    options = parser.parse_args()
    command = [options.kestrel, "bench", *options.bench_arguments]
    capacity = measure_capacity(command, options.start_rate)
    exit_code = 0
    for _ in range(options.runs):
        report = run_surge(command, 3 * capacity, 10, 25)
        share = report["surge"]["goodput_per_second"] / capacity
        is_met = share >= 0.9 and not report["failures"]
        print("ok  " if is_met else "MISS", f"capacity={capacity:.0f} goodput={share:.0%}",
              f"recovery_ms={report['surge']['recovery_ms']}", report["rejected_by_reason"],
              report["disconnects_by_cause"], *report["failures"], flush=True)
        exit_code |= not is_met
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
