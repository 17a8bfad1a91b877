"""Runs `kestrel bench` with each way to publish the feed, and prints one line for each."""

import collections
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

CASES = {
    "off": "3e6 --set=feed.enabled=false",
    "20us": "3e6 --set=feed.poll_interval=20us",
    "50us": "3e6 --set=feed.poll_interval=50us",
    "100us": "3e6 --set=feed.poll_interval=100us",
    "nosub": "3e6 --set=feed.poll_interval=50us --skip-feed",
    "standby": "3e6 --set=feed.poll_interval=20us --set=feed.publisher=standby",
    "follower": "3e6 --set=feed.enabled=false",
    "off5": "5e6 --set=feed.enabled=false",
    "on5": "5e6 --set=feed.poll_interval=50us",
}


def read_thread_times() -> collections.Counter[str]:
    times: collections.Counter[str] = collections.Counter()
    for path in pathlib.Path("/proc").glob("[0-9]*/task/*"):
        try:
            name = (path / "comm").read_text().strip()
            times[name] += int((path / "schedstat").read_text().split()[0])
        except OSError:
            pass
    return times


def run_case(name: str, directory: str) -> None:
    process = subprocess.Popen(
        f"build/release/kestrel bench --profile pinned --transport shm --client-transport shm "
        f"--duration 5 --json --directory {directory} --rate {CASES[name]}".split(),
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert process.stderr
    while (line := process.stderr.readline()) and not line.startswith("sending"):
        pass
    follower = name == "follower" and subprocess.Popen(
        ["taskset", "-c", "0-2", "build/release/feed_follower", directory, "engine-0-2", "2", "4"])
    time.sleep(2.5)
    start_time, before = time.monotonic_ns(), read_thread_times()
    time.sleep(4)
    elapsed, used = time.monotonic_ns() - start_time, read_thread_times() - before
    output, errors = process.communicate()
    if follower:
        follower.wait()
        return
    if not output:
        return print(name, errors[-150:])
    report = json.loads(output)
    feed = report.get("feed")
    metrics = [node["metrics"] for node in report["nodes"]]
    sizes = [sum(row.get(key, 0) for row in metrics)
             for key in ["feed_archive_bytes_total", "feed_messages_total"]]
    print(name, "acc", *(round(report["accept_latency_us"][key], 1) for key in ["p50", "p99"]),
          "rt", round(report["round_trip_us"]["p99"]), "unav", report["unavailable_count"],
          "viol", report["violation_count"],
          "eng", *(round(report["stage_ns_per_request"][f"engine_replica_{i}"]) for i in range(3)),
          "cpu", *(round(used[f"feed-{key}"] / elapsed, 2) for key in ["publish", "serve", "check"]),
          *(["delay", *(round(feed["delay_us"][key]) for key in ["p50", "p90", "p99"]),
             "lost", feed["lost_count"], "age", *(round(feed["age_us"][key]) for key in ["p50", "p99"])] if feed else []),
          "B", round(sizes[0] / max(sizes[1], 1), 2), flush=True)


for case_name in sys.argv[1:] or CASES:
    parent_directory = tempfile.mkdtemp()
    run_case(case_name, f"{parent_directory}/cluster")
    shutil.rmtree(parent_directory)
