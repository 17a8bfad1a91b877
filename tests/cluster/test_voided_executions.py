"""Tests that a client learns of the executions that a restore has voided."""

import pytest

from support.fix import log_on
from support.recovery import restore_backup
from support.session import open_session
from support.waiting import wait_for_value
from test_abandoned_generation import execute_self_trade, query_executions
from test_fix_trading_day import restore_backup as restore_with_adapter


@pytest.fixture
def cluster(fix_adapter):
    return fix_adapter.cluster


def test_end_marker_reports_only_a_cursor_that_counts_voided_executions(cluster, tmp_path):
    execute_self_trade(cluster, 2)
    cluster.run_command("backup", tmp_path / "backup")
    surviving_cursor = query_executions(cluster, 1, {0: 0})[1].execution_cursor
    execute_self_trade(cluster, 4)
    voided_cursor = query_executions(cluster, 1, {0: 0})[1].execution_cursor
    restore_backup(cluster, tmp_path / "backup")
    execute_self_trade(cluster, 4)
    for cursor, is_voided in [(surviving_cursor, False), (voided_cursor, True)]:
        generations, marker = query_executions(cluster, 1, cursor)
        assert (generations, marker.is_history_unavailable) == ([1, 1], is_voided)

    abandoned_cursor = marker.execution_cursor
    restore_backup(cluster, tmp_path / "backup")
    assert query_executions(cluster, 1, abandoned_cursor)[1].is_history_unavailable


@pytest.mark.parametrize("is_voided", [True, False])
def test_fix_session_gets_news_of_a_voided_trade(fix_adapter, cluster, desk, tmp_path, is_voided):
    if is_voided:
        cluster.run_command("backup", tmp_path / "backup")
    connection = log_on(fix_adapter)
    connection.enter_order("order", OrderQty=30)
    open_session(cluster, 2).execute_order(20, side="S")
    connection.expect_message(ExecType="F")
    connection.log_out()
    if not is_voided:
        wait_for_value(lambda: len(desk.export_trades()), 2)
        cluster.run_command("backup", tmp_path / "backup")
    restore_with_adapter(fix_adapter, cluster, tmp_path / "backup")
    connection = log_on(fix_adapter, connection.next_number)
    if is_voided:
        connection.expect_message(Headline="history_unavailable")
    connection.expect_message(ClOrdID="order", ExecType=3 if is_voided else 4)
