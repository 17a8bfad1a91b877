"""Tests recovery at the design peak. It needs a whole host, so it runs only on request."""

import json
import os
import subprocess

import pytest

from support.cluster import KESTREL

pytestmark = pytest.mark.skipif("KESTREL_TEST_PEAK" not in os.environ,
                                reason="set KESTREL_TEST_PEAK on an idle host with 32 CPUs")


def run_peak(duration_seconds, fault):
    result = subprocess.run([KESTREL, "bench", "--json", "--profile=fleet", "--rate=3e6",
                             f"--duration={duration_seconds}", f"--fault={fault}"],
                            stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    if report["violation_count"] > 0:
        pytest.fail(f"an answer was wrong, which is not expected: {report['check']}")
    return report


@pytest.mark.xfail(reason="peak-1: a restarted replica catches up on CPUs and a disk that are full",
                   raises=AssertionError, strict=False)
def test_sequencer_crash_at_peak_costs_one_failover():
    report = run_peak(25, "sequencer-crash")
    assert report["faults"][0]["recovered"]
    assert report["view_change_count"] <= 2  # The failover, and the return to replica 0.


@pytest.mark.xfail(reason="K22: a sequencer that lacks CPU time publishes late",
                   raises=AssertionError, strict=False)
def test_disk_stall_at_peak_on_contended_cpus_refuses_no_order():
    report = run_peak(10, "cpu-contention+disk-stall")
    assert report["unavailable_count"] == 0
