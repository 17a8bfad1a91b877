"""Tests firms: membership, the limit of their credit, credit moves, suspensions and kills."""

import pytest

from kestrel_client import Canceled, Executed, RejectReason
from kestrel_client.messages import CancelOrder
from support.cluster import kill_nodes
from support.recovery import start_new_generation
from support.session import SYMBOLS, open_session
from support.waiting import wait_for_value


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def firm(desk):
    """Accounts 1 and 2 have all of its limit."""
    desk.run_command("firm create ACME --limit 2000000")
    for account_id in (1, 2):
        desk.apply_action("account set-firm", account_id, "ACME")
    return "ACME"


def fetch_balances(desk, *account_ids):
    return [desk.fetch_json("account show", account_id)["balance"] for account_id in account_ids]


def test_accounts_and_logins_belong_to_one_firm(desk):
    desk.run_command("firm create ACME")
    desk.run_command("account create 500 --firm ACME --balance 70")
    desk.run_command("account create 501")
    desk.run_command("login create PAIR 3 4")
    desk.run_command("login create CHAIN 4 5")
    desk.run_command("account set-firm 3 ACME")
    accounts = desk.fetch_json("account list --firm ACME")["accounts"]
    assert [account["account_id"] for account in accounts] == [3, 4, 5, 500]
    assert [desk.fetch_json("login show", name)["firm"] for name in ("CHAIN", "U00001")] == [
        "ACME", "default"]
    assert [(firm["name"], firm["account_count"], firm["limit"])
            for firm in desk.fetch_json("firm list")["firms"]] == [
        ("default", 98, None), ("ACME", 4, None)]
    for code, command in [
        ("already_exists", "firm create ACME"),
        ("invalid_argument", "firm create SEVENTEEN-LETTERS"),
        ("invalid_argument", "firm set-limit default 5"),
        ("invalid_argument", "firm set-warning ACME 101"),
        ("unknown_firm", "firm kill acme"),
        ("unknown_firm", "firm show NONE"),
        ("unknown_firm", "account list --firm NONE"),
        ("unknown_firm", "account create 502 --firm NONE"),
        ("firm_mismatch", "login bind PAIR 501"),
        ("firm_mismatch", "login create MIXED 500 501"),
        ("firm_mismatch", "firm move-credit 500 501 1"),
    ]:
        desk.expect_refusal(code, command)


def test_limit_refuses_every_way_to_add_credit(desk, firm):
    for command in ["account deposit 1 0.0001", "account set-balance 1 1000001",
                    "account set-balance 1 1000001 --next-day", "account set-firm 3 ACME",
                    "account create 500 --firm ACME --balance 1"]:
        desk.expect_refusal("firm_limit_exceeded", command)
    desk.run_command("account withdraw 2 100")
    desk.run_command("account set-balance 1 1000100 --next-day")
    desk.expect_refusal("firm_limit_exceeded", "account deposit 2 1")
    desk.run_command("account deposit 1 100")
    desk.run_command("firm set-limit ACME 5")
    desk.run_command("firm move-credit 2 1 900")
    assert desk.fetch_json("firm show", firm)["available_credit"] == "-1999995.0000"


def test_lowering_a_used_balance_frees_only_its_unused_part(cluster, desk, firm):
    session = open_session(cluster)
    order_ids = [session.enter_order(3000, symbol=symbol) for symbol in SYMBOLS]
    cluster.gateways[0].pause()
    desk.run_command("account set-balance 1 0")
    assert desk.fetch_json("account show 1")["credit"] == "600000.0000"
    desk.expect_refusal("firm_limit_exceeded", "account deposit 2 400001")
    desk.run_command("account deposit 2 400000")

    cluster.gateways[0].resume()
    session.send_requests(CancelOrder(order_ids[0]))
    session.expect_report(Canceled)
    desk.run_command("account set-balance 1 0")  # It measures the use again.
    assert desk.fetch_json("firm show", firm)["available_credit"] == "300000.0000"
    desk.end_day()
    desk.start_day()
    assert desk.fetch_json("firm show", firm)["available_credit"] == "600000.0000"


@pytest.mark.parametrize("stop_command", ["account kill 1", "day end --current"])
def test_switch_to_gross_mode_stays_within_the_limit(cluster, desk, firm, stop_command):
    desk.run_command("account set-mode 1 net")
    session, other = open_session(cluster), open_session(cluster, 99)
    for side, other_side in ("BS", "SB"):
        session.enter_order(10_000, side=side)
        other.execute_order(10_000, side=other_side)
        session.expect_report(Executed)
    desk.run_command("firm set-limit ACME 3000000")
    desk.expect_refusal("firm_limit_exceeded", "account set-mode 1 gross")  # It can still trade.

    desk.run_command(stop_command)
    desk.run_command("firm set-limit ACME 2999999")
    desk.expect_refusal("firm_limit_exceeded", "account set-mode 1 gross")
    assert desk.fetch_json("account show 1")["mode"] == "net"
    desk.run_command("firm set-limit ACME 3000000")
    desk.run_command("account set-mode 1 gross")
    assert desk.fetch_json("firm show", firm)["available_credit"] == "0.0000"


def test_unconfirmed_lowering_frees_nothing(cluster, desk, firm):
    open_session(cluster)  # An account that has never had a session has no orders to measure.
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    desk.run_command("account set-balance 1 0 --timeout 2", expected_exit_code=2)
    desk.expect_refusal("firm_limit_exceeded", "account deposit 2 1")
    cluster.start_nodes()
    wait_for_value(lambda: desk.fetch_json("firm show", firm)["available_credit"], "1000000.0000")


def test_credit_move_takes_only_what_is_available_and_applies_once(cluster, desk, firm):
    donor, recipient = open_session(cluster), open_session(cluster, 2, gateway_index=1)
    donor.enter_order(6000)
    desk.expect_refusal("insufficient_balance", "firm move-credit 1 2 400001")
    move = "firm move-credit 1 2 400000 --request-id move-1"
    assert [desk.apply_action(move)["duplicate"] for _ in range(2)] == [False, True]
    assert fetch_balances(desk, 1, 2) == ["600000.0000", "1400000.0000"]
    donor.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
    recipient.spend_remaining_balance(14_000)
    assert desk.fetch_audit_records("--account-id", 2)[-1]["action"] == "firm move-credit"


def test_suspension_keeps_orders_and_a_kill_cancels_them(cluster, desk, firm):
    sessions = [open_session(cluster, account_id, account_id % 2) for account_id in (1, 2)]
    outsider = open_session(cluster, 3)
    order_ids = [[session.enter_order(1, symbol=symbol) for symbol in SYMBOLS]
                 for session in sessions]
    outsider.enter_order(1)
    desk.apply_action("firm suspend", firm)
    for session, (first_id, _) in zip(sessions, order_ids):
        session.expect_order_reject(RejectReason.FIRM_SUSPENDED)
        session.send_requests(CancelOrder(first_id))
        session.expect_report(Canceled, order_id=first_id, reason="U")
    desk.apply_action("firm kill", firm)
    desk.expect_refusal("firm_blocked", "account set-firm 1 default")
    for session, (_, second_id) in zip(sessions, order_ids):
        session.expect_report(Canceled, order_id=second_id, reason="S")
        session.expect_order_reject(RejectReason.ACCOUNT_KILLED)
    outsider.enter_order(1)
    assert desk.fetch_json("account show 1")["firm_state"] == "killed"

    desk.run_command("account kill 2")
    desk.apply_action("firm reinstate", firm)
    sessions[0].enter_order(1)
    sessions[1].expect_order_reject(RejectReason.ACCOUNT_KILLED)


@pytest.mark.parametrize("starts_new_generation", [False, True])
def test_kill_is_pending_until_every_engine_has_applied_it(cluster, desk, firm,
                                                           starts_new_generation):
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    desk.run_command("firm kill --timeout 2", firm, expected_exit_code=2)
    wait_for_value(lambda: desk.fetch_json("account show 1")["firm_state"], "kill_pending")
    desk.run_command("firm set-warning", firm, 50)
    assert desk.fetch_json("firm show", firm)["state"] == "kill_pending"
    if starts_new_generation:
        cluster.run_command("down")
        start_new_generation(cluster)
    else:
        cluster.start_nodes()
    wait_for_value(lambda: desk.fetch_json("firm show", firm)["state"], "killed")
    assert desk.fetch_json("firm show", firm)["warning_percent"] == 50


def test_delayed_reinstatement_does_not_undo_a_later_kill(desk, firm):
    issue_time = desk.fetch_json("action time")["issue_time"]
    desk.run_command("firm kill", firm)
    desk.expect_refusal("superseded", "firm reinstate", firm, "--issue-time", issue_time)


def test_use_above_the_threshold_raises_warnings(cluster, desk, firm):
    desk.apply_action("firm set-warning ACME 40")
    session = open_session(cluster)
    for quantity, expected in [(3999, (False, 0)), (1, (False, 1)), (4000, (True, 1))]:
        session.enter_order(quantity)
        totals = desk.fetch_json("firm show", firm)
        assert (totals["warning"], totals["account_warning_count"]) == expected
    assert desk.fetch_json("account top --limit 1")["accounts"][0]["warning"]
    cluster.gateways[0].wait_for_metric("gateway_accounts_near_limit", 1)
