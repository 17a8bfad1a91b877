"""Times the FIX adapter. Not part of the test suite: run `pytest -s` on this file by name."""

import contextlib
import statistics
import time

import pytest

from support.fix import Adapter
from support.session import LARGE_ACCOUNT_IDS, open_session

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
