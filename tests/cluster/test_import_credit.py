"""Tests the firms' limits in an updating import."""

import pytest

from support.risk_desk import RiskDesk
from support.session import open_session


@pytest.fixture
def cluster(start_exchange):
    """Firm north is at its limit of 10,000, all of which account 1 has."""
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.apply_action("account set-balance 1 10000")
    desk.apply_action("firm create north --limit 10000")
    desk.apply_action("account set-firm 1 north")
    desk.apply_action("account create 1002 --firm north")
    return cluster


@pytest.mark.parametrize("command", ["day end --current", "account kill 1"])
def test_import_moves_only_unused_credit_within_a_firm_at_its_limit(cluster, desk, tmp_path,
                                                                    command):
    open_session(cluster, 1).enter_order(40)
    open_session(cluster, 2).execute_order(40, side="S")
    path = tmp_path / "update.csv"
    path.write_text("account_id,balance\n1002,6000\n1,0\n")
    desk.expect_refusal("firm_limit_exceeded", "account import --update", path)  # It can trade.
    desk.apply_action(command)
    path.write_text("account_id,balance\n1002,6000.0001\n1,0\n")
    desk.expect_refusal("firm_limit_exceeded", "account import --update", path)
    path.write_text("account_id,balance\n1002,6000\n1,0\n")
    desk.run_command("account import --update", path)
    assert [desk.fetch_json("account show", account_id)["credit"] for account_id in (1, 1002)] == [
        "4000.0000", "6000.0000"]


@pytest.mark.parametrize("has_session", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="import_refuses_credit_reallocation: the sequencer knows no open orders", strict=True,
    raises=AssertionError))])
def test_import_moves_the_credit_of_an_account_without_orders(cluster, desk, tmp_path, has_session):
    if has_session:
        open_session(cluster, 1)
    path = tmp_path / "update.csv"
    path.write_text("account_id,balance\n1002,6000\n1,4000\n")
    desk.run_command("account import --update", path)
    assert desk.fetch_json("firm show north")["credit"] == "10000.0000"
