"""Clusters in which a log entry has crashed every replica of engine 0."""

import csv
import re
import subprocess

import pytest

from kestrel_client.messages import Accepted
from support.cluster import BUILD_DIRECTORY, run_program
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.stored_data import extract_cluster
from support.waiting import wait_for_value, wait_until

CRASHING = BUILD_DIRECTORY / "kestrel_crashing"  # See tests/trial.


@pytest.mark.parametrize(("name", "match_count", "open_order_count"),
                         [("cancel_during_auction", 3000, 0),
                          ("kill_during_restatement", 9000, 1000)])
def test_log_that_crashes_release_040_opens(name, match_count, open_order_count, tmp_path,
                                            watch_directory):
    cluster = extract_cluster("4b5ebc73", f"{name}.tar.xz", tmp_path / "cluster")
    watch_directory(cluster.directory)
    cluster.start_nodes()
    desk = RiskDesk(cluster)
    wait_for_value(lambda: len(desk.export_trades()), 2 * match_count)
    buyer = open_session(cluster, 1)
    assert list(buyer.restated_orders.values()) == open_order_count * [1]
    buyer.enter_order(1, symbol="SYM002")
    desk.apply_action("account kill 1")
    assert desk.fetch_json("account show 1")["open_order_count"] == 0


def wait_for_crashes(cluster):
    wait_until(lambda: sum(node["name"].startswith("engine-0-")
                           for node in cluster.fetch_running_nodes()) < 2, "two crashes")


def test_recovery_commands_name_the_entry_and_list_its_executions(init_exchange, tmp_path):
    cluster = init_exchange()
    run_program(CRASHING, "cluster", "up", cluster.directory)
    maker, taker = (open_session(cluster, account_id) for account_id in LARGE_ACCOUNT_IDS)
    maker.send_requests(*(maker.make_order(1) for _ in range(1000)))
    for _ in range(1000):
        maker.expect_report(Accepted)
    first_number = taker.execute_order(1, side="S").match_number + 1
    wait_for_value(lambda: len(RiskDesk(cluster).export_trades()), 2)
    cluster.set_fault_rules("sequencer", dict(sources=["engine"], drop=1))
    taker.send_order(999, side="S")
    wait_for_crashes(cluster)
    run_program(CRASHING, "cluster", "up", cluster.directory, "--timeout", 0)
    wait_for_crashes(cluster)

    backup = run_program(CRASHING, "cluster", "backup", cluster.directory, tmp_path / "backup",
                         expected_exit_code=1)
    description = re.search(r"log entry \d+ crashes the engine with SIGSEGV", backup.stderr)
    assert description, backup.stderr
    # It fails unless it stops the restarted replicas before they crash.
    subprocess.run([CRASHING, "cluster", "down", cluster.directory], capture_output=True)
    cluster.run_command("down", "--force")
    generation = run_program(CRASHING, "cluster", "new-generation", cluster.directory,
                             "--accept-data-loss")
    assert f"engine-0: {description[0]}" in generation.stdout
    with open(cluster.directory / "voided-executions.generation-0.csv", newline="") as file:
        numbers = [int(row["match_number"]) for row in csv.DictReader(file)]
    # A slice has 32 matches, and the one that reaches the 500th has sent nothing.
    assert 500 - 32 <= numbers[-1] - first_number + 2 < 500
    assert numbers == sorted(2 * list(range(first_number, numbers[-1] + 1)))
    cluster.start_nodes()
    open_session(cluster).enter_order(1)
