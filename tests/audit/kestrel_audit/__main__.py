"""Records what clients send and receive while nodes fail, and checks it against the promises.

Other options, such as --profile, --transport, --durability and --fanout, go to `kestrel bench
--init`. See tests/audit/README.md.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .checker import check_events
from .cluster import Cluster
from .faults import FaultInjector
from .market_workload import MarketWorkload
from .record import Recorder, read_events
from .risk_desk import RiskDesk
from .workload import INITIAL_BALANCE, Workload

BUILD_DIRECTORY = Path(os.environ.get("KESTREL_BUILD_DIRECTORY",
                                      Path(__file__).parents[3] / "build/release"))
ACCOUNT_PAIR_COUNT = 4
MAX_PRINTED_VIOLATIONS = 20
DEFAULT_LOAD_SECONDS = 120


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_option = parser.add_argument
    add_option("--kestrel", type=Path, default=BUILD_DIRECTORY / "kestrel", help="the executable")
    add_option("--config", type=Path, help="directory of a running cluster; injects no faults")
    add_option("--duration", type=float, help="seconds (default: until each fault has run once)")
    add_option("--fault", action="append", help="a fault's name; repeatable (default: all)")
    add_option("--rate", type=float, default=0, help="background orders/s from `kestrel bench`")
    add_option("--gateway-count", type=int, default=3, help="gateways that the audit logs in to")
    add_option("--seed", type=int, default=random.randrange(2**31))
    add_option("--output", type=Path, help="directory for the record (default: kept on failure)")
    add_option("--check", type=Path, metavar="RECORD", help="only check an existing record")
    arguments, init_options = parser.parse_known_args()
    if arguments.config and (init_options or arguments.fault or not arguments.duration):
        parser.error("--config needs --duration, and takes no --fault or cluster options")
    return arguments, init_options


def make_load_options(arguments: argparse.Namespace) -> list[str]:
    return [f"--rate={arguments.rate or 1000}", f"--seed={arguments.seed}",
            f"--duration={arguments.duration or DEFAULT_LOAD_SECONDS}"]


def start_cluster(arguments: argparse.Namespace, init_options: list[str], directory: Path,
                  cleanup: ExitStack) -> Cluster:
    subprocess.run([arguments.kestrel, "bench", "--init", directory, "--random-loopback",
                    "--admins=2", "--set=fault_injection=true",
                    "--set=stream.journal_retention_bytes=0", *make_load_options(arguments),
                    *init_options], check=True, stdout=sys.stderr)
    cluster = Cluster(arguments.kestrel, directory)
    cleanup.callback(shutil.rmtree, directory / "data", ignore_errors=True)
    cleanup.callback(cluster.kill_nodes)
    cluster.start_nodes()
    return cluster


def run_background_load(arguments: argparse.Namespace, cluster: Cluster,
                        recorder: Recorder) -> None:
    output = cluster.run_command("bench", "--config", cluster.directory, "--json",
                                 *make_load_options(arguments), check=False)
    result = json.loads(output)
    names = ["orders_per_second", "trade_reports_per_second", "sent_count", "unavailable_count",
             "violation_count", "wrong_refusal_count", "failures"]
    recorder.add_event("load", result={name: result[name] for name in names}, details=result)


def record_run(arguments: argparse.Namespace, cluster: Cluster, recorder: Recorder) -> None:
    generator = random.Random(arguments.seed)
    desk = RiskDesk(cluster, recorder)
    addresses = [node["address"] for node in cluster.get_nodes("gateway")][:arguments.gateway_count]
    engine_count = len({node["id"] for node in cluster.get_nodes("engine")})
    workload = Workload(desk, recorder, addresses, engine_count, ACCOUNT_PAIR_COUNT)
    market = MarketWorkload(cluster, recorder, addresses, engine_count)
    injector = FaultInjector(cluster, recorder, addresses, workload.idle_login, generator.random())
    fault_names = arguments.fault or list(injector.faults)
    if not injector.faults.keys() >= set(fault_names):
        sys.exit(f"--fault must be one of: {', '.join(injector.faults)}")
    stop_event = threading.Event()
    thread_count = 3 * ACCOUNT_PAIR_COUNT + 3 + len(market.logins) + engine_count
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(workload.run_sessions, logins, generator.random(), stop_event)
                   for logins in workload.login_groups]
        futures += [executor.submit(desk.run_workload, account_id, INITIAL_BALANCE,
                                    account_id in workload.net_account_ids, generator.random(),
                                    stop_event)
                    for account_id in workload.account_ids[:-1]]
        futures.append(executor.submit(desk.run_controls, workload.account_ids[:-1],
                                       workload.symbols, workload.firm_name, generator.random(),
                                       stop_event))
        futures += [executor.submit(market.run_trader, login, generator.random(), stop_event)
                    for login in market.logins]
        futures += [executor.submit(market.run_phases, symbol, generator.random(), stop_event)
                    for symbol in market.symbols]
        futures.append(executor.submit(market.run_breaks, generator.random(), stop_event))
        if arguments.rate:
            futures.append(executor.submit(run_background_load, arguments, cluster, recorder))
        try:
            if arguments.config:
                time.sleep(arguments.duration)
            else:
                time.sleep(3 if arguments.rate else 0)  # The load generator logs in and warms up.
                injector.run_faults(fault_names, arguments.duration)
            if cluster.config["replication"]["prefer_first_replica"]:
                recorder.add_event("leaders", backup_names=cluster.wait_for_first_replicas())
        finally:
            stop_event.set()
        for future in futures:
            future.result()
        single_logins = [login for logins in workload.login_groups for login in logins[:2]]
        list(executor.map(workload.settle_account, [*single_logins, workload.idle_login]))
        list(executor.map(lambda account: desk.export_trades(account, workload.start_sequence),
                          workload.account_ids))
        desk.export_orders(workload.firm_name)
        list(executor.map(desk.export_audit_record, workload.account_ids))
        market.settle_accounts()
    if not arguments.config:
        injector.record_crashes()


def check_record(path: Path) -> bool:
    """Print the result as JSON, and return whether the audit passed."""
    events = read_events(path)
    history = check_events(events)
    load = next((event["result"] for event in events if event["type"] == "load"), None)
    print(json.dumps({
        "faults": [event["name"] for event in events if event["type"] == "recovery"],
        "background_load": load,
        "coverage": dict(sorted(history.coverage.items())),
        "check_counts": dict(sorted(history.check_counts.items())),
        "violations": [": ".join(item) for item in history.violations[:MAX_PRINTED_VIOLATIONS]],
        "violation_counts": Counter(rule for rule, _ in history.violations),
        "violation_count": len(history.violations),
    }, indent=2))
    return not history.violations and not (load and load["failures"])


def main() -> int:
    arguments, init_options = parse_arguments()
    if arguments.check:
        return 0 if check_record(arguments.check) else 1
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="kestrel-audit-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    record_path = output_directory / "record.jsonl"
    print(f"Seed {arguments.seed}; recording to {record_path}", file=sys.stderr)
    with ExitStack() as cleanup:
        cluster = (Cluster(arguments.kestrel, arguments.config) if arguments.config else
                   start_cluster(arguments, init_options, output_directory / "cluster", cleanup))
        record_run(arguments, cluster, Recorder(record_path))
    if not check_record(record_path):
        return 1
    if not arguments.output:
        shutil.rmtree(output_directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
