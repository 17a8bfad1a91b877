#!/usr/bin/python3
"""Measures a standby behind a delayed link: its lag, what a site's loss voids, and the promotion.

It needs root. Further arguments are those of `kestrel bench`, which loads a cluster on one host.
"""

import argparse
import contextlib
import datetime
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "clients/python"))

from kestrel_client import parse_price  # noqa: E402
from support.cluster import KESTREL, Cluster, run_kestrel  # noqa: E402
from support.recovery import remove_generation_markers  # noqa: E402
from support.risk_desk import RiskDesk  # noqa: E402
from support.session import open_session  # noqa: E402
from support.sites import SiteNetwork  # noqa: E402
from support.standby import Standby  # noqa: E402
from support.waiting import wait_until  # noqa: E402

REPORTS_PER_ORDER = 0.44
SAMPLE_INTERVAL_SECONDS = 0.1


def parse_cpus(text: str) -> set[int]:
    first, last = map(int, text.split("-"))
    return set(range(first, last + 1))


def sample_lags(cluster: Cluster, standby: Standby, last_sequence: float) -> list[float]:
    """Return the standby's lags in milliseconds, under load and until `last_sequence`."""
    def fetch_sequence() -> int:
        with contextlib.suppress(OSError):
            return int(cluster.nodes["sequencer-0"].fetch_metric("stream_last_sequence"))
        return 0

    wait_until(lambda: fetch_sequence() > last_sequence / 10, "the load")
    lags = []
    while (sequence := fetch_sequence()) < last_sequence:
        assert sequence > 0, "the cluster did not carry the rate, and its load has ended"
        lags.append(standby.fetch_metric("standby_lag_microseconds") / 1000)
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return sorted(lags)


def measure_promotion(standby: Standby, directory: pathlib.Path, address: str,
                      loss_time: float) -> dict[str, float]:
    start_time = time.monotonic()
    output = standby.run_promotion(directory, [address], "--old-site-is-fenced").stdout
    [end_text] = re.findall(r"log ends at (\S+)\.\n", output)
    end_time = datetime.datetime.fromisoformat(end_text).timestamp()
    figures = {"lost_ms": 1000 * (loss_time - end_time),
               "promoted_s": time.monotonic() - start_time}
    cluster = Cluster(directory)
    try:
        cluster.start_nodes(timeout=0)
        desk = RiskDesk(cluster)
        desk.run_command("market resume")
        figures["resumed_s"] = time.monotonic() - start_time
        instrument = desk.fetch_json("instrument list")["instruments"][0]
        band, tick = parse_price(instrument["upper_band"]), parse_price(instrument["tick_size"])
        order = {"symbol": instrument["symbol"], "price": band // tick * tick}
        for account_id in 1, 2:  # The load may have used their balances.
            desk.run_command("account deposit", account_id, 1_000_000)
        open_session(cluster, 1).enter_order(1, side="S", **order)
        open_session(cluster, 2).execute_order(1, **order)
        figures["traded_s"] = time.monotonic() - start_time
        cluster.start_nodes()
        figures["healthy_s"] = time.monotonic() - start_time
        run_kestrel("bench", "--config", directory, "--rate=1000", "--duration=0.5", "--warmup=0",
                    "--yes")  # The first run has generated these accounts.
        figures["all_accounts_checked_s"] = time.monotonic() - start_time
    finally:
        cluster.run_command("down", "--force")
        remove_generation_markers(cluster.config_path)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=100_000, help="orders a second")
    parser.add_argument("--duration", type=float, default=20, help="seconds until the loss")
    parser.add_argument("--delay-ms", type=int, default=20, help="in each direction")
    parser.add_argument("--standby-cpus", type=parse_cpus, metavar="FIRST-LAST",
                        help="for the standby, the link and this script")
    parser.add_argument("--without-standby", action="store_true", help="only run the load")
    options, bench_options = parser.parse_known_args()
    cluster_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, options.standby_cpus or cluster_cpus)
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(SiteNetwork({"main": "a", "far": "d"},
                                                  {"far": options.delay_ms}))
        if not options.without_standby:
            bench_options.append(f"--set=standby.address={network.get_address('d')}")
        with network.enter_site("main"):
            bench = subprocess.Popen(
                [KESTREL, "bench", "--json", f"--directory={directory}/cluster",
                 f"--hosts={network.get_address('a')}", f"--rate={options.rate}",
                 f"--duration={options.duration}", *bench_options],
                stdout=subprocess.PIPE, preexec_fn=lambda: os.sched_setaffinity(0, cluster_cpus))
        stack.callback(bench.kill)
        figures = {}
        if not options.without_standby:
            wait_until(lambda: list(directory.glob("cluster/run/admin-*.pid")), "the cluster")
            cluster = Cluster(directory / "cluster")
            standby = stack.enter_context(Standby(cluster, directory / "standby"))
            with network.enter_site("far"):
                standby.start_process()
            lags = sample_lags(cluster, standby,
                               REPORTS_PER_ORDER * options.rate * options.duration)
            start_time = time.time()
            network.disconnect_site("main")  # The load continues, so that its check completes.
            loss_time = time.time()
            figures = {"median_lag_ms": lags[len(lags) // 2], "max_lag_ms": lags[-1],
                       "disconnect_ms": 1000 * (loss_time - start_time),  # A part of lost_ms.
                       "checkpoints": standby.fetch_metric("standby_received_checkpoints_total"),
                       "apply_s": standby.fetch_metric("standby_apply_microseconds_total") / 1e6,
                       "received_mb": standby.fetch_metric("standby_received_bytes_total") / 1e6}
        report = json.loads(bench.communicate()[0])
        if not options.without_standby:
            os.sched_setaffinity(0, cluster_cpus)
            with network.enter_site("far"):
                figures |= measure_promotion(standby, directory / "promoted",
                                             network.get_address("d"), loss_time)
    names = ["orders_per_second", "accept_latency_us", "unavailable_count"]
    print(json.dumps({"bench_exit_code": bench.returncode} | {name: report[name] for name in names}
                     | {name: round(value, 1) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
