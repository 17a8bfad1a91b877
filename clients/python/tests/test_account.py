import pytest

from kestrel_client import (
    AccountQueryResponse, AccountReady, Canceled, OrderResolution, Rejected, Side,
)
from kestrel_client.account import Account
from kestrel_client.messages import EnterOrder, ReplaceOrder


@pytest.fixture
def event_types():
    return []


@pytest.fixture
def account(event_types):
    account = Account(0, lambda request: None, lambda event: event_types.append(type(event)))
    account.on_session_start()
    return account


def test_reject_of_resolved_replace_is_dropped(account, event_types):
    account.on_report(AccountQueryResponse(timestamp=0, next_order_id=1, execution_cursor={}))
    account.submit_request(EnterOrder(order_id=1, side=Side.BUY, quantity=1, symbol="A", price=1))
    account.submit_request(ReplaceOrder(original_order_id=1, order_id=2, quantity=2, price=1))
    for order_id in (1, 2):
        account.on_report(Rejected(timestamp=0, order_id=order_id, reason=0, client_order_id=""))
    assert event_types == [AccountReady, Rejected, OrderResolution]


def test_unfenced_account_drops_cancels(account, event_types):
    account.on_report(AccountQueryResponse(timestamp=0, next_order_id=1))
    account.on_report(Canceled(timestamp=0, order_id=5, quantity=1, reason="U"))
    assert event_types == [AccountReady]
