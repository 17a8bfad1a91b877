#!/usr/bin/env python3
"""Runs `kestrel bench` for each case of ROWS at peak load, and prints one line for each run.

Needs an otherwise idle host with 32 CPUs. Exits with 1 if a run misses a target. Arguments after
`--` go to `kestrel bench`.
"""

import argparse
import dataclasses
import json
import pathlib
import subprocess
import sys
from collections.abc import Callable
from typing import Any

Report = dict[str, Any]

PROFILES = {
    "pinned": "--profile pinned --transport shm --client-transport shm",
    "fleet": "--profile fleet --transport udp --client-transport tcp",
}
OBSERVATION_SECONDS = 1  # The bench ends a fault this long after every node is healthy.

FIGURES: dict[str, Callable[[Report], Any]] = {
    "refused": lambda report: report["unavailable_count"] + report["unanswered_count"],
    "elections": lambda report: report["view_change_count"],
    "worst_p99_ms": lambda report: max(
        second["round_trip_us"]["p99"] for second in report["seconds"]) / 1000,
    # If it is near a missed limit, the generator was late, and the run says little about the nodes.
    "send_p99_ms": lambda report: report["send_delay_us"]["p99"] / 1000,
    "outage_ms": lambda report: report["faults"][0]["recovery_ms"],
    "healthy_s": lambda report: (report["faults"][0]["end_second"] - OBSERVATION_SECONDS
                                 - report["faults"][0]["start_second"]),
    "timeouts": lambda report: sum(count for cause, count in report["disconnects_by_cause"].items()
                                   if "timeout" in cause),
    "bystander_max_ms": lambda report: report["bystanders"]["round_trip_us"]["max"] / 1000,
}


@dataclasses.dataclass(frozen=True)
class Row:
    arguments: str
    limits: dict[str, float]  # The highest value of each of these FIGURES that meets the target.
    profiles: tuple[str, ...] = tuple(PROFILES)


UNDISTURBED: dict[str, float] = {"refused": 0, "elections": 0}
CRASH: dict[str, float] = {"refused": 0, "outage_ms": 50, "healthy_s": 10}
PAUSE: dict[str, float] = {"refused": 0, "outage_ms": 100}
GATEWAY: dict[str, float] = {"outage_ms": 250, "timeouts": 0}
LATE = "--warmup 20"  # The replica then needs a checkpoint, and a sequencer a journal backfill.

ROWS = {
    "no-fault": Row("--duration 60", UNDISTURBED),
    "cpu-contention": Row("--duration 5 --fault cpu-contention", UNDISTURBED),
    "disk-stall": Row("--duration 5 --fault disk-stall", UNDISTURBED | {"worst_p99_ms": 10}),
    "engine-crash": Row("--duration 5 --fault engine-crash", CRASH),
    "engine-crash-late": Row(f"--duration 5 --fault engine-crash {LATE}", CRASH),
    "sequencer-crash": Row("--duration 5 --fault sequencer-crash", CRASH),
    "sequencer-crash-late": Row(f"--duration 5 --fault sequencer-crash {LATE}", CRASH),
    "engine-pause": Row("--duration 5 --fault engine-pause", PAUSE),
    "sequencer-pause": Row("--duration 5 --fault sequencer-pause", PAUSE),
    "partition": Row("--duration 5 --fault partition", PAUSE),
    "engine-slow": Row("--duration 5 --fault engine-slow", {"refused": 0}),
    "responder-slow": Row("--duration 5 --fault responder-slow", {"refused": 0}),
    "sequencer-slow": Row("--duration 5 --fault sequencer-slow", {"refused": 0}),
    "gateway-crash": Row("--duration 5 --fault gateway-crash", GATEWAY),
    # Each order is a system call here, hence the rate. A gateway has at most 256 clients on rings.
    "gateway-crash-sessions": Row(
        "--rate 3e5 --duration 5 --fault gateway-crash --sessions per-account", GATEWAY,
        ("fleet",)),
    # As many sessions move, to half as many gateways, and the generator keeps up.
    "gateway-crash-half-sessions": Row(
        "--rate 1.5e5 --duration 5 --fault gateway-crash --sessions per-account "
        "--account-count 20000 --gateways 12", GATEWAY, ("fleet",)),
    "huge-books": Row("--duration 8 --warmup 3 --workload huge-books", {"bystander_max_ms": 10}),
}


def read_cpu_ticks() -> tuple[int, int]:
    """Return the ticks that the host has withheld from this machine, and all ticks."""
    ticks = [int(word) for word in pathlib.Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def sum_metric(report: Report, name: str) -> int:
    return sum(node["metrics"].get(name, 0) for node in report["nodes"])


def run_row(command: list[str], row: Row, metric_names: list[str]) -> tuple[bool, str]:
    """Return whether the run met its targets, and its figures."""
    start_steal, start_total = read_cpu_ticks()
    result = subprocess.run(command, capture_output=True, text=True)
    end_steal, end_total = read_cpu_ticks()
    if not result.stdout:
        return False, f"no report: {result.stderr[-200:]!r}"
    report = json.loads(result.stdout)
    names = [*row.limits, "elections", "worst_p99_ms", "send_p99_ms"]
    values = {name: FIGURES[name](report) for name in names}
    words = [f"{name}={round(value, 1)}" for name, value in values.items()]
    words += [f"{reason}={count}" for reason, count in report["rejected_by_reason"].items()
              if reason in ("unavailable", "stream_gap", "overloaded")]
    words += [f"{name}={sum_metric(report, name)}" for name in metric_names]
    words.append(f"steal={(end_steal - start_steal) / (end_total - start_total):.1%}")
    is_met = all(values[name] <= limit for name, limit in row.limits.items())
    return is_met and not report["failures"], " ".join(words + report["failures"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row", action="append", choices=ROWS, help="default: all")
    parser.add_argument("--profile", action="append", choices=PROFILES, help="default: both")
    parser.add_argument("--rate", default="3e6")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--metric", action="append", default=[],
                        help="also print this metric's sum over all nodes")
    parser.add_argument("--kestrel", default="build/release/kestrel")
    parser.add_argument("bench_arguments", nargs="*")
    options = parser.parse_args()
    exit_code = 0
    for name in options.row or ROWS:
        for profile in options.profile or ROWS[name].profiles:
            rate_arguments = [] if "--rate" in ROWS[name].arguments else ["--rate", options.rate]
            command = [options.kestrel, "bench", "--json", *rate_arguments,
                       *PROFILES[profile].split(), *ROWS[name].arguments.split(),
                       *options.bench_arguments]
            for _ in range(options.runs):
                is_met, figures = run_row(command, ROWS[name], options.metric)
                print("ok  " if is_met else "MISS", name, profile, figures, flush=True)
                exit_code |= not is_met
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
