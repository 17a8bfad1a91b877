#!/usr/bin/env python3
"""Runs `kestrel bench`, and prints where the time of its orders and of its CPUs went.

Arguments after `--` go to `kestrel bench`. The script only reads /proc and the nodes' metrics, at
the start and at the end of the measured period. journal/time-budget.md explains the output.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

DEFAULT_ARGUMENTS = "--profile pinned --transport shm --client-transport shm --rate 3e6".split()
WARMUP_SECONDS = 2
TRACE_WARMUP_SECONDS = 0
ENGINE_ROLES = ("leader", "responder", "standby")
MIN_PRINTED_BYTES = 0.1
MIN_PRINTED_CPUS = 0.04
MIN_PRINTED_SHARE = 0.0002

# The keys are a group of threads and a quantity. Times are in seconds.
Usage = Counter[tuple[str, str]]


def read_text(path: Path) -> str:
    """Return the content of `path` in /proc, or nothing if its thread has exited."""
    try:
        return path.read_text()
    except OSError:
        return ""


def list_process_tree(root_pid: int) -> list[int]:
    children = defaultdict(list)
    for path in Path("/proc").glob("[0-9]*/stat"):
        if fields := read_text(path).rpartition(")")[2].split():
            children[int(fields[1])].append(int(path.parent.name))
    pids = [root_pid]
    for pid in pids:
        pids += children[pid]
    return pids


def get_loop_name(node_name: str) -> str:
    """Return the role that the CPU placement gives to the node `node_name`."""
    role = re.sub(r"-\d.*", "", node_name)
    return ENGINE_ROLES[int(node_name[-1])] if role == "engine" else role


def fetch_loop_times(config_path: str, node_name: str) -> dict[str, float]:
    config = tomllib.loads(Path(config_path).read_text())
    node = next(node for node in config["nodes"] if node["name"] == node_name)
    address = next(host["address"] for host in config["hosts"] if host["name"] == node["host"])
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}:{node['http_port']}/status", timeout=10) as response:
        metrics = json.load(response)["metrics"]
    busy_time = sum(value for name, value in metrics.items() if name.endswith("_busy_time_total"))
    return {"busy": busy_time / 1e9, "send": metrics["loop_flush_time_total"] / 1e9}


def measure_usage(bench_pid: int) -> Usage:
    usage: defaultdict[tuple[str, str], float] = defaultdict(float)
    for pid in list_process_tree(bench_pid):
        arguments = read_text(Path(f"/proc/{pid}/cmdline")).split("\0")
        node_name = arguments[arguments.index("--node") + 1] if "--node" in arguments else ""
        for task in Path(f"/proc/{pid}/task").glob("*"):
            group = read_text(task / "comm").strip()
            if node_name and task.name == str(pid):
                group = get_loop_name(node_name)
                config_path = arguments[arguments.index("--config") + 1]
                for name, seconds in fetch_loop_times(config_path, node_name).items():
                    usage[group, name] += seconds
                usage[group, "time"] = time.monotonic()
                usage[group, "loop"] += usage[group, "time"]
            for name, field in zip(("cpu", "queue"), read_text(task / "schedstat").split()):
                usage[group, name] += int(field) / 1e9
            for size in re.findall(r"(?m)^write_bytes: (\d+)", read_text(task / "io")):
                role = re.sub(r"-\d.*", "", node_name) or "bench"
                usage[f"{role}/{group}", "written"] += int(size)
    steal_tick_count = int(Path("/proc/stat").read_text().split()[8])
    usage["host", "steal"] = steal_tick_count / os.sysconf("SC_CLK_TCK")
    usage["host", "time"] = time.monotonic()
    return Counter(usage)


def run_bench(command: list[str], duration_seconds: int) -> tuple[Any, Usage]:
    """Return the report, and the increase of the usage during the load."""
    warmup_seconds = TRACE_WARMUP_SECONDS if "--trace" in command else WARMUP_SECONDS
    arguments = ["--json", "--warmup", str(warmup_seconds)]
    if "--trace" not in command:
        arguments += ["--duration", str(duration_seconds)]
    with subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as bench:
        assert bench.stderr
        progress = ""
        while "sending orders" not in progress:
            if not (line := bench.stderr.readline()):
                sys.exit(progress)
            progress += line
        end_time = time.monotonic() + warmup_seconds + duration_seconds
        time.sleep(max(warmup_seconds - 0.5, 0))
        start_usage = measure_usage(bench.pid)
        time.sleep(max(end_time - 0.5 - time.monotonic(), 0))
        usage = measure_usage(bench.pid)
        output, errors = bench.communicate()
    if not output:
        sys.exit(errors)
    usage.subtract(start_usage)
    return json.loads(output), usage


def format_values(values: Any, *keys: str) -> str:
    return "/".join(f"{values[key]:.{1 if values[key] < 100 else 0}f}" for key in keys or values)


def print_latencies(report: Any) -> None:
    budget = report["latency_budget"]
    names = {"accept": "accept_latency_us", "round trip": "round_trip_us"}
    print("p50/p90/p99 us:", *(f"{label} {format_values(report[name], 'p50', 'p90', 'p99')};"
                               for label, name in names.items()))
    seconds = sorted(second["accept_latency_us"]["p99"] for second in report["seconds"])
    print("accept p99 of the best/median/worst second:",
          format_values({"best": seconds[0], "median": seconds[len(seconds) // 2],
                         "worst": seconds[-1]}))
    print("schedule>send>leader>accept>ack us: typical", format_values(budget["typical_us"]),
          "slowest 1%", format_values(budget["slowest_us"]))
    print("stages p50/p99 us:", *(f"{name} {format_values(stage, 'p50', 'p99')};"
                                  for name, stage in report["stage_latency_us"].items()
                                  if stage["p99"]))
    causes = Counter(budget["slow_share_by_cause"]).most_common(14)
    excess = "" if report["excess_share"] is None else f" (excess {report['excess_share']:.2%})"
    print(f"over 20 us {1 - report['share_under_20us']:.2%}{excess}:",
          *(f"{cause} {100 * share:.2f}" for cause, share in causes if share >= MIN_PRINTED_SHARE))
    if feed := report.get("feed"):
        print("feed delay p50/p90/p99 us:", format_values(feed["delay_us"], "p50", "p90", "p99"),
              "lost", feed["lost_count"], "dropped packets", feed.get("dropped_packet_count"))


def print_usage(usage: Usage, orders_per_second: float) -> None:
    seconds = usage["host", "time"]
    groups = sorted({group for group, _ in usage})
    print("loops: % computing/sending/waiting for a CPU/for input, busy ns an order")
    for group in (group for group in groups if usage[group, "cpu"] >= MIN_PRINTED_CPUS * seconds):
        if total := usage[group, "loop"]:
            busy, send, queue = (usage[group, name] for name in ("busy", "send", "queue"))
            parts = (busy - send, send, queue, max(total - busy - queue, 0))
            print(f" {group}", "/".join(f"{100 * part / total:.0f}" for part in parts),
                  f"{1e9 * busy / usage[group, 'time'] / orders_per_second:.0f}")
    print("other threads, CPUs running/waiting:",
          *(f"{group} {usage[group, 'cpu'] / seconds:.2f}/{usage[group, 'queue'] / seconds:.2f}"
            for group in groups
            if not usage[group, "loop"] and usage[group, "cpu"] >= MIN_PRINTED_CPUS * seconds))
    written = {group: usage[group, "written"] / seconds / orders_per_second for group in groups}
    print(f"written bytes an order {sum(written.values()):.1f}:",
          *(f"{group} {size:.1f}" for group, size in written.items() if size >= MIN_PRINTED_BYTES))
    print(f"steal {usage['host', 'steal'] / seconds:.2f} CPUs")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kestrel", default="build/release/kestrel")
    parser.add_argument("--duration", type=int, default=60,
                        help="measured seconds; with --trace, at most those of the trace")
    parser.add_argument("bench_arguments", nargs="*", default=DEFAULT_ARGUMENTS)
    options = parser.parse_args()
    report, usage = run_bench([options.kestrel, "bench", *options.bench_arguments],
                              options.duration)
    print_latencies(report)
    print_usage(usage, report["orders_per_second"])
    print(f"{report['orders_per_second']:.0f} orders/s;",
          "; ".join(report["not_sustained_because"] + report["failures"]) or "sustained")
    return 1 if report["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
