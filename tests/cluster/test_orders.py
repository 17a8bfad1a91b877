"""Tests order entry, matching and the balance check."""

import concurrent.futures
import json
import re
import time

import pytest

from kestrel_client import RejectReason, TimeInForce, parse_price
from kestrel_client.messages import (
    Accepted, Canceled, CancelOrder, Executed, MassCancel, MassCancelResponse, Rejected, Replaced,
    ReplaceOrder,
)
from support.cluster import kill_nodes, run_kestrel
from support.session import (
    BALANCE, FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session, send_login,
)
from support.waiting import wait_until


def test_replace_and_cancel_change_the_reservation(start_exchange):
    session = open_session(start_exchange())
    new_price = parse_price("95")
    session.send_requests(ReplaceOrder(session.enter_order(10), 2, 20, new_price))
    session.expect_report(Replaced, original_order_id=1, order_id=2, quantity=20, price=new_price)
    assert session.query_balance().reserved == 20 * new_price
    for open_quantity, removed_quantity in [(5, 15), (0, 5)]:
        session.send_requests(CancelOrder(2, open_quantity))
        session.expect_report(Canceled, order_id=2, quantity=removed_quantity, reason="U")
        assert session.query_balance().reserved == open_quantity * new_price


def test_mass_cancel_selects_one_symbol_or_all(start_exchange):
    session = open_session(start_exchange())
    order_ids = [session.enter_order(1, symbol=f"SYM00{index}") for index in range(3)]
    for symbol, expected_ids in [("SYM000", order_ids[:1]), ("", order_ids[1:])]:
        session.send_requests(MassCancel(session.allocate_order_id(), symbol=symbol))
        canceled_ids = [session.expect_report(Canceled).order_id for _ in expected_ids]
        assert sorted(canceled_ids) == expected_ids
        session.expect_report(MassCancelResponse)
    assert session.query_balance().reserved == 0


@pytest.mark.parametrize("is_login_pending", [False, True])
def test_mass_cancel_takes_effect_at_one_log_position(start_exchange, is_login_pending):
    cluster = start_exchange()
    session = open_session(cluster)
    order_ids = [session.enter_order(1) for _ in range(2)]
    if is_login_pending:
        kill_nodes(cluster.get_nodes("engine-1"))
        session = send_login(cluster, gateway_index=1)
        session.expect_login()
    session.send_requests(MassCancel(len(order_ids) + 1))
    for _ in order_ids:
        while not isinstance(session.receive_report(), Canceled):
            pass
    directory = cluster.find_leader("engine-0").data_directory

    def list_cancel_types():
        log = run_kestrel("journal", "log", directory, "--account-id", 1).stdout
        return re.findall(r"type=((?:mass_)?cancel)\b", log)

    assert wait_until(list_cancel_types) == ["mass_cancel"]


def test_matches_by_price_then_time_and_cancels_the_immediate_remainder(start_exchange):
    cluster = start_exchange()
    seller, buyer = open_session(cluster, 1, 0), open_session(cluster, 2, 1)
    prices = [parse_price(text) for text in ["101", "100", "101", "100", "102"]]
    order_ids = [seller.enter_order(1, side="S", price=price) for price in prices]

    buyer.enter_order(10, price=prices[0], time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
    for index in [1, 3, 0, 2]:
        report = seller.expect_report(Executed, order_id=order_ids[index], price=prices[index])
        buyer.expect_report(Executed, match_number=report.match_number, price=report.price)
    buyer.expect_report(Canceled, quantity=6, reason="I")
    buyer.wait_for_exposure(filled=sum(prices[:4]))
    seller.wait_for_exposure(reserved=prices[4], filled=sum(prices[:4]))


def test_self_trade_prevention_follows_the_account_setting(start_cluster, tmp_path):
    accounts_path = tmp_path / "accounts.csv"
    accounts_path.write_text("account_id,balance,self_trade_prevention\n"
                             "1,1000,cancel_oldest\n2,1000,cancel_newest\n3,1000,off\n")
    cluster = start_cluster(options=["--accounts", accounts_path])
    for account_id, canceled_order_id in [(1, 1), (2, 2)]:
        session = open_session(cluster, account_id)
        for side in "BS":
            session.enter_order(1, side=side, symbol=f"SYM00{account_id}")
        session.expect_report(Canceled, order_id=canceled_order_id, reason="Q")
        session.wait_for_exposure(reserved=PRICE)
    session = open_session(cluster, 3)
    session.generate_trade_reports(2)
    session.wait_for_exposure(filled=2 * PRICE)


def test_clients_keep_trading_with_both_account_services_killed(start_exchange, transport):
    # Reconciliation requests snapshots too. With two accounts, its round ends before the logins.
    cluster = start_exchange("gateway.reconcile_interval=3600s", account_ids=[1, 2])
    buyer, seller = open_session(cluster, 1, 0), open_session(cluster, 2, 1)
    kill_nodes(cluster.get_nodes("account-service"))
    request_counts = cluster.fetch_metrics("gateway", "snapshot_requests_total")
    for symbol in SYMBOLS * 25:
        buyer.enter_order(100, symbol=symbol)
        seller.execute_order(100, side="S", symbol=symbol)
        buyer.expect_report(Executed, quantity=100)
    for session in [buyer, seller]:
        session.wait_for_exposure(filled=5000 * PRICE)
        session.spend_remaining_balance(FULL_QUANTITY - 5000)
    assert cluster.fetch_metrics("gateway", "snapshot_requests_total") == request_counts


@pytest.mark.parametrize("excess_units", [0, 1])
def test_pipelined_orders_may_sum_to_exactly_the_balance(start_exchange, excess_units):
    session = open_session(start_exchange(balance=1000 * PRICE - excess_units))
    session.send_requests(*(session.make_order(1, symbol=symbol) for symbol in SYMBOLS * 500))
    reports = [session.receive_report() for _ in range(1000)]
    rejects = [(report.order_id, report.reason) for report in reports
               if not isinstance(report, Accepted)]
    assert rejects == [(1000, RejectReason.INSUFFICIENT_BALANCE)] * excess_units
    assert session.query_balance().reserved == (1000 - excess_units) * PRICE


def test_cancel_and_resubmit_at_the_full_balance_is_never_refused(start_exchange, transport):
    cluster = start_exchange()
    session = open_session(cluster)
    order_id = session.enter_order(FULL_QUANTITY)
    for index in range(200):
        order = session.make_order(FULL_QUANTITY, "BBS"[index % 3], SYMBOLS[index % 2])
        session.send_requests(CancelOrder(order_id), order)
        session.expect_report(Canceled, order_id=order_id)
        order_id = session.expect_report(Accepted, order_id=order.order_id).order_id
    assert cluster.gateways[0].fetch_metric("gateway_holds_total") > 0


def test_sell_executes_above_its_limit_only_within_the_balance(start_exchange):
    cluster = start_exchange()
    high_price = parse_price("110")
    open_session(cluster, LARGE_ACCOUNT_IDS[0], 1).enter_order(FULL_QUANTITY, price=high_price)
    seller = open_session(cluster)

    seller.enter_order(FULL_QUANTITY, side="S")
    seller.expect_report(Canceled, quantity=FULL_QUANTITY, reason="K")
    seller.wait_for_exposure(reserved=0, filled=0)

    assert seller.execute_order(1000, side="S").price == high_price
    seller.spend_remaining_balance((BALANCE - 1000 * high_price) // PRICE)


@pytest.mark.parametrize("fill_quantity", [4000, 6000])
def test_replace_that_races_a_fill_counts_it(start_exchange, transport, fill_quantity):
    cluster = start_exchange()
    buyer = open_session(cluster)
    order_id = buyer.enter_order(6000)
    cluster.set_fault_rules("engine", {"sources": ["gateway-0"], "drop": 1})
    buyer.send_requests(ReplaceOrder(order_id, buyer.allocate_order_id(), FULL_QUANTITY, PRICE))
    cluster.gateways[0].wait_for_metric("gateway_orders_approved_total", 2)
    open_session(cluster, 2, 1).execute_order(fill_quantity, side="S")
    cluster.set_fault_rules("engine")

    buyer.expect_report(Executed, order_id=order_id, quantity=fill_quantity)
    if fill_quantity < 6000:
        buyer.expect_report(Replaced, quantity=FULL_QUANTITY - fill_quantity)
    else:  # OUCH gives no reply to the replace of a closed order.
        buyer.enter_order(FULL_QUANTITY - fill_quantity)
    buyer.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE)
    buyer.wait_for_exposure(reserved=BALANCE - fill_quantity * PRICE, filled=fill_quantity * PRICE)


def test_withdrawal_or_racing_order_gets_the_balance(start_exchange, transport):
    cluster = start_exchange()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for account_id in range(1, 31):
            session = open_session(cluster, account_id)
            body = json.dumps({"account_id": account_id, "amount": "0.0001",
                               "request_id": f"withdrawal-{account_id}"})
            withdrawal = executor.submit(cluster.nodes["admin-0"].send_request, "POST",
                                         "/api/v1/account/withdraw", body)
            time.sleep(account_id**2 * 50e-6)  # Offsets from 50 us to 45 ms.
            session.send_order(FULL_QUANTITY)
            status, text = withdrawal.result()
            if status == 200:
                session.expect_report(Rejected, reason=RejectReason.INSUFFICIENT_BALANCE)
            else:
                assert json.loads(text)["code"] == "insufficient_balance"
                session.expect_report(Accepted)


def test_one_order_sweeps_twenty_thousand_resting_orders(start_exchange, transport):
    order_count = 20_000
    cluster = start_exchange()
    seller = open_session(cluster, LARGE_ACCOUNT_IDS[0], 0)
    buyer = open_session(cluster, LARGE_ACCOUNT_IDS[1], 1)
    orders = [seller.make_order(1, "S") for _ in range(order_count)]
    seller.send_requests(*orders)
    for order in orders:
        seller.expect_report(Accepted, order_id=order.order_id)

    buyer.enter_order(order_count)
    for order in orders:
        report = seller.expect_report(Executed, order_id=order.order_id, quantity=1)
        buyer.expect_report(Executed, match_number=report.match_number, quantity=1)
    for session in [seller, buyer]:
        session.wait_for_exposure(filled=order_count * PRICE)
