"""Tests which requests would stop trading if they waited behind an import."""

import pytest

from support.cluster import run_kestrel
from support.risk_desk import RiskDesk
from support.waiting import wait_until


def read_sequencer_log(desk, cluster):
    """Return the sequencer's log, with the entries of all earlier commands."""
    def read_log():
        return run_kestrel("journal", "log", cluster.find_leader("sequencer").data_directory).stdout

    desk.run_command("account deposit 1 1")
    wait_until(lambda: "deposit" in read_log(), "the last entry")
    return read_log()


def test_only_a_permitted_control_is_announced(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    viewer = desk.create_operator("vera", "viewer", "default")
    operator = desk.create_operator("rita", "risk", "default")
    for caller in (viewer, operator, desk):
        caller.run_command("action time")
    operator.expect_refusal("forbidden", "market halt")
    viewer.expect_refusal("forbidden", "account set-limits 1 --max-open-orders 1")
    operator.run_command("account unrestrict 1 SYM000")
    operator.run_command("account set-limits 1 --max-open-orders 1")
    assert read_sequencer_log(desk, cluster).count("type=control_announcement") == 1


def test_firms_control_is_announced_only_for_a_subject_of_that_firm(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("firm create NORTH")
    desk.run_command("account set-firm 2 NORTH")
    operator = desk.create_operator("nora", "admin", "NORTH")
    commands = ["account set-limits {account_id} --max-open-orders 1", "firm suspend {firm}",
                "login update U{account_id:05} --enabled false"]
    for command in commands:
        operator.run_command(command.format(account_id=1, firm="default"), expected_exit_code=1)
        operator.run_command(command.format(account_id=9999, firm="NONE"), expected_exit_code=1)
        operator.run_command(command.format(account_id=2, firm="NORTH"))
    assert read_sequencer_log(desk, cluster).count("type=control_announcement") == len(commands)


@pytest.mark.xfail(reason="clock_query_stops_trading_during_import: a kill waits for no check",
                   strict=True, raises=pytest.fail.Exception)
def test_kill_of_another_firms_account_is_not_announced(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("firm create NORTH")
    operator = desk.create_operator("nora", "risk", "NORTH")
    operator.run_command("action time")  # The admin node then knows the token.
    operator.expect_refusal("unknown_account", "account kill 1")
    if "type=control_announcement" in read_sequencer_log(desk, cluster):
        pytest.fail("a refused kill is announced")
