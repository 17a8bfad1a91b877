"""Tests that a request has one effect and one outcome, whoever repeats it and wherever."""

import json
import shlex
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.recovery import parse_sequence, restore_backup, resume_market, start_new_generation
from support.risk_desk import RiskDesk
from support.session import PRICE, open_session
from support.waiting import wait_until
from test_generation_sources import stop_and_remove
from test_operators import list_routes

# Every action that the sequencer stores, in an order in which each applies. Later ones change or
# remove the subjects of earlier ones.
ACTIONS = [
    "firm create NORTH", "firm set-limit NORTH 90000000", "firm set-warning NORTH 50",
    "account create 5001 --balance 100 --firm NORTH", "account set-firm 3 NORTH",
    "account import {accounts}", "account deposit 5001 5", "account withdraw 5001 2",
    "firm move-credit 5001 3 1", "account set-balance 5001 50", "account set-mode 5001 net",
    "account set-position-limit 5001 --max-long 5", "account set-engines 5001 0",
    "account set-limits 5001 --max-open-orders 3", "instrument add NEW 1 100",
    "instrument import {instruments}", "account restrict 5001 NEW", "account unrestrict 5001 NEW",
    "account cancel-orders 5001 --symbol NEW", "instrument set-bands NEW 95 105",
    "instrument set-limits NEW --max-order-quantity 5", "instrument halt NEW",
    "instrument resume NEW", "instrument set-rules NEW --volatility-bps 100",
    "instrument call NEW", "instrument uncross NEW", "market set-rules --market-collar-bps 100",
    "market halt", "market resume", "market call", "market uncross",
    "trades break {match_number} --reason error", "login create PAIR 5001", "login bind PAIR 3",
    "login reset-password PAIR", "login update PAIR --enabled false", "login unbind PAIR 3",
    "login delete PAIR", "operator create carol --role risk --firm NORTH",
    "operator reset-token carol", "operator revoke carol", "firm suspend NORTH", "firm kill NORTH",
    "firm reinstate NORTH", "account kill 3", "account reinstate 3", "account kill 5001",
    "account close 5001", "day end --current", "instrument set-tick NEW 5",
    "instrument move NEW=0", "instrument delist NEW", "day start --day-number 2",
]
IMPORT_SUMMARY_KEYS = {"created_account_count", "changed_row_count", "created_login_count",
                       "created_firms"}


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(options=["--admins", 2])


def format_url_option(cluster, node_name):
    return f"--url=http://{cluster.nodes[node_name].http_address}"


def post_action(node, command, values, token=None):
    """Return the HTTP status and the JSON body."""
    status, text = node.send_request("POST", "/api/v1/" + command.replace(" ", "/"),
                                     json.dumps(values), token)
    return status, json.loads(text)


def fetch_balance(desk, account_id, *options):
    return desk.fetch_json("account balance", account_id, *options)["balance"]


def make_repeat_reply(reply):
    return {key: value for key, value in reply.items()
            if key not in IMPORT_SUMMARY_KEYS} | {"duplicate": True}


def remove_secrets(reply):
    result = reply | {key: None for key in ("password", "token") if key in reply}
    if "created_logins" in reply:
        result["created_logins"] = [remove_secrets(login) for login in reply["created_logins"]]
    return result


def execute_match(cluster, quantity=1, **fields):
    open_session(cluster, 1).enter_order(quantity, **fields)
    return open_session(cluster, 2).execute_order(quantity, side="S", **fields).match_number


def test_every_action_keeps_its_outcome_for_another_operator_node_and_generation(cluster, desk,
                                                                                 tmp_path):
    commands = {command for command, method in list_routes(cluster, desk).items()
                if method == "POST"}
    assert {" ".join(action.split()[:2]) for action in ACTIONS} == commands - {"orders archive"}
    paths = {name: tmp_path / f"{name}.csv" for name in ("accounts", "instruments")}
    paths["accounts"].write_text("account_id,balance,firm,logins\n5002,7,NORTH,ALGO\n")
    paths["instruments"].write_text("symbol,tick_size,reference_price\nA,1,100\nB,1,100\n")
    alice, bob = (desk.create_operator(name, "admin") for name in ("alice", "bob"))
    match_number = execute_match(cluster)
    requests = [f"{action.format(match_number=match_number, **paths)} --request-id {uuid.uuid4()}"
                for action in ACTIONS]
    replies = [alice.fetch_json(request, format_url_option(cluster, "admin-0"))
               for request in requests]
    expected_replies = [remove_secrets(make_repeat_reply(reply)) for reply in replies]

    def check_repeats():
        sequence = desk.fetch_last_sequence()
        for request, expected_reply in zip(requests, expected_replies):
            assert bob.fetch_json(request, format_url_option(cluster, "admin-1")) == expected_reply
        assert desk.fetch_last_sequence() == sequence

    check_repeats()
    desk.run_command("instrument add NEW 1 100")
    check_repeats()
    stop_and_remove(cluster, "log-*")  # Only the trade journal and the audit record have them.
    start_new_generation(cluster)
    check_repeats()


def test_transfer_without_a_request_id_is_refused(cluster):
    for command, values in [("account deposit", {}), ("account withdraw", {}),
                            ("firm move-credit", {"to_account_id": 2})]:
        status, body = post_action(cluster.nodes["admin-0"], command,
                                   values | {"account_id": 1, "amount": "5"})
        assert status == 400 and "request_id" in body["error"]


def test_repeated_uncross_has_the_result_of_its_own_auction(cluster, desk):
    buyer, seller = open_session(cluster, 1), open_session(cluster, 2)
    desk.apply_action("instrument call SYM000")
    buyer.enter_order(10)
    seller.enter_order(10, side="S")
    command = "instrument uncross SYM000 --request-id first"
    reply = desk.fetch_json(command)
    assert reply["auction_quantity"] == 10

    desk.apply_action("instrument call SYM000")
    open_session(cluster, 3).enter_order(30, price=PRICE + 10_000)
    open_session(cluster, 4).enter_order(30, side="S", price=PRICE + 10_000)
    assert desk.fetch_json("instrument uncross SYM000")["auction_quantity"] == 30
    assert desk.fetch_json(command) == reply | {"duplicate": True}


def test_another_operator_can_repeat_a_kill_that_awaits_an_engine(cluster, desk):
    alice, bob = (desk.create_operator(name, "risk") for name in ("alice", "bob"))
    command = f"account kill 7 --request-id incident {format_url_option(cluster, 'admin-0')}"
    for node in cluster.get_nodes("engine-1"):
        node.pause()
    for operator in (alice, bob):
        operator.run_command(command + " --timeout 1", expected_exit_code=2)
    bob.expect_refusal("request_id_conflict", command.replace("kill 7", "kill 8"))
    for node in cluster.get_nodes("engine-1"):
        node.resume()
    assert bob.fetch_json(command)["duplicate"]


def test_repeat_of_a_pending_break_on_the_next_day_is_no_conflict(cluster, desk):
    first, second = cluster.get_nodes("admin")
    values = {"match_number": execute_match(cluster), "reason": "error", "request_id": "break"}
    wait_until(lambda: len(desk.export_trades()) == 2, "the trade")
    first.set_fault_rules({"kinds": ["channel"], "drop": 1})
    option = format_url_option(cluster, second.name)
    with ThreadPoolExecutor() as executor:
        attempts = [executor.submit(post_action, first, "trades break", values)]
        wait_until(lambda: len(desk.export_trades(option)) == 4, "the break")
        desk.run_command("day end --current", option)
        desk.run_command("day start --day-number 2", option)
        attempts.append(executor.submit(post_action, first, "trades break", values))
        wait_until(lambda: len(desk.fetch_audit_records("--request-id=break", option)) == 2,
                   "the second attempt")
        first.set_fault_rules()
        assert {attempt.result()[0] for attempt in attempts} <= {200, 504}


def test_revocation_after_a_lost_reply_does_not_refuse_an_applied_action(start_exchange):
    cluster = start_exchange("channel.timeout=3s", options=["--admins", 2])
    desk = RiskDesk(cluster)
    first, second = cluster.get_nodes("admin")
    option = format_url_option(cluster, second.name)
    token = desk.create_operator("alice", "risk").token
    closed_count = max(cluster.fetch_metrics("sequencer", "channel_sessions_closed_total"))
    first.set_fault_rules({"kinds": ["channel"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        attempt = executor.submit(post_action, first, "account deposit",
                                  {"account_id": 7, "amount": "5", "request_id": "wire"}, token)
        wait_until(lambda: fetch_balance(desk, 7, option) == "1000005.0000", "the deposit")
        desk.run_command("operator revoke alice", option)
        wait_until(lambda: max(cluster.fetch_metrics("sequencer", "channel_sessions_closed_total"))
                   > closed_count, "the channel's timeout")
        first.set_fault_rules()
        assert attempt.result()[0] == 504
    wait_until(lambda: [row["outcome"] for row in desk.fetch_audit_records("--request-id=wire")]
               == ["applied"], "the outcome's record")


def test_refusal_by_the_admin_node_outlasts_its_cause(desk, tmp_path):
    path = tmp_path / "accounts.csv"
    path.write_text("account_id,balance,killed\n7,9000000,true\n")
    create = f"operator create alice --role admin --firm NORTH --request-id {uuid.uuid4()}"
    update = f"account import {path} --update --request-id ticket"
    for _ in range(2):
        assert "NORTH" in desk.expect_refusal("unknown_firm", create)
        assert "row 2, column killed" in desk.expect_refusal("invalid_argument", update)
    desk.run_command("firm create NORTH")
    desk.run_command("account kill 7")
    sequence = desk.fetch_last_sequence()
    assert "earlier outcome" in desk.expect_refusal("unknown_firm", create)
    assert "earlier outcome" in desk.expect_refusal("invalid_argument", update)
    desk.expect_refusal("request_id_conflict", create.replace("alice", "bob"))
    assert desk.fetch_last_sequence() == sequence


@pytest.mark.parametrize("does_firm_retry_first", [False, True])
def test_venue_repeats_a_firms_lost_transfer_under_the_firms_id(cluster, desk, tmp_path,
                                                                does_firm_retry_first):
    deposits = []
    for account_id, firm in [(1, "NORTH"), (2, "SOUTH")]:
        desk.run_command("firm create", firm)
        desk.run_command("account set-firm", account_id, firm)
        deposits.append((desk.create_operator(firm, "risk", firm),
                         f"account deposit {account_id} 5 --request-id wire-1"))
    cluster.run_command("backup", tmp_path / "backup")
    for operator, command in deposits:
        operator.run_command(command)
    cluster.run_command("down")
    start_new_generation(cluster, "--source", tmp_path / "backup/sequencer")

    for operator, command in deposits:
        callers = [operator, desk] if does_firm_retry_first else [desk, operator]
        replies = [caller.fetch_json(command, format_url_option(cluster, f"admin-{index}"))
                   for index, caller in enumerate(callers)]
        assert [reply["duplicate"] for reply in replies] == [False, True]
    assert not desk.fetch_json("account deposit 1 7 --request-id wire-1")["duplicate"]
    assert [fetch_balance(desk, account_id) for account_id in (1, 2)] == [
        "1000012.0000", "1000005.0000"]


def create_firm_operator(desk):
    desk.run_command("firm create NORTH")
    desk.run_command("account set-firm 1 NORTH")
    return desk.create_operator("north", "risk", "NORTH")


def test_lost_transfer_applies_once_if_its_audit_row_arrives_late(cluster, desk, tmp_path):
    operator = create_firm_operator(desk)
    command = "account deposit 1 100 --request-id wire-1"
    cluster.run_command("backup", tmp_path / "backup")
    cluster.nodes["admin-1"].kill()
    operator.run_command(command)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss", "--source",
                        tmp_path / "backup/sequencer")
    cluster.run_command("up", "--timeout=0", *(name for name in cluster.nodes if name != "admin-0"))
    desk.run_command(command, format_url_option(cluster, "admin-1"))
    cluster.start_nodes()
    for caller in (desk, operator):
        assert caller.fetch_json(command, format_url_option(cluster, "admin-0"))["duplicate"]
    assert fetch_balance(desk, 1) == "1000100.0000"


def test_firms_transfer_applies_once_after_a_restore_without_its_row(cluster, desk, tmp_path):
    operator = create_firm_operator(desk)
    command = "account withdraw 1 100 --request-id wire-1"
    cluster.run_command("backup", tmp_path / "backup")
    operator.run_command(command)
    restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    reply = desk.fetch_json(command)
    resume_market(cluster)
    assert operator.fetch_json(command) == reply | {"duplicate": True}
    assert not operator.fetch_json("account withdraw 1 5 --request-id wire-1")["duplicate"]
    assert fetch_balance(desk, 1) == "999895.0000"

    command = "account deposit 2 5 --request-id wire-2"
    desk.run_command(command)
    operator.expect_refusal("unknown_account", command)


def test_venues_retry_of_a_lost_transfer_applies_once_at_a_node_without_its_row(cluster, desk,
                                                                                tmp_path):
    def start_nodes_except(skipped_name):
        cluster.run_command("up", "--timeout=0", *(set(cluster.nodes) - {skipped_name}))

    operator = create_firm_operator(desk)
    command = "account deposit 1 100 --request-id wire-1"
    cluster.run_command("backup", tmp_path / "backup")
    cluster.nodes["admin-1"].kill()
    operator.run_command(command)
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss", "--source",
                        tmp_path / "backup/sequencer")
    start_nodes_except("admin-1")
    reply = desk.fetch_json(command)
    cluster.nodes["admin-0"].kill()
    start_nodes_except("admin-0")
    assert desk.fetch_json(command) == reply | {"duplicate": True}
    assert fetch_balance(desk, 1) == "1000100.0000"


def test_concurrent_equal_transfers_of_a_firm_and_the_venue_apply_once(cluster, desk):
    operator = create_firm_operator(desk)
    cluster.run_command("down")
    start_new_generation(cluster)
    command = "account deposit 1 100 --request-id wire-1"
    venue_url = format_url_option(cluster, "admin-1")
    desk.run_command("account deposit 2 1", venue_url)  # It waits for the audit record.
    cluster.set_fault_rules("sequencer", {"sources": ["admin-1"], "kinds": ["channel"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        venue_transfer = executor.submit(desk.run_command, command, venue_url)
        wait_until(lambda: "wire-1" in desk.run_command("audit list --json", venue_url).stdout,
                   "the venue's attempt")
        operator.run_command(command, format_url_option(cluster, "admin-0"))
        cluster.set_fault_rules("sequencer")
        venue_transfer.result()
    assert fetch_balance(desk, 1) == "1000100.0000"


def test_firms_stored_refusal_does_not_refuse_the_venues_transfer(cluster, desk):
    operator = create_firm_operator(desk)
    cluster.run_command("down")
    start_new_generation(cluster)
    command = "account withdraw 1 1500000 --request-id wire-1"
    operator.run_command(command, expected_exit_code=1)
    desk.run_command("account deposit 1 1000000 --request-id wire-2")
    assert [desk.fetch_json(command)["duplicate"] for _ in range(2)] == [False, True]
    assert fetch_balance(desk, 1) == "500000.0000"


def test_firms_password_reset_with_a_guessable_id_is_refused_in_a_later_generation(cluster, desk):
    create_firm_operator(desk)
    operator = desk.create_operator("north-admin", "admin", "NORTH")
    command = "login reset-password U00001 --request-id"
    message = operator.expect_refusal("unknown_account", command, "reset-1")
    assert "32 random" in message
    cluster.run_command("down")
    start_new_generation(cluster)
    assert operator.expect_refusal("unknown_account", command, "reset-2") == message


def test_venues_repeat_after_a_firms_retry_applies_once_after_a_restore(cluster, desk, tmp_path):
    operator = create_firm_operator(desk)
    command = "account withdraw 1 100 --request-id wire-1"
    cluster.run_command("backup", tmp_path / "backup")
    operator.run_command(command)
    restore_backup(cluster, tmp_path / "backup")
    operator.run_command(command)
    assert desk.fetch_json(command)["duplicate"]
    assert fetch_balance(desk, 1) == "999900.0000"


def test_venues_repeat_applies_once_after_the_account_has_changed_its_firm(cluster, desk, tmp_path):
    for index in range(70):  # More than one slice of the sequencer's search.
        assert post_action(cluster.nodes["admin-0"], "firm create", {"name": f"F{index}"})[0] == 200
    operator = create_firm_operator(desk)
    command = "account deposit 1 100 --request-id wire-1"
    cluster.run_command("backup", tmp_path / "backup")
    operator.run_command(command)
    restore_backup(cluster, tmp_path / "backup")
    reply = operator.fetch_json(command)
    desk.run_command("account set-firm 1 F0")
    assert desk.fetch_json(command) == reply | {"duplicate": True}
    assert fetch_balance(desk, 1) == "1000100.0000"


@pytest.mark.parametrize("group, action, subject", [
    ("account", "kill", "1"), ("firm", "kill", "NORTH"), ("firm", "suspend", "NORTH")])
def test_firm_can_end_its_kill_that_the_venue_has_repeated(cluster, desk, tmp_path, group, action,
                                                           subject):
    operator = create_firm_operator(desk)
    command = f"{group} {action} {subject} --request-id"
    cluster.run_command("backup", tmp_path / "backup")
    operator.run_command(command, "kill-1")
    cluster.run_command("down")
    start_new_generation(cluster, "--source", tmp_path / "backup/sequencer")
    desk.run_command("account deposit 2 1 --request-id wire-1")  # It waits for the audit record.
    desk.run_command(command, "kill-1")
    operator.run_command(f"{group} reinstate {subject}")
    desk.run_command(command, "kill-2")
    operator.expect_refusal("forbidden", f"{group} reinstate {subject}")


@pytest.mark.parametrize("action", [
    "login create PAIR 3", "login reset-password U00001", "operator create carol --role risk",
    "operator reset-token dave", "account import {path}"])
def test_only_the_first_callers_repeat_returns_a_secret(cluster, desk, tmp_path, action):
    path = tmp_path / "accounts.csv"
    path.write_text("account_id,balance,logins\n5002,7,ALGO\n")
    alice, bob, _ = (desk.create_operator(name, "admin") for name in ("alice", "bob", "dave"))
    command = f"{action.format(path=path)} --request-id {uuid.uuid4()}"
    reply = make_repeat_reply(alice.fetch_json(command, format_url_option(cluster, "admin-0")))
    assert remove_secrets(reply) != reply
    option = format_url_option(cluster, "admin-1")
    for caller in (bob, desk):
        assert caller.fetch_json(command, option) == remove_secrets(reply)
    assert alice.fetch_json(command, option) == reply


def test_void_sequence_is_refused_as_a_bound(cluster, desk, tmp_path):
    execute_match(cluster)
    valid_sequence = parse_sequence(cluster.run_command("backup", tmp_path / "backup"))
    void_sequence = desk.fetch_json("account deposit 1 5")["sequence"]
    cluster.run_command("down")
    start_new_generation(cluster, "--source", tmp_path / "backup/sequencer")
    for command in ("trades export --through", "account positions 1 --sequence"):
        desk.run_command(command, valid_sequence)
        assert "is void" in desk.run_command(command, void_sequence, expected_exit_code=1).stderr


def test_delayed_action_does_not_undo_a_later_creation_or_removal(desk, tmp_path):
    def write_import(name, text):
        (tmp_path / name).write_text(text)
        return f"{name.partition('-')[0]} import {tmp_path / name}"

    def update_accounts(name, row):
        header = "account_id,balance,firm,firm_limit,logins,cancel_on_disconnect\n"
        return write_import(f"account-{name}", header + row) + " --update"

    desk.end_day()
    for command in ["firm create NORTH", "firm create SOUTH", "account set-firm 1 SOUTH",
                    "operator create alice --role viewer", "operator revoke alice",
                    "instrument add OLD 1 100", "instrument add GONE 1 100"]:
        desk.run_command(command)
    for earlier_command, *later_commands in [
        ("instrument move SYM000=1", "instrument move SYM000=0"),
        ("instrument move 'SYM000=1 SYM001=0'", "instrument move SYM001=1"),
        ("operator create alice --role admin", "operator revoke alice"),
        ("instrument add OLD 1 100", "instrument delist OLD"),
        (write_import("instrument-a", "symbol,tick_size,reference_price\nA,1,100\nGONE,1,100\n"),
         "instrument delist GONE"),
        ("instrument set-bands NEW 1 999", "instrument add NEW 1 100"),
        ("account set-balance 5001 9000", "account create 5001 --balance 9"),
        ("account set-balance 5002 9000", write_import("account-b", "account_id,balance\n5002,9")),
        ("firm set-limit EAST 9000", "firm create EAST --limit 9"),
        ("login update ALGO --cancel-on-disconnect false",
         "login create ALGO 5 6 --cancel-on-disconnect true"),
        (update_accounts("c", "5003,9000,,,,"), update_accounts("d", "5003,9,,,,")),
        (update_accounts("e", "5004,1,WEST,9000,,"), update_accounts("f", "5005,1,WEST,9,,")),
        (update_accounts("g", "8,,,,DESK,false"), update_accounts("h", "9,,,,DESK,true")),
        ("account set-firm 1 NORTH", "account set-firm 2 SOUTH", "login bind U00001 2"),
    ]:
        issue_time = desk.fetch_json("action time")["issue_time"]
        for command in later_commands:
            desk.run_command(command)
        arguments = shlex.split(earlier_command)
        desk.expect_refusal("superseded", *arguments, "--issue-time", issue_time)
        desk.run_command(*arguments)


def test_delayed_call_or_uncross_does_not_undo_a_later_one_of_the_other_scope(desk):
    desk.run_command("market call")
    for earlier_command, *later_commands in [
        ("market uncross", "instrument uncross SYM000", "instrument call SYM000"),
        ("market call", "instrument call SYM000", "instrument uncross SYM000"),
        ("instrument uncross SYM000", "market uncross", "market call"),
        ("instrument call SYM000", "market uncross"),
    ]:
        issue_time = desk.fetch_json("action time")["issue_time"]
        for command in later_commands:
            desk.run_command(command)
        desk.expect_refusal("superseded", earlier_command, "--issue-time", issue_time)
        desk.run_command(earlier_command)
    desk.run_command("instrument halt SYM001 --issue-time", issue_time)


def test_audit_record_hides_the_id_of_an_import_that_fails_before_it_has_a_batch(desk, tmp_path):
    path = tmp_path / "accounts.csv"
    request_id = str(uuid.uuid4())
    path.write_text("balance,logins\n5,ALGO\n")
    desk.expect_refusal("invalid_argument", "account import", path, "--request-id", request_id)
    path.write_text("account_id,balance,logins\n5001,5,ALGO\n")
    assert desk.fetch_json("account import", path, "--request-id", request_id)["created_logins"]
    assert request_id not in json.dumps(desk.fetch_audit_records())

    path.write_text("account_id,balance\n5002,5\n")
    request_id = desk.fetch_json("account import", path)["request_id"]
    assert desk.fetch_audit_records()[-1]["request_id"] == request_id


def test_archiving_is_audited_with_its_outcome(cluster, desk):
    desk.end_day()
    archive_path = cluster.directory / "archive"
    archive_path.write_text("not a directory")
    desk.expect_refusal("archive_failed", "orders archive --day-number 1")
    archive_path.unlink()
    desk.run_command("orders archive --day-number 1")
    assert [row["outcome"] for row in desk.fetch_audit_records()[-2:]] == ["refused", "applied"]
