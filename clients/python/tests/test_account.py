import pytest

from kestrel_client import (
    Accepted, AccountQueryResponse, AccountReady, Canceled, Executed, Modified, OrderResolution,
    Rejected, ResolvedState, Side,
)
from kestrel_client.account import Account
from kestrel_client.messages import CancelOrder, EnterOrder, MassCancel, ModifyOrder, ReplaceOrder
from kestrel_client.soup import Grant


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


def test_unfenced_account_drops_late_restatements_and_cancels(account, event_types):
    account.on_report(AccountQueryResponse(timestamp=0, next_order_id=1))
    account.on_report(Accepted(5, "S", 9, "A", 5, is_restated=True))
    account.on_report(Canceled(timestamp=0, order_id=5, quantity=1, reason="U"))
    assert event_types == [AccountReady]


class RecordedAccount:
    """An account of day 1 whose sell order 1 is open."""

    def __init__(self):
        self.requests, self.events = [], []
        self.account = Account(0, self.requests.append, self.events.append)
        self.epoch = self.prior_epoch = 0
        self.start_session()
        self.send_marker(1, trading_day=1)
        self.account.submit_request(EnterOrder(1, Side.SELL, 9, "A", 5))
        self.account.on_report(Accepted(1, "S", 9, "A", 5))

    def send_marker(self, next_order_id, trading_day):
        self.account.on_report(AccountQueryResponse(next_order_id, {}, trading_day=trading_day))

    def start_session(self, follows_other_client=False):
        if follows_other_client:
            self.prior_epoch = self.epoch = self.epoch + 1
        self.epoch += 1
        self.account.on_disconnect()
        self.account.apply_grant(Grant(0, self.epoch, self.prior_epoch))
        self.account.on_session_start()
        self.requests.clear()
        self.events.clear()


def test_modify_is_resent_until_it_has_taken_effect():
    recorded = RecordedAccount()
    with pytest.raises(ValueError, match="opposite"):
        recorded.account.reduce_order(ModifyOrder(1, Side.BUY, 4))
    recorded.account.reduce_order(ModifyOrder(1, Side.SELL_SHORT, 4))
    recorded.start_session()
    recorded.account.on_report(Accepted(1, "S", 9, "A", 5, is_restated=True))
    recorded.send_marker(2, trading_day=1)
    recorded.account.on_report(Modified(1, "T", 4))
    recorded.account.on_session_resume()
    assert recorded.requests == [ModifyOrder(1, "T", 4)]


def test_ids_may_restart_only_if_no_request_crosses_the_open():
    account = RecordedAccount().account
    account.submit_request(EnterOrder(2))
    account.on_day_start()
    assert not account.is_resumable()
    account.on_report(Rejected(2))
    account.on_report(Canceled(1, 9))
    with pytest.raises(ValueError, match="below 3"):
        account.submit_request(EnterOrder(1))
    account.on_day_start()
    assert account.next_order_id == 3
    assert account.submit_request(EnterOrder(1)) == 1


def test_reused_id_gets_neither_the_cancel_nor_the_outcome_of_the_old_order():
    recorded = RecordedAccount()
    recorded.start_session()
    recorded.account.reduce_order(CancelOrder(1))
    recorded.account.on_report(Accepted(1, "S", 7, "A", 6, is_restated=True))
    recorded.account.on_report(Executed(1, 3, is_restated=True, is_of_current_day=True))
    recorded.send_marker(2, trading_day=2)
    assert recorded.requests == []
    assert [event.state for event in recorded.events if isinstance(event, OrderResolution)] == [
        ResolvedState.NOT_LIVE, ResolvedState.OPEN]


def test_deferred_mass_cancel_outlasts_a_marker_without_cursor_and_spares_later_orders():
    requests = []
    account = Account(0, requests.append, lambda event: None)
    account.cancel_orders(MassCancel())
    account.on_session_start()
    account.on_report(AccountQueryResponse(next_order_id=2))
    account.submit_request(EnterOrder(2, Side.SELL, 9, "A", 5))
    account.on_disconnect()
    account.on_session_start()
    requests.clear()
    for order_id in (1, 2):
        account.on_report(Accepted(order_id, "S", 9, "A", 5, is_restated=True))
    assert requests == [CancelOrder(1)]


def test_cancel_stays_pending_after_a_marker_without_cursor():
    account = Account(0, lambda request: None, lambda event: None)
    account.cancel_orders(MassCancel())
    account.on_session_start()
    account.on_report(AccountQueryResponse(next_order_id=2))
    assert account.has_pending_reductions()


def test_order_of_an_interrupted_restatement_is_resolved_only_if_restated_again():
    recorded = RecordedAccount()
    recorded.start_session()
    recorded.account.on_report(Accepted(2, "S", 7, "A", 5, is_restated=True, executed_quantity=3))
    recorded.start_session()
    recorded.account.on_report(Executed(2, 10, is_restated=True))
    recorded.send_marker(3, trading_day=1)
    assert [event.order_id for event in recorded.events
            if isinstance(event, OrderResolution)] == [1]


def test_closed_order_is_not_resolved_as_not_live_without_history():
    recorded = RecordedAccount()
    recorded.start_session()
    recorded.account.on_report(AccountQueryResponse(2, {}, is_history_unavailable=True))
    assert recorded.events[0].state.name == "UNKNOWN"


def test_resume_resends_a_modify_that_reverts_an_unanswered_one():
    recorded = RecordedAccount()
    for side in "TS":
        recorded.account.reduce_order(ModifyOrder(1, side, 9))
    recorded.requests.clear()
    recorded.account.on_disconnect()
    recorded.account.on_session_resume()
    assert recorded.requests == [ModifyOrder(1, "S", 9)]


def test_order_ids_leave_no_gap_that_the_gateway_rejects():
    recorded = RecordedAccount()
    with pytest.raises(ValueError, match="gap"):
        recorded.account.submit_request(EnterOrder(4_000_000_002))
    recorded.account.submit_request(EnterOrder(4_000_000_001))
    recorded.start_session()
    recorded.send_marker(2, trading_day=1)
    assert recorded.account.submit_request(EnterOrder()) == 4_000_000_001


def test_new_session_completes_cancel_on_disconnect():
    recorded = RecordedAccount()
    restated_order = Accepted(1, "S", 9, "A", 5, is_restated=True)
    recorded.start_session()
    recorded.account.on_report(restated_order)
    recorded.account.on_report(AccountQueryResponse(2, {}, has_cancel_on_disconnect=True))
    assert recorded.requests == []
    recorded.start_session()
    recorded.account.on_report(restated_order)
    assert recorded.requests == [CancelOrder(1)]


def test_mass_cancel_is_not_resent_across_a_pending_side_change():
    account = RecordedAccount().account
    account.cancel_orders(MassCancel(side_filter="T"))
    assert account.is_resumable()
    account.reduce_order(ModifyOrder(1, "T", 9))
    assert not account.is_resumable()


def test_unfenced_account_does_not_reuse_the_id_of_a_provisional_order(account):
    account.on_report(Accepted(5, "S", 9, "A", 5, is_restated=True))
    account.on_report(AccountQueryResponse(next_order_id=5))
    assert account.submit_request(EnterOrder()) == 6


@pytest.mark.parametrize("is_canceled_during_recovery", [False, True])
def test_cancel_of_a_lost_replace_applies_to_the_original_order(is_canceled_during_recovery):
    recorded = RecordedAccount()
    recorded.account.submit_request(ReplaceOrder(1, 2, 9, 6))
    if not is_canceled_during_recovery:
        recorded.account.reduce_order(CancelOrder(2))
    recorded.start_session()
    recorded.account.on_report(Accepted(1, "S", 9, "A", 5, is_restated=True))
    if is_canceled_during_recovery:
        recorded.account.reduce_order(CancelOrder(2))
    assert recorded.requests == [CancelOrder(1)]
    recorded.send_marker(2, trading_day=1)
    assert recorded.account.has_pending_reductions()
    recorded.account.on_report(Canceled(1, 9))
    assert not recorded.account.has_pending_reductions()


@pytest.mark.parametrize("quantity, expected_requests", [(0, [CancelOrder(1)]), (4, [])])
def test_only_a_full_cancel_of_a_rejected_replace_chain_applies_to_the_original_order(
        quantity, expected_requests):
    recorded = RecordedAccount()
    recorded.account.submit_request(ReplaceOrder(1, 2, 9, 6))
    recorded.account.submit_request(ReplaceOrder(2, 3, 9, 7))
    recorded.requests.clear()
    recorded.account.reduce_order(CancelOrder(3, quantity))
    assert recorded.requests == [CancelOrder(3, quantity)]
    recorded.account.on_report(Rejected(2))
    assert recorded.requests[1:] == expected_requests
    assert recorded.account.has_pending_reductions() == bool(expected_requests)


@pytest.mark.parametrize("has_new_session", [False, True])
def test_ids_may_restart_after_an_expiry_that_follows_the_open(has_new_session):
    recorded = RecordedAccount()
    recorded.account.on_day_start()
    with pytest.raises(ValueError, match="below 2"):
        recorded.account.submit_request(EnterOrder(1))
    if has_new_session:
        recorded.start_session()
        recorded.send_marker(1, trading_day=2)
    else:
        recorded.account.on_report(Canceled(1, 9))
    assert recorded.account.submit_request(EnterOrder(1)) == 1


def test_request_between_the_open_and_the_expiry_prevents_the_restart_of_ids():
    account = RecordedAccount().account
    account.on_day_start()
    account.on_report(Rejected(account.submit_request(EnterOrder())))
    account.on_report(Canceled(1, 9))
    with pytest.raises(ValueError, match="below 3"):
        account.submit_request(EnterOrder(1))


@pytest.mark.parametrize("is_rejected, restated_price, quantity, expected_order_id", [
    (True, None, 0, 1), (True, 5, 0, 1), (False, 5, 0, 1), (True, None, 4, 3),
    (True, 6, 0, 3), (False, 6, 0, 3),  # Another client has reused order id 1.
])
def test_cancel_of_an_already_failed_replace_chain(is_rejected, restated_price, quantity,
                                                   expected_order_id):
    recorded = RecordedAccount()
    recorded.account.submit_request(ReplaceOrder(1, 2, 9, 6))
    recorded.account.submit_request(ReplaceOrder(2, 3, 9, 7))
    if is_rejected:
        recorded.account.on_report(Rejected(2))
    if restated_price:
        recorded.start_session()
        recorded.account.on_report(Accepted(1, "S", 9, "A", restated_price, is_restated=True))
        recorded.send_marker(2, trading_day=1)
    recorded.requests.clear()
    recorded.account.reduce_order(CancelOrder(3, quantity))
    assert recorded.requests == [CancelOrder(expected_order_id, quantity)]
    assert recorded.account.has_pending_reductions() == (expected_order_id == 1)


@pytest.mark.parametrize("reports", [
    [Canceled(1, 9), Accepted(2, "S", 9, "A", 5)], [Rejected(2), Canceled(1, 9)],
])
def test_resumes_once_every_entry_that_crossed_the_open_is_answered_or_closed(reports):
    account = RecordedAccount().account
    account.submit_request(EnterOrder(2, Side.SELL, 9, "A", 5))
    account.on_day_start()
    account.submit_request(EnterOrder(3))
    for report in reports:
        assert not account.is_resumable()
        account.on_report(report)
    assert account.is_resumable()


def test_refused_account_resumes_unfenced_without_a_resend_or_a_cancel():
    recorded = RecordedAccount()
    account = recorded.account
    recorded.start_session()
    account.on_report(Accepted(1, "S", 9, "A", 5, is_restated=True))
    account.on_report(AccountQueryResponse(2, {}, has_cancel_on_disconnect=True))
    account.submit_request(EnterOrder(2, Side.SELL, 9, "A", 5))
    account.on_disconnect()
    account.apply_grant(None)
    account.on_session_start()
    account.on_report(AccountQueryResponse(1))
    assert account.is_resumable() and not account.has_pending_reductions()
    account.on_disconnect()
    recorded.requests.clear()
    account.on_session_resume()
    assert account.is_unfenced and recorded.requests == []


def modify_sides(account, sides):
    for side in sides:
        account.reduce_order(ModifyOrder(1, side, 9))


def answer_modifies(account, sides):
    """Assert a pending reduction before each Modified, and none after the last."""
    for side in sides:
        assert account.has_pending_reductions()
        account.on_report(Modified(1, side, 9))
    assert not account.has_pending_reductions()


@pytest.mark.parametrize("requested_sides, reported_sides", [
    ("TS", "TS"), ("TSSTS", "TSTS"), ("TET", "TET"), ("S", ""),
    ("TE", "E"),  # The gateway has merged them.
])
def test_side_change_is_pending_until_its_answer(requested_sides, reported_sides):
    account = RecordedAccount().account
    modify_sides(account, requested_sides)
    answer_modifies(account, reported_sides)
    assert account.is_resumable()


@pytest.mark.parametrize("restated_side, later_sides, expected_sides", [
    ("S", "", ""), ("T", "", "S"), ("S", "TS", "TS"), ("T", "T", "ST"),
])
def test_new_session_resolves_two_unanswered_side_changes(restated_side, later_sides,
                                                          expected_sides):
    recorded = RecordedAccount()
    modify_sides(recorded.account, "TS")
    assert not recorded.account.is_resumable()
    recorded.start_session()
    recorded.account.on_report(Accepted(1, restated_side, 9, "A", 5, is_restated=True))
    modify_sides(recorded.account, later_sides)
    assert recorded.account.has_pending_reductions() == bool(expected_sides)
    recorded.send_marker(2, trading_day=1)
    assert recorded.requests == [ModifyOrder(1, side, 9) for side in expected_sides]
    answer_modifies(recorded.account, expected_sides)


def test_resume_resends_an_unanswered_side_change_before_an_unsent_one():
    recorded = RecordedAccount()
    modify_sides(recorded.account, "T")
    recorded.account.on_disconnect()
    modify_sides(recorded.account, "S")
    recorded.requests.clear()
    recorded.account.on_session_resume()
    assert recorded.requests == [ModifyOrder(1, side, 9) for side in "TS"]
    answer_modifies(recorded.account, "TS")


def test_revert_after_an_interrupted_restatement_is_pending():
    recorded = RecordedAccount()
    restated_order = Accepted(1, "T", 9, "A", 5, is_restated=True)
    modify_sides(recorded.account, "T")
    recorded.start_session()
    recorded.account.on_report(restated_order)
    recorded.account.on_disconnect()
    modify_sides(recorded.account, "S")
    assert recorded.account.has_pending_reductions()
    recorded.start_session()
    recorded.account.on_report(restated_order)
    recorded.send_marker(2, trading_day=1)
    assert recorded.requests == [ModifyOrder(1, "S", 9)]
    answer_modifies(recorded.account, "S")


@pytest.mark.parametrize("reported_sides, restated_sides", [("T", "E"), ("", "TE")])
def test_confirmed_modify_is_not_resent(reported_sides, restated_sides):
    recorded = RecordedAccount()
    modify_sides(recorded.account, "T")
    for side in reported_sides:
        recorded.account.on_report(Modified(1, side, 9))
    for side in restated_sides:
        recorded.start_session()
        recorded.account.on_report(Accepted(1, side, 9, "A", 5, is_restated=True))
        recorded.send_marker(2, trading_day=1)
        assert recorded.requests == [] and not recorded.account.has_pending_reductions()


def test_modify_with_an_undefined_side_is_refused():
    account = RecordedAccount().account
    with pytest.raises(ValueError, match="'X'"):
        modify_sides(account, "X")
    assert not account.has_pending_reductions()


@pytest.mark.parametrize("restated_reference, expected_requests, expected_states", [
    (7, [CancelOrder(2)], [ResolvedState.OPEN]),
    (8, [], [ResolvedState.NOT_LIVE, ResolvedState.OPEN]),
])
def test_cancel_applies_only_to_a_restated_order_with_the_same_reference(
        restated_reference, expected_requests, expected_states):
    recorded = RecordedAccount()
    account = recorded.account
    account.submit_request(EnterOrder(2, Side.SELL, 9, "A", 5))
    account.on_report(Accepted(2, "S", 9, "A", 5, order_reference=7))
    account.reduce_order(CancelOrder(2))
    recorded.start_session()
    account.on_report(
        Accepted(2, "S", 9, "A", 5, order_reference=restated_reference, is_restated=True))
    recorded.send_marker(3, trading_day=1)
    assert recorded.requests == expected_requests
    assert [event.state for event in recorded.events
            if isinstance(event, OrderResolution) and event.order_id == 2] == expected_states


@pytest.mark.parametrize("side, quantity, restated_side, expected_requests, is_dropped", [
    ("S", 9, "E", [], False),  # It changed nothing, so it had no answer.
    ("T", 9, "T", [], False), ("T", 9, "S", [], True), ("T", 4, "E", [CancelOrder(1, 4)], True),
])
def test_side_change_is_not_resent_after_another_client(side, quantity, restated_side,
                                                        expected_requests, is_dropped):
    recorded = RecordedAccount()
    recorded.account.reduce_order(ModifyOrder(1, side, quantity))
    recorded.start_session(follows_other_client=True)
    recorded.account.on_report(Accepted(1, restated_side, 9, "A", 5, is_restated=True))
    recorded.send_marker(2, trading_day=1)
    assert recorded.requests == expected_requests
    assert recorded.account.has_pending_reductions() == bool(expected_requests)
    assert recorded.account.has_dropped_reductions == is_dropped


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("price, has_filter, expected_state, is_dropped", [
    (5, False, ResolvedState.UNKNOWN, True), (5, True, ResolvedState.UNKNOWN, False),
    (6, False, ResolvedState.NOT_LIVE, False),
])
def test_cancel_of_an_unanswered_order_spares_a_later_order_with_its_id_and_terms(
        is_interrupted, price, has_filter, expected_state, is_dropped):
    recorded = RecordedAccount()
    account = recorded.account
    account.submit_request(EnterOrder(2, Side.SELL, 9, "A", 5))
    account.reduce_order(CancelOrder(2))
    recorded.start_session(follows_other_client=True)
    if is_interrupted:
        recorded.start_session()
    if has_filter:
        account.cancel_orders(MassCancel())
    account.on_report(Accepted(2, "S", 100, "A", price, order_reference=8, is_restated=True))
    recorded.send_marker(3, trading_day=3)
    assert recorded.requests == ([CancelOrder(2)] if has_filter else [])
    assert [event.state for event in recorded.events if isinstance(event, OrderResolution)
            and event.order_id == 2] == [expected_state, ResolvedState.OPEN]
    assert account.has_dropped_reductions == is_dropped


def test_mass_cancel_of_a_disconnected_client_spares_a_later_login():
    recorded = RecordedAccount()
    recorded.account.on_disconnect()
    recorded.account.cancel_orders(MassCancel())
    recorded.start_session(follows_other_client=True)
    for order_id in (1, 50):
        recorded.account.on_report(Accepted(order_id, "S", 9, "A", 5, is_restated=True))
    recorded.send_marker(51, trading_day=1)
    assert recorded.requests == [CancelOrder(1)]
    assert not recorded.account.has_dropped_reductions


def test_mass_cancel_of_a_takeover_selects_by_the_restated_side():
    recorded = RecordedAccount()
    recorded.account.on_disconnect()
    recorded.account.cancel_orders(MassCancel(side_filter="T"), is_takeover_pending=True)
    recorded.start_session(follows_other_client=True)
    recorded.account.on_report(Accepted(1, "T", 9, "A", 5, is_restated=True))
    assert recorded.requests == [CancelOrder(1)]


def test_cancel_on_disconnect_spares_the_orders_that_another_client_inherited():
    recorded = RecordedAccount()
    for follows_other_client in (False, True):
        recorded.start_session(follows_other_client)
        recorded.account.on_report(Accepted(1, "S", 9, "A", 5, is_restated=True))
        recorded.account.on_report(AccountQueryResponse(2, {}, has_cancel_on_disconnect=True))
        assert recorded.requests == []
