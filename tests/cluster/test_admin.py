"""Tests that each risk desk action has its effect on a trading session."""

import concurrent.futures
import json
import subprocess

import pytest

from kestrel_client import Canceled, Rejected, RejectReason, parse_price, soup
from support.cluster import KESTREL
from support.session import FULL_QUANTITY, PRICE, SYMBOLS, open_session, send_login
from support.waiting import wait_for_value


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.mark.parametrize("action, expected_balance",
                         [("deposit", "1000012.5000"), ("withdraw", "999987.5000")])
def test_concurrent_copies_of_a_transfer_apply_once(desk, action, expected_balance):
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        results = list(executor.map(desk.fetch_json,
                                    [f"account {action} 1 12.5 --request-id wire-1"] * 8))
    assert len({result["sequence"] for result in results}) == 1
    assert desk.fetch_json(f"account {action} 1 12.50 --request-id wire-1")["duplicate"]
    desk.expect_refusal("request_id_conflict", f"account {action} 1 13 --request-id wire-1")
    assert desk.fetch_json("account show 1")["balance"] == expected_balance


def test_withdrawal_cannot_take_reserved_funds(cluster, desk):
    session = open_session(cluster, gateway_index=1)
    session.enter_order(FULL_QUANTITY - 1)
    desk.expect_refusal("insufficient_balance", "account withdraw 1 100.0001")
    sequence = desk.fetch_json("account withdraw 1 100")["sequence"]
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
    assert desk.fetch_gateway_view(1) == {
        "gateway": "gateway-1", "state": "active", "balance": "999900.0000",
        "reserved": "999900.0000", "filled": "0.0000", "available": "0.0000",
        "open_order_count": 1, "epoch": 2, "sequence": sequence}
    assert desk.fetch_json("account exposure 1 --gateway gateway-0")["views"] == []


def test_each_limit_has_its_reject_reason_and_leaves_the_others(cluster, desk):
    session = open_session(cluster)
    desk.apply_action("account set-limits 1 --max-order-quantity 10")
    session.expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, 11)
    desk.apply_action("account set-limits 1 --max-order-notional 500")
    session.expect_order_reject(RejectReason.ORDER_NOTIONAL_LIMIT, 6)
    desk.apply_action("account restrict 1", SYMBOLS[0])
    session.expect_order_reject(RejectReason.RESTRICTED_SYMBOL)
    assert desk.fetch_json("account show 1")["restricted_symbols"] == [SYMBOLS[0]]
    desk.apply_action("account unrestrict 1", SYMBOLS[0])
    session.enter_order(5)
    desk.apply_action(
        "account set-limits 1 --max-open-orders 1 --self-trade-prevention cancel_oldest")
    session.expect_order_reject(RejectReason.OPEN_ORDER_LIMIT)
    desk.apply_action("account set-limits 1 --max-open-orders 0 --max-messages-per-second 1")
    session.send_requests(*(session.make_order(1) for _ in range(100)))
    reports = [session.receive_report() for _ in range(100)]
    assert {report.reason for report in reports if isinstance(report, Rejected)} == {
        RejectReason.MESSAGE_RATE_LIMIT}
    assert desk.fetch_json("account show 1")["limits"] == {
        "max_order_notional": "500.0000", "max_order_quantity": 10, "max_open_orders": 0,
        "max_messages_per_second": 1, "self_trade_prevention": "cancel_oldest"}


def test_instrument_can_be_added_halted_and_rebanded(cluster, desk):
    session = open_session(cluster)
    desk.apply_action("instrument add BRK/B 0.05 100 --engine 1")
    session.enter_order(1, symbol="BRK/B")
    desk.apply_action("instrument halt BRK/B")
    session.expect_order_reject(RejectReason.HALTED, symbol="BRK/B")
    desk.apply_action("instrument set-bands BRK/B 120 130")
    desk.apply_action("instrument resume BRK/B")
    session.expect_order_reject(RejectReason.OUTSIDE_PRICE_BAND, symbol="BRK/B")
    session.enter_order(1, symbol="BRK/B", price=parse_price("130"))
    assert desk.fetch_json("instrument list")["instruments"][-1] == {
        "symbol": "BRK/B", "instrument_id": 8, "engine": 1, "halted": False,
        "tick_size": "0.0500", "lower_band": "120.0000", "upper_band": "130.0000",
        "max_order_quantity": 0, "max_order_notional": "0.0000"}


def test_mass_cancel_selects_a_symbol_or_all(cluster, desk):
    session = open_session(cluster)
    order_ids = [session.enter_order(1, symbol=symbol) for symbol in SYMBOLS]
    desk.run_command("account cancel-orders 1 --symbol", SYMBOLS[1])
    session.expect_report(Canceled, order_id=order_ids[1], reason="S")
    session.wait_for_exposure(reserved=PRICE)
    desk.run_command("account cancel-orders 1")
    session.expect_report(Canceled, order_id=order_ids[0], reason="S")
    session.spend_remaining_balance(FULL_QUANTITY)


def test_login_lifecycle(cluster, desk):
    desk.expect_refusal("unknown_account", "login create firm 1 777")
    desk.expect_refusal("unknown_login", "login show firm")
    desk.run_command("account create 777 --balance 300")
    create_command = f"login create firm 777 --cancel-on-disconnect true --request-id {'1f' * 16}"
    password = cluster.passwords["FIRM"] = desk.apply_action(create_command)["password"]
    assert desk.fetch_json(create_command)["password"] == password
    desk.expect_refusal("already_exists", "login create firm 1")

    session = open_session(cluster, "FIRM")
    session.spend_remaining_balance(3)
    session.socket.close()
    engine = cluster.find_leader("engine-0")
    wait_for_value(lambda: engine.fetch_metric("engine_open_orders"), 0)

    new_password = desk.apply_action("login reset-password firm")["password"]
    send_login(cluster, "FIRM").expect_packet(soup.LOGIN_REJECTED)
    cluster.passwords["FIRM"] = new_password
    session = open_session(cluster, "FIRM")
    assert session.restated_orders == {}
    desk.apply_action("login bind firm 2")
    session.enter_order(FULL_QUANTITY, account_index=1)
    desk.apply_action("login update firm --enabled false")
    send_login(cluster, "FIRM").expect_packet(soup.LOGIN_REJECTED)
    assert desk.fetch_json("login list --account-id 777")["logins"] == [
        {"username": "FIRM", "enabled": False, "cancel_on_disconnect": True,
         "account_ids": [777, 2]}]
    assert [record["action"] for record in desk.fetch_audit_records("--account-id", 2)] == [
        "login bind"]
    audit_text = json.dumps(desk.fetch_audit_records())
    assert password not in audit_text and new_password not in audit_text


def test_top_accounts_are_ranked_by_filled_plus_reserved(cluster, desk):
    sessions = [open_session(cluster, account_id, account_id % 2) for account_id in (1, 2, 3)]
    sessions[0].enter_order(2000)
    sessions[1].execute_order(1000, side="S")
    sessions[1].wait_for_exposure(filled=1000 * PRICE)
    sessions[2].enter_order(3000)
    rows = desk.fetch_json("account top --limit 3")["accounts"]
    assert [(row["account_id"], row["used_percent"]) for row in rows] == [
        (3, "30.00"), (1, "20.00"), (2, "10.00")]
    assert desk.run_command("account list --after 2 --limit 2").stdout.splitlines()[3:] == [
        "account_id       balance     reserved  filled  used_percent  killed  kill_pending  "
        "gateway    firm        available  mode   warning  firm_state",
        "         3  1000000.0000  300000.0000  0.0000         30.00  false   false         "
        "gateway-1  default   700000.0000  gross  false    active",
        "         4  1000000.0000       0.0000  0.0000          0.00  false   false         "
        "-          default  1000000.0000  gross  false    active"]


def test_import_accepts_a_spreadsheet_file_and_applies_once(desk, tmp_path):
    path = tmp_path / "new & old accounts.csv"
    path.write_text('\ufeffAccount ID;Balance;Max Open Orders\r\n'
                    '201;"1.234,50";3\r\n\r\n202;7;\r\n')
    for is_duplicate in (False, True):
        result = desk.fetch_json("account import --request-id import-1", path)
        assert (result["row_count"], result["duplicate"]) == (2, is_duplicate)
    account = desk.fetch_json("account show 201")
    assert (account["balance"], account["limits"]["max_open_orders"]) == ("1234.5000", 3)
    assert desk.fetch_audit_records()[0]["arguments"]["file"] == path.name


def test_failed_import_names_the_cell_and_changes_nothing(desk, tmp_path):
    path = tmp_path / "rows.csv"
    oversized_rows = "".join(f"{1000 + index},1\n" for index in range(400_001))
    for group, text, code, message in [
        ("account", "account_id,balance\n201,1\n202,x\n", "invalid_argument",
         "row 3, column balance"),
        ("account", "account_id,balance,max_open_orders\n201,1,5\n\n7,1,\n", "already_exists",
         "row 4, column account_id"),
        ("account", "account_id,balance\n" + oversized_rows, "invalid_argument", "row 400002"),
        ("account", "", "invalid_argument", "missing column"),
        ("instrument", "symbol,tick_size,reference_price\nNEW,1,50\nSYM001,1,50\n",
         "already_exists", "row 3, column symbol"),
    ]:
        path.write_text(text)
        assert f"rows.csv: {message}" in desk.expect_refusal(code, f"{group} import", path)
    assert desk.fetch_last_sequence() == 0


def test_invalid_actions_are_explained_audited_and_change_nothing(desk):
    cases = [
        ("account deposit 1 0", "invalid_argument", "amount: the value must be above 0"),
        ("account deposit 1 -5", "invalid_argument", "is negative"),
        ("account deposit 1 0.00001", "invalid_argument", "more than 4 decimal places"),
        ("account deposit 1 100000000000000", "capacity_exceeded", "exceed the maximum"),
        ("account deposit 4294967295 1", "invalid_argument", "from 0 to 4294967294"),
        ("account reinstate 101", "unknown_account", "account 101"),
        ("account create 1", "already_exists", "account 1"),
        ("account set-limits 1", "invalid_argument", "at least one limit"),
        ("account set-limits 1 --self-trade-prevention on", "invalid_argument", "not one of off"),
        ("account cancel-orders 1 --symbol NONE", "unknown_instrument", "NONE"),
        ("instrument add TOOLONGNAME 1 10", "invalid_argument", "1 to 8 ASCII"),
        ("instrument add NEW 1 10 --engine 2", "invalid_argument", "not from 0 to 1"),
        ("instrument set-bands SYM000 2 1", "invalid_argument", "above upper_band"),
        ("login update none --enabled true", "unknown_login", "NONE"),
        ("login bind U00001 1", "already_exists", "already has the account"),
        ("day start --day-number 2", "wrong_market_phase", "day 1 has not ended"),
        ("day start", "invalid_argument", "--day-number"),
        ("day end", "invalid_argument", "--current"),
        ("day end --current --day-number 1", "invalid_argument", "exactly one"),
    ]
    for command, code, message in cases:
        assert message in desk.expect_refusal(code, command)
    assert desk.fetch_last_sequence() == 0
    assert [record["outcome"] for record in desk.fetch_audit_records()] == ["refused"] * len(cases)


def test_http_api_requires_the_token_and_exact_arguments(cluster, desk):
    node = cluster.nodes["admin-0"]
    path = "/api/v1/account/deposit"
    deposit = {"account_id": 1, "amount": "1.5", "request_id": "a"}
    assert node.send_request("POST", path, json.dumps(deposit), token="wrong")[0] == 401
    for target in ["/api/v1/trades/export", "/internal/v1/audit-sizes", "/internal/v1/audit-lines"]:
        assert node.send_request("GET", target, token="wrong")[0] == 401
    assert [(record["action"], record["outcome"]) for record in desk.fetch_audit_records()] == [
        ("account deposit", "unauthorized"), ("trades export", "unauthorized")]

    for body, message in [
        (json.dumps(deposit | {"amount": 1.5}), "send a decimal string"),
        (json.dumps(deposit | {"amont": "1"}), 'unknown parameter "amont"'),
        (json.dumps({"account_id": 1, "amount": "1"}), 'missing parameter "request_id"'),
        ("{", "not a flat JSON object"),
        ('{"amount":' + "[" * 3000 + "]" * 3000 + "}", "not a flat JSON object"),
    ]:
        status, text = node.send_request("POST", path, body)
        assert status == 400 and message in json.loads(text)["error"]
    status, text = node.send_request("POST", "/api/v1/account/cancel-orders?symbol=SYM000",
                                     '{"account_id": 1}')
    assert status == 400 and "query string" in text
    status, text = node.send_request("POST", path, json.dumps(deposit))
    assert (status, json.loads(text)) == (
        200, {"request_id": "a", "sequence": 1, "duplicate": False})


def test_lost_output_is_an_error_that_says_how_to_recover_it(cluster, desk):
    def run_without_output(command):
        with open("/dev/full", "w") as output:
            return subprocess.run([KESTREL, *command.split()], stdout=output, text=True,
                                  stderr=subprocess.PIPE, env={"KESTREL_CONFIG": cluster.directory})

    for command in ["--version", "account show 1", "console", "trades export",
                    f"cluster status {cluster.directory}"]:
        assert run_without_output(command).returncode == 1, command
    result = run_without_output("login create firm 1")
    assert result.returncode == 2
    request_id = json.loads(result.stderr.split("--request-id ")[1])
    reply = desk.apply_action("login create firm 1 --request-id", request_id)
    cluster.passwords["FIRM"] = reply["password"]
    open_session(cluster, "FIRM").enter_order(1)
