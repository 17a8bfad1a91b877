"""Tests that the bench's checker compares a real cluster's orders with their limits."""

import concurrent.futures

from support.bench import run_bench
from support.risk_desk import RiskDesk


def test_orders_obey_limits_that_change_under_load(start_cluster):
    cluster = start_cluster()
    desk = RiskDesk(cluster)

    def set_limits(max_position):
        for account_id in range(1, 11):
            desk.apply_action(f"account set-position-limit {account_id} "
                              f"--max-long {max_position} --max-short {max_position}")

    set_limits(10)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(run_bench, "--config", cluster.config_path, "--rate", 4000,
                                 "--duration", 2, "--warmup", 0)
        while not future.done():
            for max_position in (5, 30):
                set_limits(max_position)
    check = future.result()["check"]
    assert check["violation_count"] == 0
    assert check["limited_order_count"] > 0
    assert future.result()["rejected_by_reason"]["position_limit"] > 0
