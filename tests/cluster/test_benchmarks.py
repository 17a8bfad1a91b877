"""Runs the benchmarks of the trade stream at a small size. Each aborts on a wrong result."""

import json

import pytest

from support.cluster import BUILD_DIRECTORY, run_program


def run_benchmark(name, pattern):
    output = run_program(BUILD_DIRECTORY / name, f"--benchmark_filter={pattern}",
                         "--benchmark_format=json").stdout
    return json.loads(output)["benchmarks"]


def test_sequencer_benchmark_delivers_reports():
    (result,) = run_benchmark("sequencer_benchmark", "smoke")
    assert result["items_per_second"] > 0
    assert result["bytes_to_services"] > 0


@pytest.mark.parametrize("name", ["receive", "apply", "publish", "sequence", "write", "poll"])
def test_stream_benchmark_measures_each_step(name):
    results = run_benchmark("stream_benchmark", f"^{name}_")
    assert results
    assert all(result["per_event"] > 0 for result in results)
