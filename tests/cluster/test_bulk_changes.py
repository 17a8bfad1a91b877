"""Tests the import and export of accounts, their closure, and the removal of logins."""

import csv
import io
import uuid

import pytest

from kestrel_client import RejectReason, soup
from kestrel_client.messages import EnterOrder, Rejected
from support.cluster import kill_nodes
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import PRICE, SYMBOLS, open_session, send_login
from support.waiting import wait_for_value

ONBOARDING_FILE = """account_id,balance,max_order_quantity,mode,firm,firm_limit,logins
201,1000,5,net,ACME,3000,north BROKER:1
202,2000,,,ACME,,BROKER:0
203,500,,gross,-ZED,,
"""


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def write_file(tmp_path):
    def write_text(text):
        (tmp_path / "import.csv").write_text(text)
        return tmp_path / "import.csv"

    return write_text


def export_rows(desk, *arguments):
    text = desk.run_command("account export", *arguments).stdout
    return {int(row["account_id"]): row for row in csv.DictReader(io.StringIO(text))}


def test_import_creates_firms_and_logins_and_its_repeat_returns_the_passwords(cluster, desk,
                                                                              write_file):
    command = f"account import {write_file(ONBOARDING_FILE)} --request-id {uuid.uuid4()}"
    sequence = desk.fetch_last_sequence()
    plan = desk.fetch_json(command, "--dry-run")
    assert plan == {"dry_run": True, "row_count": 3, "created_account_count": 3, "changes": [],
                    "changed_row_count": 0, "created_login_count": 2,
                    "created_firms": ["-ZED", "ACME"]}
    assert desk.fetch_last_sequence() == sequence
    result = desk.apply_action(command)
    assert desk.fetch_json(command)["created_logins"] == result["created_logins"]
    assert [(row["outcome"], row["request_id"]) for row in desk.fetch_audit_records()] == [
        ("dry_run", None), ("applied", None), ("duplicate", None)]
    account = desk.fetch_json("account show 201")
    assert (account["firm"], account["mode"]) == ("ACME", "net")
    assert desk.fetch_json("firm show ACME")["available_credit"] == "0.0000"
    assert desk.fetch_json("login show BROKER")["account_ids"] == [202, 201]
    cluster.passwords |= {row["username"]: row["password"] for row in result["created_logins"]}
    session = open_session(cluster, "NORTH")
    session.expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, 6)
    session.enter_order(5)


def test_export_round_trips_into_its_own_and_into_an_empty_cluster(start_cluster, desk, write_file):
    desk.run_command("account import", write_file(ONBOARDING_FILE))
    desk.run_command("account set-limits 7 --max-open-orders 100 --max-order-quantity 500")
    desk.run_command("login update U00008 --cancel-on-disconnect true")
    text = desk.run_command("account export").stdout
    other_desk = RiskDesk(start_cluster(options=["--account-count=0", "--instrument-count=0"]))
    other_desk.run_command("account import", write_file(text))
    assert other_desk.run_command("account export").stdout == text

    desk.run_command("account kill 3")
    desk.run_command("account restrict 4", SYMBOLS[0])
    sequence = desk.fetch_last_sequence()
    path = write_file(desk.run_command("account export").stdout)
    result = desk.fetch_json("account import --update", path)
    assert (result["changed_row_count"], result["created_logins"]) == (0, [])
    assert desk.fetch_last_sequence() == sequence
    assert other_desk.expect_refusal("invalid_argument", "account import --update", path).count(
        "cannot set this control") == 2


def test_update_changes_only_the_given_cells_and_binds_a_paused_gateway(cluster, desk, write_file):
    desk.run_command("account set-limits 1 --max-open-orders 9")
    expected_rows = export_rows(desk)
    session = open_session(cluster)
    cluster.gateways[0].pause()
    order_id = session.send_order(10)
    path = write_file("account_id,balance,max_order_quantity,firm\n1,,5,\n2,7,,NEW\n3,,,\n")
    assert desk.fetch_json("account import --update --dry-run", path)["changes"] == [
        {"row": 2, "column": "limits"}, {"row": 3, "column": "balance"},
        {"row": 3, "column": "firm"}]
    assert desk.fetch_json("account import --update", path)["changed_row_count"] == 2
    cluster.gateways[0].resume()
    session.expect_report(Rejected, order_id=order_id)
    expected_rows[1] |= {"max_order_quantity": "5"}
    expected_rows[2] |= {"balance": "7.0000", "firm": "NEW"}
    assert export_rows(desk) == expected_rows


@pytest.mark.parametrize("options", [[], ["--dry-run"]])
def test_every_invalid_row_is_reported_and_nothing_changes(desk, write_file, options):
    desk.run_command("firm create ACME --limit 1000000")
    desk.run_command("login create PAIR 5 6")
    sequence = desk.fetch_last_sequence()
    path = write_file("""account_id,balance,mode,firm,firm_limit,logins
301,5,net,NEW,,
302,five,,,,
303,,,,,
301,5,,,,
5,,,NEW,,
304,1000001,,ACME,,
305,5,,acme,,
306,5,,NEW,,U00001
307,5,,,,TOOLONG
308,5,,LIMITED,100,
309,5,,LIMITED,200,
""")
    lines = desk.expect_refusal("invalid_argument", "account import --update", path,
                                *options).split("\n")
    expected_causes = ["five", "needs a balance", "also in row 2", "shares a login",
                       "exceed its limit", "only in case", "different firms", "TOOLONG", None,
                       "differs from that in row 11"]
    expected = [(row, cause) for row, cause in enumerate(expected_causes, start=3) if cause]
    assert len(lines) == len(expected), lines
    for line, (row, cause) in zip(lines, expected):
        assert line.startswith(f"import.csv: row {row}, ") and cause in line
    assert desk.fetch_last_sequence() == sequence


def test_import_cannot_grant_credit_twice(cluster, desk, write_file):
    desk.apply_action("account import --update", write_file(
        "account_id,firm,firm_limit,mode\n1,ACME,2000000,\n2,ACME,,net\n"))
    open_session(cluster).enter_order(6000)
    for rows in ["1,0,\n2,1000001,", "2,,gross"]:
        desk.expect_refusal("firm_limit_exceeded", "account import --update",
                            write_file(f"account_id,balance,mode\n{rows}\n"))
    desk.run_command("account import --update", write_file("account_id,balance\n1,0\n"))
    assert desk.fetch_json("firm show ACME")["available_credit"] == "400000.0000"
    desk.run_command("account import --update", write_file(
        "account_id,firm\n3,ACME\n2,default\n"))


def test_import_and_single_actions_do_not_undo_each_other(desk, write_file):
    issue_time = f"--issue-time={desk.fetch_json('action time')['issue_time']}"
    desk.run_command("account set-balance 1 5")
    path = write_file("account_id,balance\n2,8\n1,9\n")
    assert "row 3" in desk.expect_refusal("superseded", "account import --update", path, issue_time)
    desk.run_command("account import --update", path)
    desk.expect_refusal("superseded", "account set-balance 2 1", issue_time)
    desk.run_command("account import --update", write_file("account_id,balance\n3,1000000\n"))
    desk.expect_refusal("superseded", "account set-balance 3 1", issue_time)


def test_import_refuses_an_index_that_the_account_would_not_get(desk, write_file):
    for rows in ["1,NEW:1\n2,NEW:2", "1,NEW:0\n2,NEW:0", "1,U00001:1"]:
        assert "another UserRefIdx" in desk.expect_refusal(
            "invalid_argument", "account import --update", write_file(f"account_id,logins\n{rows}"))


def test_delayed_binding_does_not_undo_a_later_unbinding(desk):
    issue_time = f"--issue-time={desk.fetch_json('action time')['issue_time']}"
    desk.run_command("login bind U00001 2")
    desk.run_command("login bind U00001 3", issue_time)
    desk.run_command("login update U00001 --enabled false")
    desk.run_command("login unbind U00001 3")
    for accounts in ["3", "4 3"]:
        desk.expect_refusal("superseded", f"login bind U00001 {accounts}", issue_time)
    desk.run_command("login bind U00001 4 3")


def test_delayed_unbinding_does_not_undo_a_later_binding(desk, write_file):
    issue_time = f"--issue-time={desk.fetch_json('action time')['issue_time']}"
    desk.run_command("login update U00001 --enabled false")
    desk.run_command("login bind U00001 2 3")
    desk.run_command("account import --update", write_file("account_id,logins\n4,U00001\n"))
    for account_id in (2, 3, 4):
        desk.expect_refusal("superseded", "login unbind U00001 --renumber", account_id, issue_time)
    desk.run_command("login unbind U00001 1 --renumber", issue_time)
    assert desk.fetch_json("login show U00001")["account_ids"] == [2, 3, 4]


def test_repeat_of_an_applied_import_ignores_a_later_reinstatement(desk, write_file):
    desk.run_command("account kill 1")
    path = write_file("account_id,balance,killed\n1,5,true\n")
    command = f"account import --update {path} --request-id {uuid.uuid4()}"
    desk.run_command(command)
    desk.run_command("account reinstate 1")
    assert desk.fetch_json(command)["duplicate"]
    path.write_text("account_id,balance,restricted_symbols\n1,5,OTHER\n")
    desk.expect_refusal("request_id_conflict", command)


def test_repeated_import_waits_for_the_engine_that_the_first_awaits(cluster, desk, write_file):
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    path = write_file("account_id,max_order_quantity\n1,5\n")
    for _ in range(2):
        assert "engine-1" in desk.run_command("account import --update --timeout 1", path,
                                              expected_exit_code=2).stderr


def test_closed_account_frees_its_credit_and_stays_closed(cluster, desk, write_file):
    desk.run_command("firm create ACME --limit 2000000")
    desk.run_command("account set-firm 1 ACME")
    desk.run_command("account set-firm 2 ACME")
    desk.run_command("account set-balance 1 1000000 --next-day")
    open_session(cluster).generate_trade_reports(2)
    desk.expect_refusal("still_active", "account close 1")
    desk.run_command("account kill 1")
    desk.run_command("account close 1")
    firm = desk.fetch_json("firm show ACME")
    assert (firm["account_count"], firm["credit"]) == (1, "1000200.0000")
    cluster.run_command("down")
    start_new_generation(cluster)
    for command in ["account reinstate 1", "account deposit 1 1", "firm move-credit 2 1 1",
                    "account set-balance 1 1 --next-day", "login bind U00002 1",
                    "account import --update " + str(write_file("account_id,balance\n1,5\n"))]:
        desk.expect_refusal("account_closed", command)
    assert list(export_rows(desk, "--firm=ACME")) == [2]
    assert desk.fetch_json("account show 1")["closed"]
    assert len(desk.export_trades("--account-id=1")) == 2


def test_unbound_account_is_out_of_the_logins_reach(cluster, desk):
    cluster.passwords["DESK"] = desk.apply_action("login create DESK 1 2 3 4")["password"]
    desk.expect_refusal("still_active", "login unbind DESK 4")
    desk.run_command("login update DESK --enabled false")
    desk.run_command("login unbind DESK 4")
    for command in ["DESK 4", "DESK 1", "U00001 1"]:
        desk.expect_refusal("invalid_argument", "login unbind", *command.split())
    desk.run_command("login unbind DESK 1 --renumber")
    desk.run_command("login update DESK --enabled true")
    cluster.run_command("restart")
    assert desk.fetch_json("login show DESK")["account_ids"] == [2, 3]
    session = open_session(cluster, "DESK")
    session.enter_order(1)
    assert desk.fetch_json("account show 2")["open_order_count"] == 1
    session.send_requests(EnterOrder(1, "B", 1, SYMBOLS[0], PRICE, account_index=2))
    session.expect_report(Rejected, reason=RejectReason.ACCOUNT_NOT_AUTHORIZED)


def test_deleted_login_loses_its_session_also_at_a_paused_gateway(cluster, desk):
    session, other = open_session(cluster), open_session(cluster, 2, gateway_index=1)

    def list_sessions():
        result = desk.fetch_json("login sessions")
        return result["unresponsive_gateways"], [(row["username"], row["gateway"])
                                                 for row in result["sessions"] if row["connected"]]

    assert list_sessions() == ([], [("U00001", "gateway-0"), ("U00002", "gateway-1")])
    [row] = desk.fetch_json("login sessions --username U00002")["sessions"]
    assert row["address"] == other.socket.getsockname()[0]
    cluster.gateways[0].pause()
    session.send_order(10)
    desk.run_command("login delete U00001")
    assert list_sessions() == (["gateway-0"], [("U00002", "gateway-1")])
    cluster.gateways[0].resume()
    wait_for_value(list_sessions, ([], [("U00002", "gateway-1")]))
    assert desk.fetch_json("account show 1")["open_order_count"] == 0
    cluster.run_command("down")
    start_new_generation(cluster)
    send_login(cluster).expect_packet(soup.LOGIN_REJECTED)
    for command in ["show U00001", "update U00001 --enabled true", "bind U00001 1",
                    "reset-password U00001", "delete U00001"]:
        desk.expect_refusal("unknown_login", f"login {command}")
    desk.expect_refusal("already_exists", "login create U00001 2")
    assert desk.fetch_json("login list --account-id 1")["logins"] == []


def test_import_stops_reading_invalid_rows_at_the_limit(desk, write_file):
    path = write_file("account_id,balance\n" + "x\n" * 500_000)
    assert desk.expect_refusal("invalid_argument", "account import", path).endswith(
        "row 400002: the limit is 400000 rows; split the file")


def test_set_firm_follows_a_long_chain_of_logins(desk, write_file):
    """One pass over all logins for each link would exceed the command's timeout."""
    account_ids = range(1000, 31_000)
    rows = "".join(f"{index},1,L{index:05} L{index + 1:05}\n" for index in account_ids)
    desk.run_command("account import", write_file("account_id,balance,logins\n" + rows))
    desk.run_command("firm create NORTH")
    desk.run_command("account set-firm", account_ids[-1], "NORTH")
    assert list(export_rows(desk, "--firm", "NORTH")) == list(account_ids)


def test_export_carries_each_logins_cancel_on_disconnect(start_exchange, desk, write_file):
    expected_flags = {"ALGO": True, "BOT": True, "MANUAL": False, "ROBOT": True}
    desk.run_command("firm create alpha")
    desk.run_command("account create 1001 --firm alpha")
    for name, flag in expected_flags.items():
        desk.run_command("login create", name, 1001, "--cancel-on-disconnect", str(flag).lower())
    path = write_file(desk.run_command("account export --firm alpha").stdout)
    other_desk = RiskDesk(start_exchange())
    other_desk.run_command("account import", path)
    assert {name: other_desk.fetch_json("login show", name)["cancel_on_disconnect"]
            for name in expected_flags} == expected_flags


@pytest.mark.parametrize("verb", ["kill", "suspend"])
def test_import_does_not_drop_a_firms_block(start_exchange, desk, write_file, verb):
    for command in ["firm create alpha", "account create 1001 --firm alpha", f"firm {verb} alpha"]:
        desk.run_command(command)
    path = write_file(desk.run_command("account export --firm alpha").stdout)
    assert "column firm_state: a file cannot set this control" in RiskDesk(
        start_exchange()).expect_refusal("invalid_argument", "account import", path)
    desk.run_command("account import --update", path)


@pytest.mark.parametrize("text, expected_error", [
    ("account_id,balance,firm,logins\n1001,2,500,north\n", '"2,500" can be one number'),
    ("account_id,balance,max_order_notional,max_order_quantity,max_open_orders,"
     "max_messages_per_second,self_trade_prevention,firm,Firm Limit (USD)\n"
     "1001,5000,,,,,,north,10000\n", "rename it to firm_limit")])
def test_ambiguous_firm_cells_are_refused(desk, write_file, text, expected_error):
    assert expected_error in desk.expect_refusal("invalid_argument", "account import",
                                                 write_file(text))


def test_text_column_may_have_a_name_that_resembles_an_amount(desk, write_file):
    rows = [f"N{index},0.01,50,{name}\n" for index, name in enumerate(
        ["3M", "Abbott", "Adobe", "Aflac", "Airbnb", "Akamai"])]
    header = "symbol,tick_size,reference_price,Name\n"
    assert "holds the number 3M" in desk.expect_refusal(
        "invalid_argument", "instrument import", write_file(header + "".join(rows[:2])))
    path = write_file(header + "".join(rows))
    assert desk.fetch_json("instrument import", path)["row_count"] == 6


@pytest.mark.parametrize("rows", [
    "A,0,50\nB,x,50\nC,0.01,-5\n",
    "SYM000,0.01,50\nSYM001,0.01,50\nSYM002,0.01,50\n",
    "A,0,50\nB,x,50\nSYM000,0.01,50\n"],
    ids=["malformed", "listed", "both"])
def test_refused_instrument_import_lists_every_invalid_row(desk, write_file, rows):
    path = write_file("symbol,tick_size,reference_price\n" + rows)
    error = desk.run_command("instrument import", path, expected_exit_code=1).stderr
    assert all(f"row {number}," in error for number in [2, 3, 4])


def test_audit_filter_has_an_import_that_changes_only_the_engine_set(desk, write_file):
    desk.run_command("account import --update", write_file("account_id,engines\n7,0\n"))
    assert [row["action"] for row in desk.fetch_audit_records("--account-id", 7)] == [
        "account import"]
