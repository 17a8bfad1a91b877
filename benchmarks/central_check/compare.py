"""Runs the gateway-local check and the central checks alternately, and prints a Markdown table.

Exits with an error if any run fails verification. README.md describes the method.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

CHECKS = {
    "gateway": "In the gateway",
    "native": "C++ service",
    "redis": "Redis script",
    "redis-command": "Redis command",
}
MAX_SEARCH_RATE = 8_000_000


@dataclass
class Run:
    latencies_us: tuple[float, float, float]  # Accept p50, accept p99 and round-trip p99.
    is_overloaded: bool
    is_sustained: bool  # Every condition holds, except perhaps the duration of 60 s.


def run_bench(arguments: argparse.Namespace, check: str, rate: int, seed: int) -> Run:
    """Gives every cluster the same CPUs, and a central service one more."""
    cpus = sorted(os.sched_getaffinity(0))
    service_cpu = cpus.pop(len(cpus) // 2)  # The first and last CPUs tend to get the interrupts.
    executable = "kestrel" if check == "gateway" else "kestrel_central_check"
    # Ten gateways still have a CPU each when one of 32 is set aside.
    options = (f"--json --profile pinned --gateways 10 --transport {arguments.transport} "
               f"--rate {rate} --seed {seed} --warmup 1 --duration {arguments.duration}")
    process = subprocess.run(
        ["taskset", "--cpu-list", ",".join(map(str, cpus)),
         arguments.build_directory.resolve() / executable, "bench", *options.split()],
        env=os.environ | {"CENTRAL_CHECK": check, "CENTRAL_CHECK_CPU": str(service_cpu)},
        capture_output=True, text=True)
    report = json.loads(process.stdout or "{}")
    if process.returncode != 0:
        sys.exit(f"{check} {options} failed: {report.get('failures', process.stderr)}")
    accept = report["accept_latency_us"]
    run = Run((accept["p50"], accept["p99"], report["round_trip_us"]["p99"]),
              report["unavailable_count"] > 0 or report["round_trip_us"]["p50"] > 20_000,
              all(reason.startswith("shorter than") for reason in report["not_sustained_because"]))
    print(check, rate, run, file=sys.stderr, flush=True)
    return run


def measure_latencies(arguments: argparse.Namespace) -> dict[tuple[str, int], list[Run]]:
    """Omits a check's remaining runs at and above a rate that has overloaded it."""
    runs: dict[tuple[str, int], list[Run]] = {}
    overload_rates = dict.fromkeys(arguments.checks, math.inf)
    for seed in range(1, arguments.repeats + 1):
        for rate in sorted(arguments.rates):
            for check in arguments.checks:
                if rate < overload_rates[check]:
                    run = run_bench(arguments, check, rate, seed)
                    runs.setdefault((check, rate), []).append(run)
                    if run.is_overloaded and seed == 1:
                        overload_rates[check] = rate
    return runs


def search_sustained_rates(arguments: argparse.Namespace,
                           runs: dict[tuple[str, int], list[Run]]) -> dict[str, tuple[int, int]]:
    """Returns each check's highest sustained rate and the next rate, by geometric bisection."""
    bounds = {}
    for check in arguments.checks:
        medians = {rate: statistics.median_low(run.is_sustained for run in runs[check, rate])
                   for rate in arguments.rates if (check, rate) in runs}
        lower = max((rate for rate in medians if medians[rate]), default=0)
        bounds[check] = lower, min([rate for rate in medians if rate > lower] + [MAX_SEARCH_RATE])
    for _ in range(arguments.search_steps):
        for check, (lower, upper) in bounds.items():
            rate = int(round(math.sqrt((lower or upper / 4) * upper), -4))
            is_sustained = run_bench(arguments, check, rate, seed=1).is_sustained
            bounds[check] = (rate, upper) if is_sustained else (lower, rate)
    return bounds


def format_latencies(runs: list[Run]) -> str:
    if not runs or all(run.is_overloaded for run in runs):
        return "Overloaded"
    p50s, p99s, round_trips = zip(*(run.latencies_us for run in runs))
    return (f"{statistics.median(p50s):,.0f}; {statistics.median(p99s):,.0f} "
            f"({min(p99s):,.0f}–{max(p99s):,.0f}); {statistics.median(round_trips):,.0f}")


def print_row(*cells: str) -> None:
    print("|", " | ".join(cells), "|")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--transport", default="udp")
    parser.add_argument("--checks", nargs="+", choices=CHECKS, default=list(CHECKS))
    parser.add_argument("--rates", nargs="*", type=int, default=[300_000, 1_000_000, 3_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", type=int, default=3, help="measured seconds of each run")
    parser.add_argument("--search-steps", type=int, default=4)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    runs = measure_latencies(arguments)
    bounds = search_sustained_rates(arguments, runs)
    print("Medians in µs: accept p50; accept p99 (range); round-trip p99\n")
    print_row("Orders/s", *(CHECKS[check] for check in arguments.checks))
    print_row(*["---"] * (len(arguments.checks) + 1))
    for rate in arguments.rates:
        print_row(f"{rate:,}",
                  *(format_latencies(runs.get((check, rate), [])) for check in arguments.checks))
    print_row(f"Sustained for {arguments.duration} s",
              *(f"{lower / 1e6:.2f}M, not {upper / 1e6:.2f}M" for lower, upper in bounds.values()))


if __name__ == "__main__":
    main()
