"""Tests the firms' limits in an updating import."""

from support.risk_desk import RiskDesk
from support.session import open_session


def test_import_moves_only_unused_credit_within_a_firm_at_its_limit(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.apply_action("account set-balance 1 10000")
    desk.apply_action("firm create north --limit 10000")
    desk.apply_action("account set-firm 1 north")
    desk.apply_action("account create 1002 --firm north")
    open_session(cluster, 1).enter_order(40)
    open_session(cluster, 2).execute_order(40, side="S")
    path = tmp_path / "update.csv"
    path.write_text("account_id,balance\n1002,6000\n1,0\n")
    desk.expect_refusal("firm_limit_exceeded", "account import --update", path)  # The day is open.
    desk.end_day()
    path.write_text("account_id,balance\n1002,6000.0001\n1,0\n")
    desk.expect_refusal("firm_limit_exceeded", "account import --update", path)
    path.write_text("account_id,balance\n1002,6000\n1,0\n")
    desk.run_command("account import --update", path)
    assert [desk.fetch_json("account show", account_id)["credit"] for account_id in (1, 1002)] == [
        "4000.0000", "6000.0000"]
