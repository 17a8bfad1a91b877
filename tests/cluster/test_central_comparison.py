"""Tests the rate search of benchmarks/central_check/compare.py, without running a cluster."""

import argparse
from pathlib import Path

import pytest


@pytest.mark.parametrize("capacity", [120_000, 700_000, 5_000_000])
def test_search_brackets_the_highest_sustained_rate(monkeypatch, capacity):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks" / "central_check")
    import compare

    def run_bench(arguments, check, rate, seed):
        return compare.Run((1, 2, 3), is_overloaded=rate > capacity, is_sustained=rate <= capacity)

    monkeypatch.setattr(compare, "run_bench", run_bench)
    arguments = argparse.Namespace(checks=["native"], rates=[300_000, 1_000_000, 3_000_000],
                                   repeats=3, search_steps=4)
    runs = compare.measure_latencies(arguments)
    lower, upper = compare.search_sustained_rates(arguments, runs)["native"]
    assert lower <= capacity < upper < 1.2 * lower
