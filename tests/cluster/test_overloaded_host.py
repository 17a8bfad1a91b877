"""Tests a cluster that has far fewer CPUs than processes."""

import os
import random
import time

import pytest

from support.session import LARGE_ACCOUNT_IDS, PRICE, open_session
from support.waiting import wait_until

# What `cluster init` writes on a large host.
POLLING_SETTINGS = [
    "replication.heartbeat_interval=5ms", "replication.leader_timeout=50ms",
    "stream.heartbeat_interval=5ms", "stream.silence_timeout=150ms",
    *(f"nodes.{role}.idle_mode=yield" for role in ["gateway", "engine", "sequencer"])]


@pytest.fixture
def two_cpus():
    original_cpus = os.sched_getaffinity(0)
    # A random pair, so that parallel tests rarely share one.
    os.sched_setaffinity(0, random.sample(sorted(original_cpus), 2))
    yield
    os.sched_setaffinity(0, original_cpus)


@pytest.mark.parametrize("settings", [[], POLLING_SETTINGS], ids=["sleeping", "polling"])
def test_fleet_on_two_cpus_does_not_loop_through_elections(two_cpus, start_exchange, transport,
                                                           settings):
    def fetch_views():
        return [cluster.fetch_metrics(role, "replication_view") for role in ["engine", "sequencer"]]

    def trade_without_view_change():
        nonlocal report_count
        views = fetch_views()
        end_time = time.monotonic() + 3
        while time.monotonic() < end_time:
            for engine_index in range(8):
                session.generate_trade_reports(2, f"SYM00{engine_index}")
                report_count += 2
        return fetch_views() == views

    cluster = start_exchange(*settings, options=["--profile", "fleet"])
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0], gateway_index=23)
    report_count = 0
    wait_until(trade_without_view_change, "3 s of trading without a view change")
    session.wait_for_exposure(filled=report_count * PRICE)
