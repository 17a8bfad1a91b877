"""Tests that an archived day exports unchanged, or is refused, whatever happens to the cluster."""

import pytest

from support.recovery import restore_backup
from support.risk_desk import RiskDesk
from support.session import open_session


@pytest.fixture
def start_archiving_cluster(start_exchange, tmp_path):
    """Return a function that starts a cluster whose archive is shared, and outlasts a restore."""
    return lambda *settings: start_exchange(f"record.archive_directory={tmp_path}/archive",
                                            *settings)


def archive_day(desk):
    """End the current day and archive it. Return its export."""
    day_number = desk.fetch_json("day show")["day_number"]
    desk.end_day()
    desk.run_command("orders archive --day-number", day_number)
    return desk.export_orders("--day-number", day_number)


def create_account(desk, account_id, firm):
    desk.run_command("account create", account_id, "--balance", 100_000)
    desk.run_command("account set-firm", account_id, firm)


def test_reused_account_id_shows_no_archived_order(start_archiving_cluster, tmp_path):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    for command in "firm create north", "firm create south", "account set-firm 1 south":
        desk.run_command(command)
    viewer = desk.create_operator("sam", "viewer", "south")
    cluster.run_command("backup", tmp_path / "backup")
    create_account(desk, 1001, "north")
    cluster.passwords["U01001"] = desk.apply_action("login create U01001 1001")["password"]
    for account_id in 1, 1001:
        open_session(cluster, account_id).enter_order(1)
    rows = archive_day(desk)
    restore_backup(cluster, tmp_path / "backup")
    create_account(desk, 1001, "south")

    options = ["--generation=0", "--day-number=1"]
    own_rows = [row for row in rows if row["account_id"] == "1"]
    assert own_rows and own_rows != rows
    assert viewer.export_orders(*options) == own_rows
    assert viewer.export_orders(*options, "--account-id=1001") == []
    assert desk.export_orders(*options, "--firm=south") == own_rows
    assert desk.export_orders(*options) == rows
