"""Tests recovery at the design peak. It needs a whole host, so it runs only on request."""

import json
import os
import subprocess

import pytest

from support.cluster import KESTREL


@pytest.mark.skipif("KESTREL_TEST_PEAK" not in os.environ,
                    reason="set KESTREL_TEST_PEAK on an otherwise idle host with 32 CPUs")
@pytest.mark.xfail(reason="peak-1: a restarted replica catches up on CPUs and a disk that are full",
                   raises=AssertionError, strict=False)
def test_sequencer_crash_at_peak_costs_one_failover():
    result = subprocess.run([KESTREL, "bench", "--json", "--profile=fleet", "--rate=3e6",
                             "--duration=25", "--fault=sequencer-crash"], stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    if report["violation_count"] > 0:
        pytest.fail(f"an answer was wrong, which is not expected: {report['check']}")
    assert report["faults"][0]["recovered"]
    assert report["view_change_count"] <= 2  # The failover, and the return to replica 0.
