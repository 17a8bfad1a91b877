"""Tests that a restore or a promotion revives no password or token before an administrator acts."""

import pytest

from kestrel_client import RejectReason, soup
from support.cluster import run_kestrel
from support.recovery import restore_backup, resume_market, start_new_generation
from support.risk_desk import RiskDesk
from support.session import open_session, send_login
from support.standby import LONG_TIMEOUT


def fetch_status(cluster, operator, node_name="admin-0"):
    return cluster.nodes[node_name].send_request("GET", "/api/v1/day/show", token=operator.token)[0]


def expect_held(cluster, operator):
    for index in range(len(cluster.gateways)):
        session = send_login(cluster, 1, index)
        assert b"restored" in session.expect_packet(soup.DEBUG)
        assert session.receive_packet() is None  # A library retries, unlike after a rejection.
    assert [fetch_status(cluster, operator, node.name)
            for node in cluster.get_nodes("admin")] == [401, 401]
    for command in "market resume", "account kill 2":
        assert "restored" in operator.run_command(command, expected_exit_code=1).stderr


@pytest.mark.parametrize("recovery", ["restore", "promotion"])
def test_restored_credentials_work_only_once_they_are_replaced_or_accepted(
        start_exchange, start_with_standby, promote_standby, tmp_path, recovery):
    if recovery == "restore":
        cluster = start_exchange()
    else:
        cluster, standby = start_with_standby(LONG_TIMEOUT)
        standby.start_process()
    operator, revoked_operator, _ = [RiskDesk(cluster).create_operator(name, "admin")
                                     for name in ("anna", "boris", "carla")]
    if recovery == "restore":
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    else:
        passwords = cluster.passwords
        cluster, _ = promote_standby(cluster, standby)
        cluster.passwords = passwords
    desk = RiskDesk(cluster)
    operator, revoked_operator = (RiskDesk(cluster, old_desk.token)
                                  for old_desk in (operator, revoked_operator))
    expect_held(cluster, operator)

    desk.run_command("operator revoke boris")
    desk.apply_action("login update U00003 --enabled false")
    cluster.passwords["U00002"] = desk.apply_action("login reset-password U00002")["password"]
    open_session(cluster, 2).expect_order_reject(RejectReason.HALTED)
    replaced_operator = RiskDesk(cluster, desk.fetch_json("operator reset-token carla")["token"])
    replaced_operator.apply_action("market halt")
    expect_held(cluster, operator)
    cluster.run_command("down")
    cluster.start_nodes()  # The nodes now start from compacted events.
    expect_held(cluster, operator)

    resume_market(cluster)
    desk.apply_action("market halt")
    cluster.run_command("down")
    cluster.start_nodes()
    open_session(cluster, 1).expect_order_reject(RejectReason.HALTED)
    send_login(cluster, 3).expect_packet(soup.LOGIN_REJECTED)
    assert (fetch_status(cluster, operator), fetch_status(cluster, revoked_operator)) == (200, 401)


def test_hold_applies_to_a_backup_of_earlier_rules_and_survives_a_new_generation(start_exchange,
                                                                                 tmp_path):
    cluster = start_exchange("max_rule_version=3")
    operator = RiskDesk(cluster).create_operator("anna", "admin")
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    expect_held(cluster, operator)
    cluster.run_command("down")
    start_new_generation(cluster)
    expect_held(cluster, operator)
    resume_market(cluster)
    open_session(cluster, 1).enter_order(1)


def test_restore_holds_and_names_a_password_key_that_may_be_retired(start_exchange, tmp_path):
    cluster = start_exchange()
    operator = RiskDesk(cluster).create_operator("anna", "admin")
    for step in "add", "activate":
        cluster.run_command("rotate-secret", "password_key", step)
        cluster.run_command("down")
        cluster.start_nodes()
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("down")
    cluster.directory.rename(tmp_path / "old")
    result = run_kestrel("cluster", "restore", cluster.directory, tmp_path / "backup")
    assert "unfinished rotation of password_key" in result.stderr
    cluster.start_nodes()
    expect_held(cluster, operator)
