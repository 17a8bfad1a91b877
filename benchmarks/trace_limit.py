#!/usr/bin/env python3
"""Prints the least accept latency that a trace allows: the waits of ideal FIFO queues.

Accounts go to the gateways in turn, and instruments to the engines, as in `kestrel bench --trace`.
The default costs are those of a minimal order path in a backlog (journal/uneven-traffic.md). The
model has no stalls, no held requests and no late generator.
"""

import argparse
import csv
import heapq
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

UNLOADED_LATENCY_US = 1.6


class Request(NamedTuple):
    forward_time_us: float  # When its gateway has finished it.
    send_time_us: int
    engine_index: int
    is_new: bool


def simulate_gateways(options: argparse.Namespace) -> Iterator[Request]:
    """Yield the trace's requests in the order in which they leave the gateways."""
    with (options.trace_directory / "instruments.csv").open() as file:
        engine_indexes = {row["symbol"]: index % options.engines
                          for index, row in enumerate(csv.DictReader(file))}
    order_engine_indexes: dict[tuple[str, str], int] = {}
    idle_times_us = [0.0] * options.gateways
    queued_requests: list[Request] = []
    with (options.trace_directory / "orders.csv").open() as file:
        next(file)
        for time_text, account_id, action, order_id, *cells in csv.reader(file):
            if action == "cancel":
                engine_index = order_engine_indexes.pop((account_id, order_id), 0)
            else:
                engine_index = engine_indexes[cells[0]]
                order_engine_indexes.pop((account_id, cells[5]), None)
                if cells[4] != "ioc":
                    order_engine_indexes[account_id, order_id] = engine_index
            time_us, index = int(time_text), (int(account_id) - 1) % options.gateways
            while queued_requests and queued_requests[0].forward_time_us <= time_us:
                yield heapq.heappop(queued_requests)
            idle_times_us[index] = max(idle_times_us[index], time_us) + options.gateway_ns / 1e3
            heapq.heappush(queued_requests,
                           Request(idle_times_us[index], time_us, engine_index, action == "new"))
    yield from sorted(queued_requests)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_directory", type=Path)
    parser.add_argument("--gateways", type=int, default=8)
    parser.add_argument("--engines", type=int, default=6)
    parser.add_argument("--gateway-ns", type=float, default=340, help="with the responses")
    parser.add_argument("--engine-ns", type=float, default=260)
    options = parser.parse_args()
    service_time_us = (options.gateway_ns + options.engine_ns) / 1e3
    idle_times_us = [0.0] * options.engines
    request_counts = [0] * options.engines
    latency_counts: Counter[int] = Counter()
    for forward_time_us, send_time_us, index, is_new in simulate_gateways(options):
        idle_times_us[index] = max(idle_times_us[index], forward_time_us) + options.engine_ns / 1e3
        request_counts[index] += 1
        if is_new:
            wait_us = idle_times_us[index] - send_time_us - service_time_us
            latency_counts[math.ceil(UNLOADED_LATENCY_US + wait_us)] += 1
    latencies_us = sorted(latency_counts.elements())
    print("limit p50/p99/p99.9 us:",
          "/".join(str(latencies_us[int(share * len(latencies_us))]) for share in (.5, .99, .999)),
          f"busiest engine {max(request_counts) / sum(request_counts):.0%}")


if __name__ == "__main__":
    main()
