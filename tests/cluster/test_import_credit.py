"""Tests the firms' limits in an updating import."""

import pytest

from support.risk_desk import RiskDesk


@pytest.mark.xfail(reason="import_refuses_credit_reallocation", raises=AssertionError, strict=True)
def test_import_moves_unused_credit_within_a_firm_at_its_limit(start_exchange, tmp_path):
    desk = RiskDesk(start_exchange())
    desk.apply_action("firm create north --limit 10000")
    desk.apply_action("account create 1001 --firm north --balance 10000")
    desk.apply_action("account create 1002 --firm north")
    desk.end_day()
    path = tmp_path / "update.csv"
    path.write_text("account_id,balance\n1001,4000\n1002,6000\n")
    desk.run_command("account import --update", path)
