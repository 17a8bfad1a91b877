"""Tests a gateway that gets a fraction of a CPU."""

import time

import pytest

from support.session import LARGE_ACCOUNT_IDS
from support.trader import Trader, wait_for_answers


@pytest.mark.xfail(reason="slow-gateway: it still sends heartbeats, so no client leaves",
                   raises=AssertionError, strict=False)  # A stall of the host can cause a failover.
def test_client_leaves_a_gateway_that_lacks_cpu_time(start_exchange):
    cluster = start_exchange()
    trader = Trader(cluster, LARGE_ACCOUNT_IDS[0], gateway_index=0)
    for _ in range(40):
        cluster.gateways[0].pause()
        trader.send_order(1)
        time.sleep(0.08)
        cluster.gateways[0].resume()
        wait_for_answers([trader])
    assert trader.client.gateway_index == 1
