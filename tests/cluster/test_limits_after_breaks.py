"""Tests that no open order can execute past a net balance or a position limit after a break."""

import pytest

from kestrel_client import Executed
from support.cluster import kill_nodes
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.waiting import wait_for_value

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


@pytest.mark.xfail(reason="break_cancels_orders_that_fit: any event makes the position unknown",
                   raises=pytest.fail.Exception, strict=True)
def test_deposit_during_a_break_keeps_the_orders_below_a_position_limit(trader):
    trader.desk.apply_action("account set-position-limit 1 --max-short 1000000")
    match_number = trader.execute_match("B", 1)
    trader.rest_order("S", 1)
    command = f"trades break --reason=error --request-id=break-1 {match_number}"
    trader.cluster.set_fault_rules("engine-0", {"sources": ["sequencer"], "drop": 1})
    trader.desk.run_command(f"{command} --timeout=2", expected_exit_code=2)
    trader.desk.run_command("account deposit 1 1")
    trader.cluster.set_fault_rules("engine-0")
    trader.desk.run_command(command)
    if trader.list_quantities() != [1]:
        pytest.fail("the break canceled a sell of 1 share at max_short=1000000")
