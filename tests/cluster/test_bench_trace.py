"""Tests `kestrel bench --trace` with a trace whose outcome is known."""

import pathlib
import subprocess
import sys

import pytest

from support.bench import run_bench
from support.cluster import run_kestrel

# Only the requests of one account are ordered, so no outcome depends on another account's timing.
TRACE_FILES = {
    "accounts.csv": "account_id,balance\n7,1000\n90,100000\n",
    "instruments.csv": "symbol,tick_size,reference_price\nABC,0.01,100\n",
    "orders.csv": """\
time_us,account_id,action,order_id,symbol,side,price,quantity,time_in_force,original_order_id
1000,7,new,1,ABC,buy,100.00,6,day,
1000,7,new,2,ABC,buy,95,4,day,
2000,7,new,5,ABC,buy,95,1,day,
3000,7,cancel,2
3000,7,new,6,ABC,buy,94,4,day,
4000,7,replace,7,ABC,buy,93,3,day,6
5000,90,new,1,ABC,sell,100,6,day,
6000,90,new,2,ABC,sell,109,1,ioc,
7000,90,new,3,XYZ,sell,100,1,day,
200000,7,replace,8,ABC,buy,95,1,day,2
200000,7,cancel,2
""",
}


@pytest.fixture
def trace_directory(tmp_path):
    for name, contents in TRACE_FILES.items():
        (tmp_path / name).write_text(contents)
    return tmp_path


def test_replay_gives_each_row_its_outcome(transport, trace_directory):
    history_directory = trace_directory / "history"
    report = run_bench("--trace", trace_directory, "--transport", transport, "--threads", 2,
                       "--history", history_directory)
    assert report["sent_by_action"] == {"new": 7, "cancel": 2, "replace": 2}
    assert report["accepted_count"] == 5
    assert report["rejected_by_reason"] == {"insufficient_balance": 1, "unknown_symbol": 1}
    assert report["trade_report_count"] == 2
    run_kestrel("verify", history_directory)


def test_second_replay_on_one_cluster_reports_reused_order_ids(start_cluster, trace_directory):
    cluster = start_cluster(options=["--accounts", trace_directory / "accounts.csv",
                                     "--instruments", trace_directory / "instruments.csv"])
    arguments = ("--trace", trace_directory, "--config", cluster.config_path)
    assert "pass --yes" in run_kestrel("bench", *arguments, expected_exit_code=1).stderr
    run_bench(*arguments, "--yes")
    result = run_kestrel("bench", *arguments, "--yes", expected_exit_code=1)
    assert "the cluster had seen their order ids" in result.stderr


BENCHMARKS_DIRECTORY = pathlib.Path(__file__).parents[2] / "benchmarks"


@pytest.mark.parametrize("kind", ["steady", "open", "at-limit", "cancel-waves", "requote-waves",
                                  "hot-instrument"])
def test_generated_trace_trades(tmp_path, kind):
    subprocess.run([sys.executable, BENCHMARKS_DIRECTORY / "make_trace.py", tmp_path,
                    "--rate=20000", "--row-count=40000", "--account-count=500",
                    "--instrument-count=20", "--seed=1", f"--kind={kind}"], check=True)
    report = run_bench("--trace", tmp_path)
    assert report["sent_count"] == 40_000
    assert min(*report["sent_by_action"].values(), report["trade_report_count"]) > 0
    assert any("balance" in reason for reason in report["rejected_by_reason"]) == (
        kind == "at-limit")


def test_trace_limit_is_the_wait_in_the_slowest_queue(tmp_path):
    (tmp_path / "instruments.csv").write_text("symbol\nA\nB\n")
    (tmp_path / "orders.csv").write_text("header\n" + "".join(
        f"0,1,new,{order_id},A,buy,1,1,day,\n" for order_id in range(1, 101)))
    output = subprocess.check_output(
        [sys.executable, BENCHMARKS_DIRECTORY / "trace_limit.py", tmp_path, "--gateway-ns=1000",
         "--engine-ns=2000"], text=True)
    # Order N waits 2 us for each of the N - 1 before it, and takes 1.6 us itself.
    assert output == "limit p50/p99/p99.9 us: 102/200/200 busiest engine 100%\n"
