"""Times the FIX adapter. Not part of the test suite: run `pytest -s` on this file by name."""

import contextlib
import os
import pathlib
import statistics
import threading
import time

import pytest

from support.fix import Adapter, log_on, make_order, open_connections
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import wait_until

ROUND_TRIP_COUNT = 1000
BURST_ORDER_COUNT = 20_000


def measure_seconds(function, *arguments):
    start_time = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - start_time


def measure_round_trips(enter_order):
    durations = [measure_seconds(enter_order, index) for index in range(ROUND_TRIP_COUNT)]
    percentiles = statistics.quantiles(durations, n=100)
    return f"p50 {percentiles[49] * 1e6:.0f} us, p99 {percentiles[98] * 1e6:.0f} us"


def enter_burst(initiator):
    for index in range(BURST_ORDER_COUNT):
        initiator.send_order(f"burst-{index}")
    for _ in range(BURST_ORDER_COUNT):
        initiator.expect_message(ExecType=0)


def fail_over(cluster, initiator):
    cluster.gateways[0].kill()
    initiator.enter_order("after-failover")


@pytest.mark.parametrize("options", [[], ["--no-fsync"]])
@pytest.mark.parametrize("run_index", range(3))
def test_print_timings(start_exchange, run_index, options):
    cluster = start_exchange()
    with contextlib.closing(Adapter(cluster, options)) as adapter:
        initiator = adapter.start_initiator(LARGE_ACCOUNT_IDS[0]).wait_for_logon()
        session = open_session(cluster, LARGE_ACCOUNT_IDS[1])
        print(f"\nrun {run_index} {options}:",
              f"OUCH {measure_round_trips(lambda _: session.enter_order(10))};",
              f"FIX {measure_round_trips(initiator.enter_order)};",
              f"burst {BURST_ORDER_COUNT / measure_seconds(enter_burst, initiator):.0f} orders/s;",
              f"failover {measure_seconds(fail_over, cluster, initiator) * 1e3:.0f} ms")


def read_process_usage(adapter: Adapter) -> tuple[float, float]:
    """Return the CPU seconds and the resident MiB."""
    fields = pathlib.Path(f"/proc/{adapter.process.pid}/stat").read_text().split()
    return ((int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"),
            int(fields[23]) * os.sysconf("SC_PAGE_SIZE") / 2**20)


@pytest.mark.parametrize("session_count", [400, 5000])
@pytest.mark.parametrize("run_index", range(3))
def test_print_session_scaling(start_exchange, run_index: int, session_count: int) -> None:
    def enter_all_orders() -> None:
        for connection in connections:
            connection.send_message(make_order("all"))
        for connection in connections:
            connection.expect_message(ExecType=0)

    def fail_over_all() -> None:
        cluster.gateways[0].kill()
        wait_until(lambda: cluster.gateways[1].fetch_metric("tcp_connections") >= session_count
                   and adapter.fetch_metric("fix_unready_sessions") == 0)

    idle_seconds = 5
    logins = range(1, session_count + 1)
    cluster = start_exchange(account_ids=logins)
    with contextlib.ExitStack() as stack:
        adapter = stack.enter_context(contextlib.closing(Adapter(cluster)))
        start_time = time.perf_counter()
        connections = stack.enter_context(open_connections(adapter, logins))
        logon_seconds = time.perf_counter() - start_time
        time.sleep(1)
        start_cpu_seconds = read_process_usage(adapter)[0]
        time.sleep(idle_seconds)
        cpu_seconds, resident_mib = read_process_usage(adapter)
        round_trips = measure_round_trips(
            lambda index: connections[index * 7 % session_count].enter_order(index))
        print(f"\nrun {run_index}, {session_count} sessions: logon {logon_seconds:.2f} s;",
              f"idle CPU {(cpu_seconds - start_cpu_seconds) / idle_seconds:.0%};",
              f"{resident_mib:.0f} MiB; round trip {round_trips};",
              f"one order each {measure_seconds(enter_all_orders):.2f} s;",
              f"failover {measure_seconds(fail_over_all):.2f} s")


@pytest.mark.parametrize("account_count", [1, 256])
@pytest.mark.parametrize("run_index", range(3))
def test_print_throughput(start_exchange, run_index: int, account_count: int) -> None:
    """The client encodes its orders in advance, and only counts the reports."""
    def count_reports() -> None:
        report_count, data = 0, b""
        while report_count < order_count:
            data = data[-6:] + connection.socket.recv(1 << 20)
            report_count += data.count(b"\x01150=0\x01")

    order_count = 100_000
    account_ids = range(1, account_count + 1)
    cluster = start_exchange(account_ids=range(1, 257), balance=10**15)
    login = RiskDesk(cluster).apply_action("login create BROKER", *account_ids)
    cluster.passwords["BROKER"] = login["password"]
    with contextlib.closing(Adapter(cluster)) as adapter:
        connection = log_on(adapter, login="BROKER")
        connection.wait_until_recovered()
        orders = b"".join(connection.encode_message(
            make_order(index, Account=account_ids[index % account_count]))
            for index in range(order_count))
        start_cpu_seconds = read_process_usage(adapter)[0]
        threading.Thread(target=connection.socket.sendall, args=[orders]).start()
        seconds = measure_seconds(count_reports)
        cpu_seconds = read_process_usage(adapter)[0] - start_cpu_seconds
        print(f"\nrun {run_index}, {account_count} accounts: {order_count / seconds:.0f} orders/s;",
              f"{cpu_seconds / order_count * 1e6:.0f} us of CPU an order")
