from dataclasses import replace

import pytest

from kestrel_client import Accepted, AccountQueryResponse, Executed, OrderResolution
from kestrel_client.account import Account
from kestrel_client.messages import EnterOrder, ReplaceOrder
from kestrel_client.soup import Grant

EXECUTION = Executed(1, 9, 5, is_restated=True, is_of_current_day=True, account_epoch=2)
ACCEPTED = Accepted(1, "B", 9, "A", 5)


def resolve_order(execution, is_answered=False, later_request=None, open_order=None, day=1,
                  prior_epoch=2):
    """Order 1 is sent on day 1 in epoch 1. Return the state of the execution's order in epoch 3."""
    events = []
    account = Account(0, lambda request: None, events.append)
    account.apply_grant(Grant(0, 1, 0))
    account.on_session_start()
    account.on_report(AccountQueryResponse(1, {}, trading_day=1, account_epoch=1))
    account.submit_request(EnterOrder(1, "B", 9, "A", 5))
    if is_answered:
        account.on_report(ACCEPTED)
    if later_request:
        account.submit_request(later_request)
    if open_order and open_order.order_reference:
        account.on_report(open_order)
    account.on_disconnect()
    account.apply_grant(Grant(0, 3, prior_epoch))
    account.on_session_start()
    if open_order:
        account.on_report(replace(open_order, is_restated=True))
    account.on_report(execution)
    account.on_report(AccountQueryResponse(1, {}, trading_day=day, account_epoch=3))
    assert execution in events
    return next(event.state.name for event in events
                if isinstance(event, OrderResolution) and event.order_id == execution.order_id)


@pytest.mark.parametrize(("fields", "expected_state"), [
    ({"order_side": "S"}, "NOT_LIVE"), ({"order_symbol": "B"}, "NOT_LIVE"),
    ({"quantity": 10}, "NOT_LIVE"), ({"price": 6}, "NOT_LIVE"),
    ({"match_number": 1 << 48}, "NOT_LIVE"), ({}, "UNKNOWN"), ({"account_epoch": 1}, "EXECUTED")])
def test_unanswered_order_gets_only_a_certain_execution(fields, expected_state):
    assert resolve_order(replace(EXECUTION, **fields)) == expected_state


@pytest.mark.parametrize(("execution_day", "day", "expected_state"), [
    (1, 3, "EXECUTED"), (2, 3, "NOT_LIVE"), (0, 3, "UNKNOWN"), (0, 2, "EXECUTED")])
def test_answered_order_gets_only_an_execution_of_its_day(execution_day, day, expected_state):
    execution = replace(EXECUTION, is_of_current_day=False, execution_day=execution_day)
    assert resolve_order(execution, is_answered=True, day=day) == expected_state


def test_execution_of_another_open_order_with_the_same_id_is_ignored():
    assert resolve_order(EXECUTION, open_order=replace(ACCEPTED, price=6)) == "NOT_LIVE"


def test_open_order_with_a_higher_id_excludes_a_reuse():
    assert resolve_order(EXECUTION, later_request=EnterOrder(2, "B", 9, "A", 5),
                         open_order=replace(ACCEPTED, order_id=2, order_reference=7)) == "EXECUTED"


def test_epochs_without_another_client_leave_an_execution_certain():
    assert resolve_order(EXECUTION, prior_epoch=0) == "EXECUTED"


def test_replace_of_an_order_that_is_still_open_has_no_execution():
    assert resolve_order(replace(EXECUTION, order_id=2), is_answered=True,
                         later_request=ReplaceOrder(1, 2, 9, 5), open_order=ACCEPTED) == "NOT_LIVE"
