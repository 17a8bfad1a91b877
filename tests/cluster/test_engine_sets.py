"""Tests accounts' engine sets: their changes, and logins while another engine group is down."""

import csv
import io
from pathlib import Path

import pytest

from kestrel_client import (
    Accepted, AccountReady, Canceled, Client, Executed, RejectReason, Side, format_price,
)
from kestrel_client.messages import AccountQuery, AccountQueryResponse, SystemEvent
from support.bench import SHORT_LOAD, run_bench
from support.cluster import Cluster, kill_nodes
from support.fix import Adapter
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import (
    BALANCE, FULL_QUANTITY, PRICE, SYMBOLS, RawSession, open_session, send_login,
)
from support.waiting import TIMEOUT_SECONDS


@pytest.fixture
def cluster(start_exchange) -> Cluster:
    return start_exchange()


def fetch_engine_set(desk: RiskDesk, account_id: int) -> tuple[str, str | None]:
    account = desk.fetch_json("account show", account_id)
    return account["engines"], account["next_engines"]


def roll_day(desk: RiskDesk) -> None:
    desk.end_day()
    desk.start_day()


def buy_shares(cluster: Cluster, buyer: RawSession, quantity: int, symbol: str) -> None:
    open_session(cluster, 99).enter_order(quantity, side="S", symbol=symbol)
    buyer.execute_order(quantity, symbol=symbol)


def narrow_after_trades(cluster: Cluster, desk: RiskDesk) -> None:
    """Leave account 1 with only engine 0, and with counters at both engines."""
    session = open_session(cluster)
    buy_shares(cluster, session, 300, SYMBOLS[0])
    buy_shares(cluster, session, 700, SYMBOLS[1])
    desk.apply_action("account set-engines 1 0")
    roll_day(desk)
    assert fetch_engine_set(desk, 1) == ("0", None)


@pytest.mark.parametrize("mode", ["gross", "net"])
def test_account_logs_in_and_trades_while_another_engine_group_is_dead(cluster, desk, mode):
    desk.apply_action("account set-mode 1", mode)
    desk.apply_action("account set-engines 100 0")
    narrow_after_trades(cluster, desk)
    cluster.run_command("down")
    cluster.start_nodes()
    kill_nodes(cluster.get_nodes("engine-1"))

    unrestricted_session = send_login(cluster, 2)
    unrestricted_session.expect_login()

    session = open_session(cluster, gateway_index=1)
    session.expect_order_reject(RejectReason.ENGINE_NOT_ALLOWED, symbol=SYMBOLS[1])
    open_session(cluster, 100).enter_order(400, side="S")
    session.execute_order(400)
    order_id = session.spend_remaining_balance(FULL_QUANTITY - 400)
    assert desk.fetch_json("account exposure 2")["views"] == []  # Its login needs engine 1.

    cluster.gateways[1].kill()
    session = open_session(cluster)
    assert session.restated_orders == {order_id: FULL_QUANTITY - 400}
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)


def test_library_fails_over_although_its_other_account_needs_the_dead_engine(cluster, desk):
    narrow_after_trades(cluster, desk)
    password = desk.apply_action("login create firm 2 1")["password"]
    kill_nodes(cluster.get_nodes("engine-1"))
    # A `with` statement would wait for both accounts.
    client = Client(cluster.gateway_addresses, "firm", password, account_count=2)

    def enter_order_when_ready() -> None:
        client.wait_for_event(AccountReady, TIMEOUT_SECONDS, account_index=1)
        order_id = client.enter_order(SYMBOLS[0], Side.BUY, 1, PRICE, account_index=1)
        client.wait_for_event(Accepted, TIMEOUT_SECONDS, order_id=order_id)

    enter_order_when_ready()
    cluster.gateways[client.gateway_index].kill()
    enter_order_when_ready()
    client.log_out()


def test_withdrawal_without_a_session_needs_only_the_engines_of_the_set(cluster, desk):
    narrow_after_trades(cluster, desk)
    cluster.run_command("down")
    cluster.start_nodes()
    kill_nodes(cluster.get_nodes("engine-1"))
    desk.expect_refusal("insufficient_balance", "account withdraw 1", format_price(BALANCE + 1))
    desk.apply_action("account withdraw 1", format_price(BALANCE - PRICE))
    open_session(cluster).spend_remaining_balance(1)


def test_live_session_loses_an_engine_at_the_open_and_regains_it_at_once(cluster, desk):
    session = open_session(cluster)
    desk.apply_action("account set-engines 1 0")
    assert fetch_engine_set(desk, 1) == ("all", "0")
    buy_shares(cluster, session, 700, SYMBOLS[1])
    order_id = session.enter_order(5, symbol=SYMBOLS[1])
    roll_day(desk)
    # The engine's answer and the stream's event arrive in either order.
    reports = {type(report): report for report in (session.receive_report() for _ in range(2))}
    assert (reports[Canceled].order_id, reports[SystemEvent].code) == (order_id, "E")
    session.expect_report(SystemEvent, code="S")
    session.expect_order_reject(RejectReason.ENGINE_NOT_ALLOWED, symbol=SYMBOLS[1])
    session.enter_order(100)

    desk.apply_action("account set-engines 1 0,1")
    assert fetch_engine_set(desk, 1) == ("0 1", None)
    session.spend_remaining_balance(FULL_QUANTITY - 100, symbol=SYMBOLS[1])
    changes = [row["details"] for row in desk.fetch_json("account history 1")["events"]
               if row["type"] == "engine_set_changed"]
    assert [(row["engines"], row["next_engines"]) for row in changes] == [
        ("0 1", None), ("0", None), ("all", "0")]
    assert sum("set-engines" in str(row) for row in desk.fetch_audit_records()) == 2


def test_cursor_restates_the_executions_of_a_removed_engine(cluster, desk):
    session = open_session(cluster)
    session.send_requests(AccountQuery(is_restated=True))
    cursor = session.expect_report(AccountQueryResponse).execution_cursor
    narrow_after_trades(cluster, desk)
    kill_nodes(cluster.get_nodes("engine-1"))
    session = send_login(cluster)
    session.expect_login()
    session.send_requests(AccountQuery(is_restated=True, execution_cursor=cursor))
    assert [session.expect_report(Executed).quantity for _ in range(2)] == [300, 700]
    assert session.expect_report(AccountQueryResponse).execution_cursor == {0: 1, 1: 1}


def test_killed_account_recovers_while_a_removed_engine_is_dead(cluster, desk):
    narrow_after_trades(cluster, desk)
    desk.apply_action("account kill 1")
    kill_nodes(cluster.get_nodes("engine-1"))
    session = open_session(cluster)
    session.expect_order_reject(RejectReason.ACCOUNT_KILLED)
    session.wait_for_exposure()


def test_sets_survive_a_new_generation(cluster, desk):
    narrow_after_trades(cluster, desk)
    open_session(cluster, 2)
    desk.apply_action("account set-engines 2 1")
    cluster.run_command("down")
    start_new_generation(cluster)
    assert [fetch_engine_set(desk, account_id) for account_id in (1, 2, 3)] == [
        ("0", None), ("all", "1"), ("all", None)]
    session = open_session(cluster)
    session.expect_order_reject(RejectReason.ENGINE_NOT_ALLOWED, symbol=SYMBOLS[1])
    session.spend_remaining_balance(FULL_QUANTITY)


def test_bench_checks_accounts_whose_sets_precede_its_history(start_cluster):
    cluster = start_cluster()
    RiskDesk(cluster).apply_action("account set-engines 1 0")
    cluster.run_command("down")
    start_new_generation(cluster)
    run_bench(*SHORT_LOAD, "--config", cluster.config_path, "--yes")


def test_import_sets_the_engines_that_the_export_lists(cluster, desk, tmp_path: Path):
    open_session(cluster)
    path = tmp_path / "accounts.csv"
    path.write_text('account_id,balance,engines\n1,1000,1\n2,1000,"0,1"\n3,1000,\n201,5,0\n')
    desk.apply_action("account import", path, "--update")
    assert [fetch_engine_set(desk, account_id) for account_id in (1, 2, 3, 201)] == [
        ("all", "1"), ("0 1", None), ("all", None), ("0", None)]
    path.write_text(text := desk.run_command("account export").stdout)
    engines = {row["account_id"]: row["engines"] for row in csv.DictReader(io.StringIO(text))}
    assert [engines[key] for key in ("1", "2", "3", "201")] == ["1", "0 1", "all", "0"]
    assert desk.fetch_json("account import", path, "--update")["changed_row_count"] == 0

    path.write_text("account_id,engines\n1,all\n2,2\n3,first\n")
    message = desk.expect_refusal("invalid_argument", "account import", path, "--update")
    assert "row 3, column engines: the market has no such engine" in message
    assert 'row 4, column engines: "first" is neither all nor' in message
    assert fetch_engine_set(desk, 1) == ("all", "1")


def test_invalid_sets_are_refused(cluster, desk):
    for engines in ["2", "64", ",", "0-1", "none", "1.5"]:
        assert engines in desk.expect_refusal("invalid_argument", "account set-engines 1", engines)
    desk.expect_refusal("unknown_account", "account set-engines 4242 0")
    assert fetch_engine_set(desk, 1) == ("all", None)


@pytest.mark.parametrize("account_ids", ["1 2", "2 1"])
@pytest.mark.parametrize("is_failover", [True, False])
def test_fix_account_trades_although_its_logins_other_account_needs_the_dead_engine(
        fix_adapter, account_ids, is_failover):
    cluster = fix_adapter.cluster
    desk = RiskDesk(cluster)
    desk.apply_action("account set-engines 1 0")
    desk.end_day()
    desk.start_day()
    cluster.passwords["BROKER"] = desk.apply_action(
        f"login create BROKER {account_ids}")["password"]
    if not is_failover:
        kill_nodes(cluster.get_nodes("engine-1"))
    initiator = fix_adapter.start_initiator("BROKER").wait_for_logon()
    if is_failover:
        initiator.enter_order("before", Account=1)
        kill_nodes([*cluster.get_nodes("engine-1"), cluster.gateways[0]])
    initiator.enter_order("after", Account=1)
    initiator.send_order("after", Account=1)
    initiator.expect_message(ExecType=8, OrdRejReason=6)
    initiator.send_order("other", Account=2)
    assert "unavailable" in initiator.expect_message(ClOrdID="other", ExecType=8)["Text"]


def test_fix_client_trades_while_another_engine_group_is_dead(fix_adapter: Adapter):
    desk = RiskDesk(fix_adapter.cluster)
    desk.apply_action("account set-engines 1 0")
    kill_nodes(fix_adapter.cluster.get_nodes("engine-1"))
    initiator = fix_adapter.start_initiator()
    initiator.send_order("OUTSIDE", Symbol=SYMBOLS[1])
    assert "engine_not_allowed" in initiator.expect_message(ExecType=8, OrdRejReason=99)["Text"]
    initiator.enter_order("INSIDE")


def test_session_that_ran_through_the_narrowing_does_not_need_the_removed_engine(start_exchange):
    cluster = start_exchange(options=["--gateways", 2])
    desk = RiskDesk(cluster)
    session, unrestricted_session = open_session(cluster), open_session(cluster, 2)
    desk.apply_action("account set-engines 1 0")
    roll_day(desk)
    for _ in range(2):
        session.expect_report(SystemEvent)
    session.enter_order(1)
    engine_names = [node.name for node in cluster.get_nodes("engine-1")]
    cluster.gateways[0].set_fault_rules({"sources": engine_names, "drop": 1})
    while unrestricted_session.receive_packet() is not None:
        pass
    session.enter_order(1)
