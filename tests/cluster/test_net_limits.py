"""Tests net mode, set balances, positions, and the limits of positions and instruments."""

import pytest

from kestrel_client import Accepted, Canceled, Executed, Rejected, RejectReason, format_price
from kestrel_client.messages import (
    AccountQuery, AccountQueryResponse, CancelOrder, Replaced, ReplaceOrder, SystemEvent,
)
from support.cluster import kill_nodes
from support.recovery import restore_backup, start_new_generation
from support.session import BALANCE, FULL_QUANTITY, PRICE, SYMBOLS, open_session
from support.waiting import wait_for_value


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def trade(maker, taker, quantity, side, symbol=SYMBOLS[0]):
    """`maker` rests an order of `side`, which `taker` fills."""
    order_id = maker.enter_order(quantity, side=side, symbol=symbol)
    taker.execute_order(quantity, side="S" if side == "B" else "B", symbol=symbol)
    maker.expect_report(Executed, order_id=order_id, quantity=quantity)


def query_account(session, symbol=None):
    session.send_requests(AccountQuery(is_balance_query=True, position_symbol=symbol))
    return session.expect_report(AccountQueryResponse)


def query_net_quantities(session):
    """Return the buy and the sell exposure, in shares at PRICE."""
    response = query_account(session)
    return response.buy_exposure / PRICE, response.sell_exposure / PRICE


def roll_day(desk, *sessions):
    """No session has an open order."""
    desk.end_day()
    desk.start_day()
    for session in sessions:
        session.expect_report(SystemEvent, code="E")
        session.expect_report(SystemEvent, code="S")


def fetch_positions(desk, account_id, *arguments):
    rows = desk.fetch_json("account positions", account_id, *arguments)["positions"]
    return {row["symbol"]: (row["position"], row["bought"], row["sold"]) for row in rows}


def test_market_maker_turns_over_a_hundred_balances_through_a_pause_and_a_day_roll(cluster, desk):
    desk.run_command("firm create MAKER --limit 1000000")
    desk.run_command("account set-firm 1 MAKER")
    desk.run_command("firm create RIVAL")
    officer = desk.create_operator("maker-risk", "risk", "MAKER")
    rival_officer = desk.create_operator("rival-risk", "risk", "RIVAL")
    desk.apply_action("account set-mode 1 net")
    maker, taker = open_session(cluster), open_session(cluster, 99, gateway_index=1)

    def turn_over(round_count):
        for _ in range(round_count):
            trade(maker, taker, FULL_QUANTITY, "B", SYMBOLS[0])
            maker.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, 1, side="B")
            trade(maker, taker, 2 * FULL_QUANTITY, "S", SYMBOLS[1])
            maker.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, 1, side="S")
            trade(maker, taker, FULL_QUANTITY, "B", SYMBOLS[1])

    turn_over(10)
    trade(maker, taker, 4000, "B")
    cluster.gateways[0].pause()
    stale_maker, maker = maker, open_session(cluster, gateway_index=1)
    stale_maker.send_order(6000)
    assert query_net_quantities(maker) == (4000, -4000)
    trade(maker, taker, 4000, "S")
    cluster.gateways[0].resume()
    turn_over(10)
    trade(maker, taker, 3000, "S")
    roll_day(desk, maker, taker)
    assert query_net_quantities(maker) == (0, 0)
    turn_over(10)

    for command in ["account show 1", "account positions 1", "account set-balance 1 0",
                    "account kill 1"]:
        rival_officer.expect_refusal("unknown_account", command)
    for command in ["firm show MAKER", "firm set-limit MAKER 1", "firm kill MAKER"]:
        rival_officer.expect_refusal("unknown_firm", command)
    assert rival_officer.export_trades() == []
    assert len(officer.export_trades()) == 93

    officer.run_command("account set-balance 1 500000")
    officer.run_command("firm set-limit MAKER 500000")
    wait_for_value(lambda: query_account(maker).balance, BALANCE // 2)
    order_id = maker.spend_remaining_balance(FULL_QUANTITY // 2)
    officer.apply_action("firm kill MAKER")
    maker.expect_report(Canceled, order_id=order_id, reason="S")
    maker.expect_order_reject(RejectReason.ACCOUNT_KILLED)


def test_pipelined_order_is_funded_by_the_execution_of_the_previous_one(cluster, desk):
    desk.apply_action("account set-mode 1 net")
    session, other = open_session(cluster), open_session(cluster, 99)
    trade(session, other, FULL_QUANTITY, "B")
    other.enter_order(3000, symbol=SYMBOLS[1])
    orders = [session.make_order(3000, "S", SYMBOLS[1]), session.make_order(3000),
              session.make_order(1)]
    session.send_requests(*orders)
    session.expect_report(Accepted, order_id=orders[0].order_id)
    session.expect_report(Executed, order_id=orders[0].order_id)
    reports = {report.order_id: report for report in (session.receive_report() for _ in range(2))}
    assert isinstance(reports[orders[1].order_id], Accepted)
    assert reports[orders[2].order_id].reason == RejectReason.INSUFFICIENT_BALANCE


def test_mode_switch_counts_the_earlier_fills_and_orders_of_the_day(cluster, desk):
    session, other = open_session(cluster), open_session(cluster, 99)
    trade(session, other, 5000, "B")
    trade(session, other, 3000, "S", SYMBOLS[1])
    session.spend_remaining_balance(2000, price=PRICE)
    desk.apply_action("account set-mode 1 net")
    assert query_net_quantities(session) == (4000, -2000)
    desk.expect_refusal("insufficient_balance", "account withdraw 1 600001")
    desk.apply_action("account withdraw 1 100000")
    session.spend_remaining_balance(5000)

    expected = {"mode": "net", "buy_exposure": "900000.0000", "sell_exposure": "-200000.0000",
                "available": "0.0000"}
    assert desk.fetch_json("account show 1").items() >= expected.items()
    kill_nodes(cluster.gateways[:1])  # The engines supply the same figures.
    assert desk.fetch_json("account show 1").items() >= expected.items()
    desk.apply_action("account set-mode 1 gross")
    assert desk.fetch_json("account show 1")["available"] == "-600000.0000"
    open_session(cluster, gateway_index=1).expect_order_reject(RejectReason.INSUFFICIENT_BALANCE,
                                                               side="S")


@pytest.mark.parametrize("command", [
    "account set-balance 1 100", "account set-position-limit 1 --max-long 1",
    f"instrument set-limits {SYMBOLS[0]} --max-order-quantity 1", "firm suspend default",
    "firm kill default"])
def test_confirmed_limit_holds_against_a_paused_gateway(cluster, desk, command):
    session = open_session(cluster)
    cluster.gateways[0].pause()
    desk.run_command(command)
    session.send_requests(*(session.make_order(2) for _ in range(20)))
    cluster.gateways[0].resume()
    for _ in range(20):
        session.expect_report(Rejected)
    session.wait_for_exposure()


def test_balance_below_its_use_permits_only_reductions(cluster, desk):
    session = open_session(cluster)
    first_id, second_id = session.enter_order(4000), session.enter_order(3000, symbol=SYMBOLS[1])
    sequence = desk.apply_action("account set-balance 1 500000")["sequence"]
    assert desk.fetch_json("account show 1")["available"] == "-200000.0000"
    cluster.gateways[0].wait_for_metric("gateway_accounts_above_limit", 1)
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
    session.send_requests(ReplaceOrder(first_id, session.allocate_order_id(), 3500, PRICE))
    session.expect_report(Replaced, quantity=3500)
    session.send_requests(CancelOrder(second_id))
    session.expect_report(Canceled)
    session.spend_remaining_balance(1500)
    assert [desk.fetch_json("account balance 1 --sequence", number)["balance"]
            for number in (sequence - 1, sequence)] == ["1000000.0000", "500000.0000"]
    record = desk.fetch_audit_records("--account-id", 1)[-1]
    assert (record["action"], record["sequence"]) == ("account set-balance", sequence)


def test_temporary_balance_ends_with_the_day(cluster, desk):
    desk.run_command("account set-balance 1 3000000")
    desk.apply_action("account set-balance 1 200000 --next-day")
    session, other = open_session(cluster), open_session(cluster, 99)
    trade(session, other, 3 * FULL_QUANTITY, "B")
    assert desk.fetch_json("account show 1")["next_balance"] == "200000.0000"
    roll_day(desk, session, other)
    assert desk.fetch_json("account show 1")["next_balance"] is None
    session.spend_remaining_balance(2000)


@pytest.mark.parametrize("command, event_type, details", [
    ("account set-balance 1 5 --next-day", "next_balance_set", {"amount": "5.0000"}),
    ("account set-position-limit 1 --max-long 5", "position_limit_set",
     {"symbol": None, "max_long": 5, "max_short": None})])
def test_history_lists_next_day_balances_and_position_limits(desk, command, event_type, details):
    sequence = desk.apply_action(command)["sequence"]
    events = desk.fetch_json("account history 1")["events"]
    assert events[0] == {"sequence": sequence, "type": event_type, "details": details}


def test_positions_are_exact_as_of_their_sequence(cluster, desk):
    session, other = open_session(cluster), open_session(cluster, 99)
    trade(session, other, 30, "B")
    session.generate_trade_reports(4000, SYMBOLS[1])
    session.wait_for_exposure(filled=4030 * PRICE)
    answer = query_account(session, SYMBOLS[1])
    assert (answer.bought_quantity, answer.sold_quantity) == (2000, 2000)
    trade(session, other, 50, "S")
    wait_for_value(lambda: query_account(session, SYMBOLS[0]).sold_quantity, 50)
    expected = {SYMBOLS[0]: (30, 30, 0), SYMBOLS[1]: (0, 2000, 2000)}
    assert fetch_positions(desk, 1, "--sequence", answer.stream_sequence) == expected
    assert fetch_positions(desk, 1) == expected | {SYMBOLS[0]: (-20, 30, 50)}
    session.send_requests(AccountQuery(position_symbol="NONE"))
    session.expect_report(Rejected, order_id=0, reason=RejectReason.UNKNOWN_SYMBOL)

    roll_day(desk, session, other)
    assert (query_account(session, SYMBOLS[0]).bought_quantity, fetch_positions(desk, 1)) == (0, {})
    desk.expect_refusal("invalid_argument", "account positions 1 --sequence",
                        answer.stream_sequence)


def test_position_limit_counts_earlier_trades_and_open_orders_across_moves(cluster, desk):
    session, other = open_session(cluster), open_session(cluster, 99)
    trade(session, other, 60, "B")
    order_id = session.enter_order(10, price=PRICE - 100)
    desk.run_command("account set-position-limit 1 --max-long 100 --max-short 0")
    desk.apply_action("account set-position-limit 1 --max-short 5 --symbol", SYMBOLS[1])
    session.expect_order_reject(RejectReason.POSITION_LIMIT, 31)
    trade(session, other, 20, "B")
    session.expect_order_reject(RejectReason.POSITION_LIMIT, 6, side="S", symbol=SYMBOLS[1])
    trade(session, other, 500, "B", SYMBOLS[1])

    session = open_session(cluster, gateway_index=1)
    session.send_requests(ReplaceOrder(order_id, session.allocate_order_id(), 21, PRICE - 100))
    session.expect_report(Rejected, reason=RejectReason.POSITION_LIMIT)
    replacement_id = session.allocate_order_id()
    session.send_requests(ReplaceOrder(order_id, replacement_id, 20, PRICE - 100))
    session.expect_report(Replaced)
    session.expect_order_reject(RejectReason.POSITION_LIMIT, 81, side="S")
    order = session.make_order(20)
    session.send_requests(CancelOrder(replacement_id), order)
    session.expect_report(Canceled)
    session.expect_report(Accepted, order_id=order.order_id)
    desk.apply_action("account set-position-limit 1 --remove")
    session.enter_order(1000)
    assert desk.fetch_json("account show 1")["position_limits"] == [
        {"symbol": SYMBOLS[1], "max_long": None, "max_short": 5}]


def test_instrument_limits_bound_each_order_and_the_price_of_a_sell(cluster, desk):
    session, other = open_session(cluster), open_session(cluster, 99)
    other.enter_order(50, price=PRICE + 10_000)
    desk.run_command("instrument set-limits", SYMBOLS[0], "--max-order-quantity=55")
    desk.apply_action("instrument set-limits", SYMBOLS[0], "--max-order-notional=5000")
    session.expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, 56)
    session.expect_order_reject(RejectReason.ORDER_NOTIONAL_LIMIT, 51)
    session.enter_order(56, symbol=SYMBOLS[1])
    session.expect_report(Canceled, order_id=session.enter_order(50, side="S"), reason="K")
    row = desk.fetch_json("instrument list")["instruments"][0]
    assert (row["max_order_quantity"], row["max_order_notional"]) == (55, "5000.0000")


@pytest.mark.parametrize("recovery", ["restart", "restore", "new generation"])
def test_settings_and_positions_survive(cluster, desk, tmp_path, recovery):
    for command in ["firm create ACME --limit 1500000", "firm create IDLE", "firm suspend IDLE",
                    "account set-firm 1 ACME", "account set-mode 1 net",
                    "account set-balance 1 700000 --next-day",
                    f"account set-position-limit 1 --symbol {SYMBOLS[1]} --max-long 1100",
                    f"instrument set-limits {SYMBOLS[0]} --max-order-quantity 9000"]:
        desk.apply_action(command)
    session, other = open_session(cluster), open_session(cluster, 99)
    trade(session, other, 1000, "B", SYMBOLS[1])
    trade(session, other, 7000, "S")
    wait_for_value(lambda: query_account(session).filled, 8000 * PRICE)
    desk.run_command("account set-balance 1 500000")
    queries = ["firm list", "instrument list"]
    expected = [desk.fetch_json(query) for query in queries]
    if recovery == "restore":
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup")
    else:
        cluster.run_command("down")
        cluster.start_nodes() if recovery == "restart" else start_new_generation(cluster)

    assert [desk.fetch_json(query) for query in queries] == expected
    assert fetch_positions(desk, 1) == {SYMBOLS[0]: (-7000, 0, 7000), SYMBOLS[1]: (1000, 1000, 0)}
    session = open_session(cluster)
    session.next_order_id = 100
    assert query_net_quantities(session) == (-6000, 6000)
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, side="S")
    session.expect_order_reject(RejectReason.POSITION_LIMIT, 101, symbol=SYMBOLS[1])
    session.enter_order(100, symbol=SYMBOLS[1])
    desk.end_day()
    desk.start_day()
    account = desk.fetch_json("account show 1")
    assert (account["available"], account["credit"]) == (format_price(7000 * PRICE),) * 2


def test_bad_arguments_change_nothing(cluster, desk):
    sequence = desk.fetch_last_sequence()
    for code, command in [
        ("invalid_argument", "account set-mode 1 netto"),
        ("unknown_account", "account set-mode 777 net"),
        ("unknown_account", "account set-balance 777 1 --next-day"),
        ("invalid_argument", "account set-balance 1 1e30"),
        ("invalid_argument", "account set-position-limit 1"),
        ("invalid_argument", "account set-position-limit 1 --remove --max-long 1"),
        ("unknown_instrument", "account set-position-limit 1 --symbol NONE --max-long 1"),
        ("unknown_instrument", "instrument set-limits NONE --max-order-quantity 1"),
        ("unknown_account", "account positions 777"),
    ]:
        desk.expect_refusal(code, command)
    assert desk.fetch_last_sequence() == sequence
