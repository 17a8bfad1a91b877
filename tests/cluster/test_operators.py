"""Tests operators: their tokens, their roles, and the isolation of one firm from another."""

import json
import re
import urllib.parse
import uuid

import pytest

from support.cluster import kill_nodes
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import open_session

ROLES = ["viewer", "risk", "admin"]
# The lowest role of a route, and whether a firm's operator may call it. Any other query is open to
# all, and any other action only to the venue's administrators.
PERMISSIONS = {
    ("viewer", False): {"node list", "orders coverage", "instrument propose-moves"},
    ("risk", True): {
        "account deposit", "account withdraw", "account set-balance", "account set-mode",
        "account set-position-limit", "account set-limits", "account restrict",
        "account unrestrict", "account kill", "account reinstate", "account cancel-orders",
        "firm set-limit", "firm set-warning", "firm move-credit", "firm suspend", "firm kill",
        "firm reinstate"},
    ("risk", False): {"instrument set-limits", "instrument halt", "market halt",
                      "account set-engines"},
    ("admin", True): {"login update", "login reset-password", "login bind", "login unbind",
                      "login delete", "operator revoke", "operator list"},
}
# Valid values for the required parameters that name no subject.
OTHER_VALUES = {"amount": "1", "mode": "net", "symbol": "SYM000", "limit": 100, "percent": 50,
                "max_long": 5, "max_order_quantity": 5, "enabled": "false", "day_number": 1,
                "engines": "all"}
OWN_SUBJECTS = {"account_id": 1, "to_account_id": 2, "account_ids": 2, "username": "U00001",
                "name": "OWN", "firm": "OWN"}
RIVAL_SUBJECTS = {"account_id": 77001, "to_account_id": 77002, "account_ids": 77002,
                  "username": "RIVAL", "name": "RIVAL", "firm": "RIVAL"}
ABSENT_SUBJECTS = {"account_id": 88001, "to_account_id": 88002, "account_ids": 88002,
                   "username": "NOONE", "name": "NOONE", "firm": "NOONE"}


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def firms(cluster, desk):
    """OWN has the accounts 1 and 2. RIVAL has 77001, 77002, and a login and an operator RIVAL."""
    desk.run_command("firm create OWN --limit 3000000")
    desk.run_command("firm create RIVAL")
    for account_id in (1, 2):
        desk.run_command("account set-firm", account_id, "OWN")
    for account_id in (77001, 77002):
        desk.run_command("account create", account_id, "--firm=RIVAL", "--balance=1000000")
    cluster.passwords["RIVAL"] = desk.apply_action("login create RIVAL 77001")["password"]
    return desk.create_operator("RIVAL", "admin", "RIVAL")


def list_routes(cluster, desk):
    """Return each command's HTTP method."""
    node = cluster.nodes["admin-0"]
    return {command: "POST" if "no route" in node.send_request("GET", format_path(command))[1]
            else "GET" for command in desk.fetch_json("operator show")["commands"]}


def format_path(command):
    return "/api/v1/" + command.replace(" ", "/")


def call_route(node, command, method, values, token):
    if method == "GET":
        target = f"{format_path(command)}?{urllib.parse.urlencode(values)}"
        return node.send_request("GET", target, token=token)
    return node.send_request("POST", format_path(command),
                             json.dumps(values | {"request_id": str(uuid.uuid4())}), token)


def select_parameters(node, command, method, token):
    """Return the items of ABSENT_SUBJECTS and OTHER_VALUES that the route has."""
    values = ABSENT_SUBJECTS | OTHER_VALUES
    while match := re.search(r'unknown parameter \\"(\w+)',
                             call_route(node, command, method, values, token)[1]):
        del values[match[1]]
    return values


def test_each_role_reaches_exactly_its_routes(cluster, desk):
    desk.run_command("firm create OWN")
    node = cluster.nodes["admin-0"]
    routes = list_routes(cluster, desk)
    assert routes.keys() > set().union(*PERMISSIONS.values())
    for role in ROLES:
        for firm in (None, "OWN"):
            operator = desk.create_operator(f"{role}-{firm}", role, firm)
            expected, actual = set(), set()
            for command, method in routes.items():
                default = ("viewer", True) if method == "GET" else ("admin", False)
                min_role, allows_firm = next(
                    (key for key, commands in PERMISSIONS.items() if command in commands), default)
                if ROLES.index(role) >= ROLES.index(min_role) and (allows_firm or not firm):
                    expected.add(command)
                status, _ = call_route(node, command, method, {"invalid": 1}, operator.token)
                assert status in (400, 403)
                if status == 400:
                    actual.add(command)
            assert actual == expected == set(operator.fetch_json("operator show")["commands"])
            for method, path in [("GET", "/stalls"), ("PUT", "/faults"), ("POST", "/reload"),
                                 ("GET", "/internal/v1/audit-sizes")]:
                assert node.send_request(method, path, token=operator.token)[0] in (401, 429)


def test_another_firms_subject_is_indistinguishable_from_an_absent_one(cluster, desk, firms):
    token = desk.create_operator("own-admin", "admin", "OWN").token
    node = cluster.nodes["admin-0"]
    allowed_commands = RiskDesk(cluster, token).fetch_json("operator show")["commands"]
    routes = list_routes(cluster, desk)
    sequence = desk.fetch_last_sequence()
    refusal_count = 0
    for command in allowed_commands:
        values = select_parameters(node, command, routes[command], token)
        subject_names = values.keys() & OWN_SUBJECTS.keys()
        values |= {name: OWN_SUBJECTS[name] for name in subject_names}
        for name in subject_names:
            rival, absent = (
                call_route(node, command, routes[command], values | {name: subjects[name]}, token)
                for subjects in (RIVAL_SUBJECTS, ABSENT_SUBJECTS))
            assert rival[0] == absent[0] == 404, (command, name, rival)
            assert rival[1] == absent[1].replace(str(ABSENT_SUBJECTS[name]),
                                                 str(RIVAL_SUBJECTS[name]))
            refusal_count += 1
    assert refusal_count >= 35
    assert desk.fetch_last_sequence() == sequence


def test_no_query_shows_another_firm(cluster, desk, firms):
    operator = desk.create_operator("own-admin", "admin", "OWN")
    rival_session, session = open_session(cluster, "RIVAL"), open_session(cluster)
    rival_session.enter_order(9, side="S")
    session.execute_order(5)
    desk.run_command("account create 3000 --firm RIVAL --balance 5")
    firms.run_command("firm move-credit 3000 77002 1")
    firms.run_command("account kill 77002")
    desk.run_command("account set-firm 3000 OWN")
    operator.run_command("account deposit 1 1")
    node = cluster.nodes["admin-0"]
    routes = list_routes(cluster, desk)
    for command in operator.fetch_json("operator show")["commands"]:
        if routes[command] == "GET":
            names = select_parameters(node, command, "GET", operator.token).keys()
            for values in [{}, {"day_number": 1}, {"account_id": 3000},
                           OWN_SUBJECTS | OTHER_VALUES]:
                _, text = call_route(node, command, "GET",
                                     {name: values[name] for name in names & values.keys()},
                                     operator.token)
                assert not re.search(r"RIVAL|\b7700[12]\b|default|U0000[3-9]", text), command
    for command in ("account list", "account top"):
        result = operator.fetch_json(command)
        assert result["account_count"] == len(result["accounts"]) == 3
        assert result["killed_count"] == 0
    assert [row["username"] for row in operator.fetch_json("login list")["logins"]] == [
        "U00001", "U00002"]
    assert [row["account_id"] for row in operator.export_trades()] == ["1"]
    assert [row["account_id"] for row in desk.export_trades("--firm=RIVAL")] == ["77001"]
    assert [row["action"] for row in operator.fetch_audit_records()] == ["account deposit"]


def test_firm_export_follows_an_account_that_joins(cluster, desk, firms):
    viewer = desk.create_operator("own-viewer", "viewer", "OWN")
    open_session(cluster, 99).generate_trade_reports(40_000)
    open_session(cluster).generate_trade_reports(2)
    with viewer.start_command("trades export --follow") as export:
        try:
            assert [export.stdout.readline().split(",")[2] for _ in range(3)] == [
                "account_id", "1", "1"]
            desk.run_command("account set-firm 3 OWN")
            desk.run_command("account set-firm 1 RIVAL")
            for account_id in (1, 3):
                open_session(cluster, account_id).generate_trade_reports(2)
            assert export.stdout.readline().split(",")[2] == "3"
            desk.run_command("operator revoke own-viewer")
            assert export.wait() == 1
        finally:
            export.kill()


def test_each_firm_has_its_own_request_ids(desk, firms):
    officer = desk.create_operator("own-risk", "risk", "OWN")
    firms.run_command("account deposit 77001 5 --request-id wire-1")
    assert not officer.fetch_json("account deposit 1 7 --request-id wire-1")["duplicate"]
    colleague = desk.create_operator("own-risk-2", "risk", "OWN")
    assert colleague.fetch_json("account deposit 1 7 --request-id wire-1")["duplicate"]
    assert len(officer.fetch_audit_records("--request-id=wire-1")) == 2
    assert len(desk.fetch_audit_records("--request-id=wire-1")) == 3


def test_firm_cannot_loosen_what_the_venue_imposed(desk, firms):
    officer = desk.create_operator("own-risk", "risk", "OWN")
    for limit in (0, 3000001):
        officer.expect_refusal("forbidden", "firm set-limit OWN", limit)
    officer.expect_refusal("firm_limit_exceeded", "account deposit 1 1000001")
    for group, subject, verb in [("account", 1, "kill"), ("firm", "OWN", "kill"),
                                 ("firm", "OWN", "suspend")]:
        for parties in [(officer, desk), (desk, officer)]:
            for party in parties:
                party.run_command(group, verb, subject)
            officer.expect_refusal("forbidden", group, "reinstate", subject)
            desk.run_command(group, "reinstate", subject)
        officer.run_command(group, verb, subject)
        officer.run_command(group, "reinstate", subject)


def test_audit_record_names_the_authenticated_operator(desk, firms):
    desk.create_operator("anna", "risk", "OWN").run_command("account kill 1 --operator boris")
    desk.create_operator("vera", "viewer").expect_refusal("forbidden", "account kill 2")
    desk.run_command("account kill 2 --operator anna")
    records = desk.fetch_audit_records()
    assert [(row["operator"], row["authenticated"], row["operator_firm"], row["outcome"])
            for row in records if row["action"] == "account kill"] == [
        ("anna", True, "OWN", "applied"), ("vera", True, None, "refused"),
        ("anna", False, None, "applied")]
    assert {row["request_id"] for row in records if row["action"] == "operator create"} == {None}


@pytest.mark.parametrize("command", ["operator revoke", "operator reset-token"])
def test_old_token_fails_at_an_admin_node_that_was_paused(cluster, desk, command):
    token = desk.create_operator("anna", "admin").token
    node = cluster.nodes["admin-1"]
    assert call_route(node, "account show", "GET", {"account_id": 1}, token)[0] == 200
    node.pause()
    result = desk.fetch_json(command, "anna")
    node.resume()
    for route, method in [("account kill", "POST"), ("account show", "GET"),
                          ("account reinstate", "POST")]:
        assert call_route(node, route, method, {"account_id": 1}, token) == (
            401, '{"error":"%sthe token is revoked"}\n' % ("account 1: " * ("kill" in route)))
    assert not desk.fetch_json("account show 1")["killed"]
    if "token" in result:
        RiskDesk(cluster, result["token"]).run_command("account kill 1")


def test_operators_survive_a_crash_and_a_new_generation(cluster, desk, firms):
    request_id = f"--request-id={uuid.uuid4()}"
    tokens = {desk.fetch_json("operator create anna --role risk", request_id)["token"]
              for _ in range(2)}
    revoked = RiskDesk(cluster, *tokens)
    desk.expect_refusal("already_exists", "operator create anna --role viewer")
    desk.expect_refusal("invalid_argument", "operator create vera")
    desk.expect_refusal("invalid_argument", "operator create vera --role viewer --request-id 1")
    desk.expect_refusal("unknown_firm", "operator create vera --role viewer --firm NOONE")
    desk.run_command("operator revoke anna")
    desk.expect_refusal("unknown_operator", "operator reset-token anna")
    successor = desk.create_operator("anna", "viewer", "OWN")
    firms.run_command("account deposit 77001 5 --request-id wire-1")
    kill_nodes(cluster.nodes.values())
    cluster.start_nodes()
    assert successor.fetch_json("operator show")["firm"] == "OWN"
    cluster.run_command("down")
    start_new_generation(cluster)
    assert "revoked" in revoked.run_command("day show", expected_exit_code=1).stderr
    assert successor.fetch_json("account list")["account_count"] == 2
    assert firms.fetch_json("account deposit 77001 5 --request-id wire-1")["duplicate"]
    assert desk.create_operator("vera", "risk").fetch_json("account kill 3")["sequence"]
