"""Tests that no open order can execute past a net balance or a position limit after a break."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel_client import BrokenTrade, Executed
from kestrel_client.messages import Canceled, CancelOrder
from kestrel_client.values import RejectReason
from support.cluster import kill_nodes
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.waiting import wait_for_value
from test_journal_retention import (SMALL_FILES, advance_checkpoints, corrupt_journal_block,
                                    generate_reports)
from test_rolling_upgrade import set_max_rule_version, wait_for_activation

OPPOSITE_SIDES = {"B": "S", "S": "B"}
RESTING_PRICES = {"B": PRICE * 95 // 100, "S": PRICE * 105 // 100}


class Trader:
    """Account 1."""

    def __init__(self, cluster):
        self.cluster, self.desk = cluster, RiskDesk(cluster)

    def execute_match(self, side, quantity):
        """Log in, and return the match number."""
        self.session = open_session(self.cluster, reports_breaks=True)
        self.session.enter_order(quantity, side=side)
        open_session(self.cluster, LARGE_ACCOUNT_IDS[0], 1).execute_order(
            quantity, side=OPPOSITE_SIDES[side])
        return self.session.expect_report(Executed).match_number

    def rest_order(self, side, quantity, symbol=SYMBOLS[0]):
        self.session.enter_order(quantity, side=side, symbol=symbol, price=RESTING_PRICES[side])

    def break_trade(self, match_number):
        self.desk.run_command("trades break --reason=error", match_number)

    def interrupt_break(self, match_number, node_prefix="engine-0", source="sequencer", **fault):
        """Leave the break pending, with a fault on one link between its two groups."""
        self.cluster.set_fault_rules(node_prefix, {"sources": [source], **(fault or {"drop": 1})})
        self._command = f"trades break --reason=error --request-id=break-1 {match_number}"
        self._faulty_prefix = node_prefix
        self.desk.run_command(f"{self._command} --timeout=2", expected_exit_code=2)

    def finish_break(self):
        self.cluster.set_fault_rules(self._faulty_prefix)
        self.desk.run_command(self._command)

    def list_quantities(self):
        orders = self.desk.fetch_json("orders list --account-id=1")["orders"]
        return [order["open_quantity"] for order in orders]


@pytest.fixture
def trader(start_exchange):
    return Trader(start_exchange())


@pytest.mark.parametrize("side", "BS")
@pytest.mark.parametrize("is_above_balance", [False, True])
def test_break_cancels_the_side_that_it_puts_above_a_net_balance(trader, side, is_above_balance):
    trader.desk.apply_action("account set-mode 1 net")
    match_number = trader.execute_match(OPPOSITE_SIDES[side], 2000)
    quantity = FULL_QUANTITY * PRICE // RESTING_PRICES[side] - (0 if is_above_balance else 1000)
    trader.rest_order(side, 1)
    trader.rest_order(OPPOSITE_SIDES[side], 2)
    trader.rest_order(side, quantity, SYMBOLS[1])
    trader.cluster.gateways[0].pause()
    trader.break_trade(match_number)
    assert trader.list_quantities() == ([2] if is_above_balance else [1, 2, quantity])


def test_break_keeps_the_order_that_a_net_account_moves_between_engines(trader):
    trader.desk.apply_action("account set-mode 1 net")
    match_number = trader.execute_match("B", 1)
    quantity = FULL_QUANTITY * 6 // 10
    order_id = trader.session.enter_order(quantity, side="S", price=RESTING_PRICES["S"])
    trader.interrupt_break(match_number, "engine-1")
    trader.session.expect_report(BrokenTrade)
    trader.session.send_requests(CancelOrder(order_id, 0))
    trader.session.expect_report(Canceled, order_id=order_id)
    trader.rest_order("S", quantity, SYMBOLS[1])
    trader.finish_break()
    assert trader.list_quantities() == [quantity]


def test_break_cancels_once_an_engine_returns_without_a_repeat(trader):
    trader.desk.apply_action("account set-mode 1 net")
    match_number = trader.execute_match("B", 2000)
    trader.rest_order("S", FULL_QUANTITY, SYMBOLS[1])
    kill_nodes(trader.cluster.get_nodes("engine-1"))
    trader.desk.run_command("trades break --reason=error --timeout=1", match_number,
                            expected_exit_code=2)
    trader.cluster.find_leader("sequencer").kill()
    trader.cluster.start_nodes()
    wait_for_value(trader.list_quantities, [])


@pytest.mark.parametrize("side, option", [("B", "--max-long"), ("S", "--max-short")])
@pytest.mark.parametrize("quantity, expected_quantities", [(9, [1, 2, 3, 9]), (10, [2, 3])])
def test_break_cancels_the_side_that_it_puts_above_a_position_limit(
        trader, side, option, quantity, expected_quantities):
    trader.desk.apply_action("account set-position-limit 1", option, 10)
    match_number = trader.execute_match(OPPOSITE_SIDES[side], 5)
    trader.rest_order(side, 1)
    trader.rest_order(OPPOSITE_SIDES[side], 2)
    trader.rest_order(side, 3, SYMBOLS[1])
    trader.rest_order(side, quantity)
    trader.cluster.gateways[0].pause()
    trader.break_trade(match_number)
    assert trader.list_quantities() == expected_quantities


def test_deposit_during_a_break_keeps_the_orders_below_a_position_limit(trader):
    trader.desk.apply_action("account set-position-limit 1 --max-short 1000000")
    match_number = trader.execute_match("B", 1)
    trader.rest_order("S", 1)
    trader.interrupt_break(match_number)
    trader.desk.run_command("account deposit 1 1")
    trader.finish_break()
    assert trader.list_quantities() == [1]


@pytest.mark.parametrize("quantity, expected_quantities", [(10, [10]), (11, [])])
def test_concurrent_breaks_cancel_only_above_a_position_limit(
        trader, quantity, expected_quantities):
    trader.desk.apply_action("account set-position-limit 1 --max-short 10")
    match_numbers = [trader.execute_match("B", 1) for _ in range(8)]
    trader.rest_order("S", quantity)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(trader.break_trade, match_numbers))
    assert trader.list_quantities() == expected_quantities


@pytest.mark.parametrize("side, option", [("B", "--max-long"), ("S", "--max-short")])
@pytest.mark.parametrize("is_applied", [False, True])
@pytest.mark.parametrize("quantity, expected_quantities", [(12, [9]), (13, [])])
def test_trades_and_failovers_during_a_break_count_toward_a_position_limit(
        trader, side, option, is_applied, quantity, expected_quantities):
    opposite_side = OPPOSITE_SIDES[side]
    trader.desk.apply_action("account set-position-limit 1", option, 10)
    match_number = trader.execute_match(opposite_side, 5)
    trader.rest_order(opposite_side, 2)
    trader.rest_order(side, quantity)
    taker = open_session(trader.cluster, LARGE_ACCOUNT_IDS[0], 1, reports_breaks=True)
    if is_applied:
        trader.interrupt_break(match_number, "sequencer", "engine")
        taker.expect_report(BrokenTrade)
    else:
        trader.interrupt_break(match_number)
    taker.execute_order(2, side=side, price=RESTING_PRICES[opposite_side])
    taker.execute_order(3, side=opposite_side, price=RESTING_PRICES[side])
    kill_nodes([trader.cluster.find_leader(group) for group in ("sequencer", "engine-0")])
    trader.cluster.start_nodes()
    trader.finish_break()
    assert trader.list_quantities() == expected_quantities


def test_position_limit_that_is_set_during_a_break_cancels_nothing(trader):
    match_number = trader.execute_match("B", 1)
    trader.rest_order("S", 1)
    trader.interrupt_break(match_number)
    command = "account set-position-limit 1 --max-short 10 --request-id=limit-1"
    trader.desk.run_command(f"{command} --timeout=1", expected_exit_code=2)
    process = trader.desk.start_command(command)
    trader.finish_break()
    process.communicate()
    assert process.returncode == 0
    assert len(trader.desk.fetch_json("account show 1")["position_limits"]) == 1
    assert trader.list_quantities() == [1]


def test_position_limit_does_not_apply_to_the_position_before_a_pending_break(trader):
    trader.desk.apply_action("account set-position-limit 1 --max-long 99 --symbol", SYMBOLS[1])
    trader.interrupt_break(trader.execute_match("B", 10))
    command = f"account set-position-limit 1 --max-short 0 --symbol {SYMBOLS[0]}"
    trader.desk.run_command(f"{command} --timeout=1", expected_exit_code=2)
    assert len(trader.desk.fetch_json("account show 1")["position_limits"]) == 1
    trader.finish_break()
    trader.desk.apply_action(command)
    trader.session.expect_report(BrokenTrade)
    trader.session.expect_order_reject(RejectReason.POSITION_LIMIT, side="S")


def test_position_limit_is_raised_only_after_the_check_of_a_break(trader):
    trader.desk.apply_action("account set-position-limit 1 --max-short 0")
    # A delayed report arrives by itself. Repeating a dropped one needs the link that is cut next.
    trader.interrupt_break(trader.execute_match("B", 10), "sequencer", "engine", delay_ms=15_000)
    trader.session.expect_report(BrokenTrade)
    trader.cluster.set_fault_rules("engine-0", {"sources": ["sequencer"], "drop": 1})
    wait_for_value(lambda: len(trader.desk.export_trades()), 4)  # The break is published.
    trader.cluster.set_fault_rules("sequencer")
    command = "account set-position-limit 1 --max-short 50"
    trader.desk.run_command(f"{command} --timeout=1", expected_exit_code=2)
    trader.session.expect_order_reject(RejectReason.POSITION_LIMIT, side="S")
    trader.cluster.set_fault_rules("engine-0")
    trader.desk.apply_action(command)
    trader.rest_order("S", 10)
    trader.finish_break()
    assert trader.list_quantities() == [10]


@pytest.mark.parametrize("history", ["activation", "generation"])
@pytest.mark.parametrize("quantity, expected_quantities", [(13, [13]), (14, [])])
def test_position_at_a_break_has_the_executions_of_the_whole_day(
        start_exchange, history, quantity, expected_quantities):
    trader = Trader(start_exchange(f"max_rule_version={3 if history == 'activation' else 4}"))
    trader.desk.apply_action("account set-position-limit 1 --max-short 10")
    match_numbers = [trader.execute_match("B", size) for size in (3, 4, 5)]
    if history == "activation":
        set_max_rule_version(trader.cluster, 4)
        wait_for_activation(trader.cluster, 4)
    else:
        trader.cluster.run_command("down")
        start_new_generation(trader.cluster)
        trader.session = open_session(trader.cluster, reports_breaks=True)
    trader.rest_order("S", quantity)
    with ThreadPoolExecutor() as executor:
        list(executor.map(trader.break_trade, match_numbers[1:]))
    assert trader.list_quantities() == expected_quantities


@pytest.mark.parametrize("is_lost", [False, True])
def test_break_cancels_the_side_whose_position_the_journal_has_lost(start_exchange, is_lost):
    trader = Trader(cluster := start_exchange(*SMALL_FILES))
    generate_reports(cluster, 2, account_id=1)
    sequence = trader.desk.fetch_last_sequence()
    advance_checkpoints(cluster)
    match_number = trader.execute_match("B", 1)
    trader.rest_order("S", 1)
    cluster.run_command("down")
    for path in cluster.directory.glob("data/sequencer-*/trades.*-00000000000000000001.*"):
        if is_lost and path.suffix in (".open", ".segment"):
            corrupt_journal_block(path, sequence)
    cluster.start_nodes()
    kill_nodes(cluster.gateways)  # No account service then loads the position.
    trader.desk.run_command("account set-position-limit 1 --max-short 10")
    trader.break_trade(match_number)
    assert trader.list_quantities() == ([] if is_lost else [1])
