"""Tests post-only, fill-or-kill, minimum quantity and market orders, over OUCH and FIX."""

import pytest

from kestrel_client import (
    MARKET_PRICE, Accepted, Canceled, Client, Executed, OrderResolution, RejectReason, Replaced,
    SessionConfig, Side, TimeInForce, parse_price,
)
from kestrel_client.messages import ReplaceOrder
from support.session import BALANCE, PRICE, SYMBOLS, get_credentials, open_session
from support.waiting import TIMEOUT_SECONDS

IOC = TimeInForce.IMMEDIATE_OR_CANCEL
UPPER_BAND = parse_price("110")


def add_offers(cluster, *prices):
    seller = open_session(cluster, 2, 1)
    for price in prices:
        seller.enter_order(2, side="S", price=parse_price(price))
    return seller


def test_conditions_are_echoed_and_obeyed(start_exchange):
    cluster = start_exchange()
    seller, buyer = add_offers(cluster, "100", "101", "105", "106.06"), open_session(cluster)
    buyer.send_order(3, post_only="P")
    buyer.expect_report(Accepted, post_only="P")
    buyer.expect_report(Canceled, quantity=3, reason="G")
    for minimum_quantity in [4, 3]:  # The first is fill or kill.
        buyer.send_order(4, time_in_force=IOC, minimum_quantity=minimum_quantity)
        buyer.expect_report(Accepted, minimum_quantity=minimum_quantity, time_in_force=IOC)
        buyer.expect_report(Canceled, quantity=4, reason="I")

    order_id = buyer.enter_order(4, price=parse_price("99"), post_only="P")
    buyer.send_requests(ReplaceOrder(order_id, buyer.allocate_order_id(), 4, PRICE, IOC,
                                     minimum_quantity=2))
    buyer.expect_report(Replaced, post_only=None, minimum_quantity=2)
    buyer.expect_report(Executed, quantity=2)
    buyer.expect_report(Canceled, quantity=2, reason="I")

    buyer.send_order(9, price=MARKET_PRICE)
    buyer.expect_report(Accepted, price=MARKET_PRICE)
    for price in ["101", "105"]:
        buyer.expect_report(Executed, quantity=2, price=parse_price(price))
    buyer.expect_report(Canceled, quantity=5, reason="K")
    buyer.wait_for_exposure(filled=2 * parse_price("306"))
    seller.socket.close()


@pytest.mark.parametrize("side", "BS")
def test_market_order_needs_the_balance_for_the_upper_band(start_exchange, side):
    session = open_session(start_exchange())
    quantity = BALANCE // UPPER_BAND
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, quantity + 1, side=side,
                                price=MARKET_PRICE)
    session.enter_order(quantity, side=side, price=MARKET_PRICE)
    session.expect_report(Canceled, quantity=quantity, reason="I")
    session.wait_for_exposure()


def test_unsupported_values_are_rejected(start_exchange):
    session = open_session(start_exchange())
    for reason, fields in [
            (RejectReason.UNSUPPORTED_OPTION, dict(post_only="X")),
            (RejectReason.UNSUPPORTED_OPTION, dict(post_only="P", time_in_force=IOC)),
            (RejectReason.UNSUPPORTED_OPTION, dict(post_only="P", price=MARKET_PRICE)),
            (RejectReason.INVALID_MINIMUM_QUANTITY, dict(minimum_quantity=2)),
            (RejectReason.INVALID_MINIMUM_QUANTITY, dict(minimum_quantity=6, time_in_force=IOC)),
            (RejectReason.UNSUPPORTED_TIME_IN_FORCE, dict(time_in_force="4")),
            (RejectReason.INVALID_PRICE, dict(price=MARKET_PRICE + 1))]:
        session.expect_order_reject(reason, 5, **fields)


def test_post_only_order_is_restated_after_both_failovers(start_exchange):
    cluster = start_exchange()
    seller = add_offers(cluster, "101")
    config = SessionConfig(silence_timeout=1, login_timeout=TIMEOUT_SECONDS)
    with Client(cluster.gateway_addresses, *get_credentials(cluster, 1), config=config) as client:
        order_id = client.enter_order(SYMBOLS[0], Side.BUY, 5, PRICE, is_post_only=True)
        client.wait_for_event(Accepted, TIMEOUT_SECONDS)
        cluster.find_leader("engine-0").kill()
        cluster.gateways[0].kill()
        resolution = client.wait_for_event(OrderResolution, TIMEOUT_SECONDS)
        assert resolution.restated_order.post_only == "P"
        client.wait_until_ready(TIMEOUT_SECONDS)
        client.replace_order(order_id, 5, parse_price("101"), is_post_only=True)
        assert client.wait_for_event(Canceled, TIMEOUT_SECONDS).reason == "G"
    seller.wait_for_exposure(reserved=2 * parse_price("101"))


def test_fix_order_types(fix_adapter):
    initiator = fix_adapter.start_initiator().wait_for_logon()
    seller = add_offers(fix_adapter.cluster, "100", "101", "107")
    for client_order_id, fields, text in [
            ("post", dict(ExecInst=6), "post_only"),
            ("fok", dict(TimeInForce=4), "immediate_or_cancel"),
            ("minimum", dict(TimeInForce=3, MinQty=3), "immediate_or_cancel")]:
        initiator.enter_order(client_order_id, **fields)
        initiator.expect_message(ExecType=4, CumQty=0, Text=text, **fields)

    # A change of ExecInst alone is a replace, and no reduction.
    initiator.enter_order("plain", Price=99)
    initiator.send_replace("passive", "plain", Price=99, ExecInst=6)
    initiator.expect_message(ExecType=5, ExecInst=6)
    initiator.send_replace("all", "passive", OrderQty=2, TimeInForce=4)
    assert "ExecInst" not in initiator.expect_message(ExecType=5, TimeInForce=4)
    initiator.expect_message(ExecType="F", OrdStatus=2)

    assert "Price" not in initiator.enter_order("market", OrdType=1, Price=None)
    initiator.expect_message(ExecType="F", OrdType=1, LastPx="101.0000")
    initiator.expect_message(ExecType=4, CumQty=2, Text="market_collar")
    for index, (fields, code, text) in enumerate([
            (dict(ExecInst=6, TimeInForce=3), 11, "ExecInst (18)"),
            (dict(ExecInst="6 G"), 11, "ExecInst (18)"),
            (dict(MinQty=2), 11, "MinQty (110)"),
            (dict(MinQty=11, TimeInForce=3), 13, "MinQty (110)")]):
        initiator.send_order(f"refused{index}", **fields)
        assert text in initiator.expect_message(ExecType=8, OrdRejReason=code)["Text"]
    seller.socket.close()
