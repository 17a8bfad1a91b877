"""Tests a killed account's balance query while an engine of its set is down."""

import pytest

from kestrel_client import Executed
from kestrel_client.messages import BrokenTrade
from support.cluster import kill_nodes
from support.risk_desk import RiskDesk
from support.session import PRICE, open_session


@pytest.mark.parametrize("logs_in_while_killed", [False, True])
def test_break_does_not_make_the_query_wait_for_a_dead_engine(start_exchange, logs_in_while_killed):
    cluster = start_exchange()
    desk, buyer = RiskDesk(cluster), open_session(cluster, reports_breaks=True)
    buyer.enter_order(1)
    open_session(cluster, 2).execute_order(1, side="S")
    match_number = buyer.expect_report(Executed).match_number
    desk.apply_action("account kill 1")
    if logs_in_while_killed:
        buyer = open_session(cluster, reports_breaks=True)
    buyer.wait_for_exposure(filled=PRICE)
    kill_nodes(cluster.get_nodes("engine-1"))
    break_command = desk.start_command("trades break", match_number, "--reason", "test")
    buyer.expect_report(BrokenTrade, match_number=match_number)
    old_answer = buyer.query_balance()
    assert (old_answer.reserved, old_answer.filled) == (0, PRICE)

    cluster.start_nodes()
    assert break_command.wait() == 0
    buyer.wait_for_exposure(filled=0)
    assert buyer.query_balance().stream_sequence > old_answer.stream_sequence
