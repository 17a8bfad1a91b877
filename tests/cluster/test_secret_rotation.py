"""Tests the replacement of each secret on a running cluster, and the nodes' own token."""

import uuid

import pytest

from kestrel_client import soup
from support.cluster import run_kestrel
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.session import open_session, send_login
from support.trader import BackgroundLoad


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def take_step(cluster, name, step):
    cluster.run_command("rotate-secret", name, step)
    cluster.load_secrets()
    cluster.run_command("restart")


def expect_failure(cluster, *arguments):
    return run_kestrel("cluster", arguments[0], cluster.directory, *arguments[1:],
                       expected_exit_code=1).stderr


@pytest.mark.parametrize("name", ["cluster_key", "admin_token"])
def test_rotation_under_load_loses_nothing_and_ends_the_old_value(cluster, desk, name):
    old_value, old_tokens = cluster.secrets[name], [cluster.node_token, cluster.admin_token]
    operator = desk.create_operator("anna", "risk")
    with BackgroundLoad(cluster):
        for step in ("add", "activate"):
            take_step(cluster, name, step)
            for token in old_tokens:
                assert cluster.gateways[0].send_request("GET", "/stalls", token=token)[0] == 200
        take_step(cluster, name, "retire")
    assert old_value not in (cluster.directory / "secrets.toml").read_text()
    retired_token = old_tokens[name == "admin_token"]
    for node in cluster.nodes.values():
        assert node.send_request("GET", "/stalls", token=retired_token)[0] == 401
        assert node.fetch_metric("packets_unauthenticated_total") == 0
    operator.run_command("account kill 1")


def test_password_key_rotation_keeps_only_the_passwords_and_tokens_that_were_reset(cluster, desk,
                                                                                   tmp_path):
    old_operator = desk.create_operator("anna", "viewer")
    desk.create_operator("boris", "viewer")
    for step in ("add", "activate"):
        take_step(cluster, "password_key", step)
    open_session(cluster, 2)
    old_operator.run_command("day show")
    cluster.passwords["U00001"] = desk.fetch_json("login reset-password U00001")["password"]
    operator = RiskDesk(cluster, desk.fetch_json("operator reset-token boris")["token"])
    take_step(cluster, "password_key", "retire")
    send_login(cluster, 2).expect_packet(soup.LOGIN_REJECTED)
    assert cluster.nodes["admin-0"].send_request("GET", "/api/v1/day/show",
                                                 token=old_operator.token)[0] == 401
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("down")
    start_new_generation(cluster)
    open_session(cluster).enter_order(1)
    operator.run_command("day show")


def test_repeat_returns_its_secret_after_password_key_has_changed(cluster, desk, tmp_path):
    path = tmp_path / "accounts.csv"
    path.write_text("account_id,balance,logins\n900,5,BULK\n")
    commands = {f"{command} --request-id {uuid.uuid4()}": key for command, key in [
        ("login reset-password U00001", "password"),
        ("operator create anna --role viewer", "token"),
        (f"account import {path}", "created_logins")]}
    secrets = [desk.fetch_json(command)[key] for command, key in commands.items()]
    assert all(secrets)
    for step in ("add", "activate"):
        take_step(cluster, "password_key", step)
    results = [(desk.fetch_json(command), key) for command, key in commands.items()]
    assert [result[key] for result, key in results if result["duplicate"]] == secrets


@pytest.mark.parametrize("name", ["cluster_key", "admin_token"])
def test_restore_brings_back_no_retired_secret(cluster, tmp_path, name):
    retired_tokens = [cluster.node_token, cluster.admin_token]
    take_step(cluster, name, "add")
    retired_values = [cluster.secrets[name], cluster.secrets["next"][name]]
    cluster.run_command("backup", tmp_path / "backup")
    for step in ("activate", "retire"):
        take_step(cluster, name, step)
    restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    secrets_text = (cluster.directory / "secrets.toml").read_text()
    assert not any(value in secrets_text for value in retired_values)
    statuses = [cluster.nodes["admin-0"].send_request("GET", "/stalls", token=token)[0]
                for token in [*retired_tokens, cluster.node_token, cluster.admin_token]]
    assert statuses == [401, 401, 200, 200]
    assert cluster.nodes["admin-0"].send_request("GET", "/api/v1/day/show",
                                                 token=retired_tokens[1])[0] == 401


def test_step_is_refused_out_of_order_or_before_every_node_has_the_last(cluster):
    assert "the next step for cluster_key is `add`" in expect_failure(
        cluster, "rotate-secret", "cluster_key", "retire")
    cluster.run_command("rotate-secret", "cluster_key", "add")
    assert "runs with other secrets" in expect_failure(cluster, "rotate-secret", "cluster_key",
                                                       "activate")


def test_edited_cluster_key_stops_no_node(cluster, tmp_path):
    pids = [node.read_pid() for node in cluster.nodes.values()]
    path = cluster.directory / "secrets.toml"
    path.write_text(path.read_text().replace(cluster.secrets["cluster_key"], "a" * 64))
    for arguments in [["restart"], ["backup", tmp_path / "backup"]]:
        assert "does not accept the cluster_key" in expect_failure(cluster, *arguments)
    assert [node.read_pid() for node in cluster.nodes.values()] == pids


def test_node_token_and_admin_token_do_not_replace_each_other(cluster):
    node = cluster.nodes["admin-0"]
    for path, token, other_token in [
            ("/api/v1/day/show", cluster.admin_token, cluster.node_token),
            ("/internal/v1/audit-sizes", cluster.node_token, cluster.admin_token)]:
        assert node.send_request("GET", path, token=token)[0] == 200
        assert node.send_request("GET", path, token=other_token)[0] == 401


def test_step_is_refused_while_a_paused_node_may_lack_the_last(cluster):
    cluster.run_command("rotate-secret", "cluster_key", "add")
    cluster.run_command("restart", *(name for name in cluster.nodes if name != "gateway-1"))
    cluster.nodes["gateway-1"].pause()
    assert "gateway-1 does not answer" in expect_failure(cluster, "rotate-secret", "cluster_key",
                                                         "activate")
    cluster.nodes["gateway-1"].kill()
    cluster.run_command("rotate-secret", "cluster_key", "activate")
