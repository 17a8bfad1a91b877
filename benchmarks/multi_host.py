#!/usr/bin/env python3
"""Records a run of `kestrel bench` on separate machines, and prints where its time went.

  1. kestrel bench --init DIR --profile fleet --hosts ADDRESS,... --rate 3e6 --duration 60 --seed 1
  2. Copy DIR to every machine, and run `kestrel cluster up DIR --timeout 0` on those of --hosts.
  3. On every machine:       multi_host.py sample RESULTS --host NAME --duration 120
  4. On each load machine:   multi_host.py load RESULTS -- --config DIR --shard I/N --rate 3e6 ...
  5. Collect the RESULTS:    multi_host.py report DIR/cluster.toml RESULTS

The script starts nothing on another machine. The machines' clocks must agree to well within 1 s.
"""

import argparse
import json
import statistics
import subprocess
import sys
import time
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
REPORTED_STATES = {"computing": ("user", "nice"), "kernel": ("system", "irq", "softirq"),
                   "disk": ("iowait",), "waiting": ("idle",), "steal": ("steal",)}
PRINTED_SECOND_COUNT = 8


def sample_cpus(options: argparse.Namespace) -> int:
    """Append one line a second, so that a power loss keeps the earlier ones."""
    options.results.mkdir(parents=True, exist_ok=True)
    with (options.results / f"cpu-{options.host}.jsonl").open("a", buffering=1) as file:
        for _ in range(options.duration):
            tick_counts = map(int, Path("/proc/stat").read_text().split()[1:len(CPU_STATES) + 1])
            print(json.dumps({"time": time.time(), **dict(zip(CPU_STATES, tick_counts))}),
                  file=file)
            time.sleep(1)
    return 0


def run_load(options: argparse.Namespace) -> int:
    options.results.mkdir(parents=True, exist_ok=True)
    command = [options.kestrel, "bench", "--json", "--warmup", str(options.warmup),
               *options.bench_arguments]
    report_path = options.results / f"load-{time.time_ns()}.json"
    times = {"launch": time.time()}
    with report_path.open("w") as file, subprocess.Popen(
            command, stdout=file, stderr=subprocess.PIPE, text=True) as bench:
        for line in bench.stderr or ():
            sys.stderr.write(line)
            if "sending orders" in line:
                times["start"] = time.time() + options.warmup
    report_path.with_suffix(".times").write_text(json.dumps(times | {"exit": time.time()}))
    return bench.returncode


def compute_cpu_shares(samples: list[Any], start_time: float, end_time: float) -> dict[str, float]:
    """Return percentages between the samples that are nearest to the two times."""
    first, last = (min(samples, key=lambda sample: abs(float(sample["time"]) - bound))
                   for bound in (start_time, end_time))
    total = max(sum(last[state] - first[state] for state in CPU_STATES), 1)
    return {name: 100 * sum(last[state] - first[state] for state in states) / total
            for name, states in REPORTED_STATES.items()}


def format_spread(values: list[float]) -> str:
    """Return the median, the 90th percentile and the maximum."""
    values = sorted(values)
    return "/".join(f"{values[int(share * (len(values) - 1) + 0.5)]:.1f}" for share in (.5, .9, 1))


def print_shards(shards: list[Any]) -> None:
    for name in ("orders_per_second", "sent_count", "unavailable_count", "unanswered_count",
                 "violation_count", "wrong_refusal_count"):
        print(name, round(sum(shard[name] for shard in shards)))
    print("rejects", dict(sum((Counter(shard["rejected_by_reason"]) for shard in shards),
                              Counter())))
    print("checked sources", dict(Counter(source for shard in shards
                                          for source in shard["check"]["checked_sources"])),
          "of", len(shards), "shards; failures",
          [text for shard in shards for text in shard["failures"]])
    print("over the shards, median/90%/last:")
    for name in ("p50", "p99", "max"):
        print(f" round trip {name} ms",
              format_spread([shard["round_trip_us"][name] / 1e3 for shard in shards]))
    print(" send delay p99 ms",
          format_spread([shard["send_delay_us"]["p99"] / 1e3 for shard in shards]))
    print(" login s", format_spread([shard["login_ms"] / 1e3 for shard in shards]))
    print(" check after the load s", format_spread(
        [shard["exit"] - shard["start"] - shard["duration_seconds"] for shard in shards]))


def print_worst_seconds(shards: list[Any], samples_by_host: dict[str, list[Any]],
                        nodes_by_host: dict[str, list[str]]) -> None:
    seconds = defaultdict(list)
    for shard in shards:
        for second in shard["seconds"]:
            seconds[round(shard["start"]) + second["second"]].append(second)
    p99_ms = {start_time: max(row["round_trip_us"]["p99"] for row in rows) / 1e3
              for start_time, rows in seconds.items()}
    print("p99 of a second, ms:", format_spread(list(p99_ms.values())))
    for start_time in sorted(sorted(p99_ms, key=p99_ms.__getitem__)[-PRINTED_SECOND_COUNT:]):
        steal = Counter({",".join(nodes_by_host.get(host, [host])):
                         round(compute_cpu_shares(samples, start_time, start_time + 1)["steal"])
                         for host, samples in samples_by_host.items()})
        rows = seconds[start_time]
        print(f" second {start_time - min(seconds)} (time {start_time}):",
              f"p99 {p99_ms[start_time]:.0f} ms,",
              f"outage {max(row['outage_ms'] for row in rows):.0f} ms,",
              f"unavailable {sum(row['unavailable_count'] for row in rows)}, most steal %",
              *(f"{name} {share}" for name, share in steal.most_common(3)))


def print_report(options: argparse.Namespace) -> int:
    shards = [json.loads(path.read_text()) | json.loads(path.with_suffix(".times").read_text())
              for path in options.results.rglob("load-*.json")]
    if not shards:
        sys.exit(f"{options.results} has no load-*.json file")
    samples_by_host = {path.stem.removeprefix("cpu-"): list(map(json.loads, path.open()))
                       for path in options.results.rglob("cpu-*.jsonl")}
    nodes_by_host = defaultdict(list)
    for node in tomllib.loads(options.config.read_text())["nodes"]:
        nodes_by_host[node["host"]].append(node["name"])
    print_shards(shards)
    print_worst_seconds(shards, samples_by_host, nodes_by_host)

    start_time = max(shard["start"] for shard in shards)
    end_time = min(shard["start"] + shard["duration_seconds"] for shard in shards)
    shares_by_role = defaultdict(list)
    for host, samples in samples_by_host.items():
        # engine-3-0 has the role engine-0: the first replica of an engine.
        parts = nodes_by_host.get(host, ["load-0"])[0].split("-")
        role = "-".join(parts[:-2] + parts[-1:] if parts[0] == "engine" else parts[:-1])
        shares_by_role[role].append(compute_cpu_shares(samples, start_time, end_time))
    print("% of CPU time, mean (maximum) over a role's machines:")
    for role, rows in sorted(shares_by_role.items()):
        print(f" {role} x{len(rows)}:", *(
            f"{name} {statistics.mean(row[name] for row in rows):.0f} "
            f"({max(row[name] for row in rows):.0f})" for name in REPORTED_STATES))
    return 1 if any(shard["failures"] for shard in shards) else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="record this machine's CPU time")
    sample.add_argument("results", type=Path)
    sample.add_argument("--host", required=True, help="its name in cluster.toml, or a new name")
    sample.add_argument("--duration", type=int, default=120, help="seconds")
    sample.set_defaults(run=sample_cpus)
    load = commands.add_parser("load", help="run one shard of the load")
    load.add_argument("results", type=Path)
    load.add_argument("--kestrel", default="build/release/kestrel")
    load.add_argument("--warmup", type=int, default=3, help="seconds")
    load.add_argument("bench_arguments", nargs="+")
    load.set_defaults(run=run_load)
    report = commands.add_parser("report", help="summarize the collected results")
    report.add_argument("config", type=Path)
    report.add_argument("results", type=Path)
    report.set_defaults(run=print_report)
    options = parser.parse_args()
    exit_code: int = options.run(options)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
