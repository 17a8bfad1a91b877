"""Tests that a new generation continues the day's series of UserRefNums for every kind of login."""

import pytest

from kestrel_client import Accepted, Executed
from kestrel_client.messages import AccountQuery, AccountQueryResponse
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import PRICE, SYMBOLS, open_session, send_login
from test_consistent_answers import add_engine
from test_rolling_upgrade import set_max_rule_version, wait_for_activation


def execute_orders(cluster):
    """Account 1 executes its order 7, and then its order 3."""
    session = open_session(cluster)
    session.next_order_id = 3
    session.enter_order(1, symbol=SYMBOLS[1])
    session.next_order_id = 7
    session.enter_order(1)
    seller = open_session(cluster, 2)
    for symbol in SYMBOLS:
        seller.execute_order(1, side="S", symbol=symbol)
        session.expect_report(Executed)
    session.wait_for_exposure(filled=2 * PRICE)


def expect_used_ids(cluster):
    plain_session = send_login(cluster)
    plain_session.expect_login()
    plain_session.send_requests(AccountQuery())
    for _ in range(2):
        plain_session.expect_report(Executed)
    plain_session.expect_report(AccountQueryResponse, next_order_id=8)

    assert [open_session(cluster, login).next_order_id for login in (1, 2, 3)] == [8, 3, 1]
    session = send_login(cluster)
    session.expect_login()
    session.next_order_id = 7
    session.send_requests(AccountQuery(is_restated=True), *(session.make_order(1) for _ in "12"))
    reports = [session.receive_report() for _ in range(2)]
    assert [report.order_id for report in reports if isinstance(report, Accepted)] == [8]

    desk = RiskDesk(cluster)
    desk.end_day()
    desk.start_day()
    assert open_session(cluster).next_order_id == 1
    cluster.run_command("down")
    start_new_generation(cluster)
    assert open_session(cluster).next_order_id == 1


@pytest.mark.parametrize("recovery", ["new generation", "restore", "promotion"])
def test_executed_ids_stay_used(recoverable_cluster, recover_cluster):
    cluster, standby = recoverable_cluster
    execute_orders(cluster)
    if standby:
        standby.wait_until_current()
    expect_used_ids(recover_cluster())


def test_engine_that_is_added_later_frees_the_ids_at_its_first_open(start_exchange):
    cluster = start_exchange()
    execute_orders(cluster)
    cluster.run_command("down")
    start_new_generation(cluster)
    add_engine(cluster)
    assert open_session(cluster).next_order_id == 8
    desk = RiskDesk(cluster)
    desk.end_day()
    desk.start_day()
    assert open_session(cluster).enter_order(1) == 1


@pytest.mark.parametrize("is_activated", [False, True])
def test_executed_ids_of_a_day_that_began_under_earlier_rules_stay_used(start_exchange,
                                                                        is_activated):
    cluster = start_exchange("max_rule_version=3")
    execute_orders(cluster)
    if is_activated:
        set_max_rule_version(cluster, 4)
        wait_for_activation(cluster, 4)
    for _ in range(2):
        cluster.run_command("down")
        start_new_generation(cluster)
    expect_used_ids(cluster)
