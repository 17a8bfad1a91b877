"""Tests the rules that an engine applies to orders that a gateway has approved."""

import time

from kestrel_client import Canceled, Executed, Rejected, RejectReason, parse_price
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, SYMBOLS, open_session


def test_new_band_cancels_an_order_that_would_trade_outside_it(start_exchange):
    cluster = start_exchange()
    seller, buyer = open_session(cluster, 1), open_session(cluster, 2, 1)
    outside_id = seller.enter_order(1, side="S", price=parse_price("94.99"))
    seller.enter_order(1, side="S", price=parse_price("95"))
    RiskDesk(cluster).apply_action("instrument set-bands", SYMBOLS[0], "95", "105")
    seller.expect_report(Canceled, order_id=outside_id, reason="D")
    buyer.enter_order(1)
    buyer.expect_report(Executed, price=parse_price("95"))


def test_price_improvement_is_spendable_at_its_execution(start_exchange):
    cluster = start_exchange()
    seller, buyer = open_session(cluster, 1), open_session(cluster, 2, 1)
    seller.enter_order(FULL_QUANTITY, side="S", price=parse_price("90"))
    buyer.execute_order(FULL_QUANTITY)
    buyer.spend_remaining_balance(FULL_QUANTITY // 10)


def test_order_expires_during_an_engine_outage(start_exchange):
    cluster = start_exchange()
    session = open_session(cluster)
    for name in ["engine-0-0", "engine-0-1", "engine-0-2"]:
        cluster.nodes[name].kill()
    order_id = session.send_order(FULL_QUANTITY)
    time.sleep(1.1)  # Longer than the deadline.
    cluster.start_nodes()
    session.expect_report(Rejected, order_id=order_id, reason=RejectReason.EXPIRED)
    session.wait_for_exposure(reserved=0)
