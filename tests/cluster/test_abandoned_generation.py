"""Tests cursors and export positions of a generation that the cluster's history has skipped."""

import shutil

import pytest

from kestrel_client.messages import AccountQuery, AccountQueryResponse, Executed
from support.recovery import resume_market
from support.risk_desk import RiskDesk
from support.session import PRICE, open_session, send_login

GENERATION_SIZE = 1 << 48


def query_executions(cluster, account_id, cursor):
    """Return the generation of each restated execution, and the end marker."""
    session = send_login(cluster, account_id)
    session.expect_login()
    session.send_requests(AccountQuery(is_restated=True, execution_cursor=cursor))
    generations = []
    while not isinstance(report := session.receive_report(), AccountQueryResponse):
        if isinstance(report, Executed):
            generations.append(report.match_number // GENERATION_SIZE % 256)
    return generations, report


def execute_self_trade(cluster, total_report_count):
    session = open_session(cluster)
    session.generate_trade_reports(2)
    session.wait_for_exposure(filled=total_report_count * PRICE)


def restore_backup(cluster, backup_directory, generation):
    cluster.run_command("down")
    shutil.rmtree(cluster.directory)
    cluster.run_command("restore", backup_directory, f"--generation={generation}")
    cluster.start_nodes()
    resume_market(cluster)


def start_restored_exchange(start_exchange, backup_directory, generation):
    """Return a cluster in `generation` that has one trade of generation 0."""
    cluster = start_exchange()
    execute_self_trade(cluster, 2)
    cluster.run_command("backup", backup_directory)
    restore_backup(cluster, backup_directory, generation)
    return cluster


@pytest.mark.parametrize("generation", [3, 40])
def test_restore_of_a_newer_backup_reports_that_executions_may_be_missing(start_exchange, tmp_path,
                                                                          generation):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("account deposit 1 100")
    cluster.run_command("backup", tmp_path / "older")
    execute_self_trade(cluster, 2)
    cluster.run_command("backup", tmp_path / "newer")

    restore_backup(cluster, tmp_path / "older", 2)
    generations, marker = query_executions(cluster, 1, {0: 0})
    assert (generations, marker.is_history_unavailable) == ([], False)
    abandoned_cursor = marker.execution_cursor

    restore_backup(cluster, tmp_path / "newer", generation)
    execute_self_trade(cluster, 4)
    generations, marker = query_executions(cluster, 1, abandoned_cursor)
    assert marker.is_history_unavailable
    assert generations == [generation] * 2
    for account_id, cursor, expected_generations in [(1, marker.execution_cursor, []),
                                                     (1, {0: 0}, [0, 0, generation, generation]),
                                                     (2, abandoned_cursor, [])]:
        generations, marker = query_executions(cluster, account_id, cursor)
        assert (generations, marker.is_history_unavailable) == (expected_generations, False)


def test_export_does_not_continue_from_the_start_of_a_skipped_generation(start_exchange, tmp_path):
    cluster = start_restored_exchange(start_exchange, tmp_path / "backup", 2)
    desk = RiskDesk(cluster)
    execute_self_trade(cluster, 4)
    # An export ends at this sequence while generation 1 has no event.
    result = desk.run_command("trades export --after", GENERATION_SIZE, expected_exit_code=1)
    assert "no event of generation 1" in result.stderr
    rows = desk.export_trades()
    assert len(rows) == 4
    for after in (rows[1]["sequence"], 2 * GENERATION_SIZE):
        assert desk.export_trades("--after", after) == rows[2:]


def test_restored_generation_without_events_is_not_abandoned(start_exchange, tmp_path):
    cluster = start_restored_exchange(start_exchange, tmp_path / "backup", 1)
    desk = RiskDesk(cluster)
    cluster.run_command("backup", tmp_path / "empty")
    cursor = query_executions(cluster, 1, {0: 0})[1].execution_cursor
    restore_backup(cluster, tmp_path / "empty", 3)
    execute_self_trade(cluster, 4)
    cluster.run_command("backup", tmp_path / "newest")
    restore_backup(cluster, tmp_path / "newest", 4)

    rows = desk.export_trades()
    assert len(rows) == 4 and desk.export_trades("--after", GENERATION_SIZE) == rows[2:]
    desk.run_command("trades export --after", 2 * GENERATION_SIZE, expected_exit_code=1)
    generations, marker = query_executions(cluster, 1, cursor)
    assert (generations, marker.is_history_unavailable) == ([3, 3], False)
