"""An action with an event for each instrument or login visits only the sessions concerned."""

import pytest

from kestrel_client import Accepted, Client, SessionConfig, Side, TradingStatus
from support.session import PRICE, SYMBOLS, get_credentials, open_session
from support.waiting import TIMEOUT_SECONDS, wait_for_value

INSTRUMENT_COUNT = 8


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def idle_sessions(cluster):
    return [open_session(cluster, account_id) for account_id in range(1, 21)]


def count_notifications(cluster):
    return cluster.gateways[0].fetch_metric("gateway_session_notifications_total")


def test_market_halt_visits_only_the_current_subscribers(cluster, desk, idle_sessions):
    config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, reports_trading_status=True)
    with Client(cluster.gateway_addresses[:1], *get_credentials(cluster, 30),
                config=config) as client:
        client.enter_order(SYMBOLS[0], Side.BUY, 1, PRICE)
        client.wait_for_event(Accepted, TIMEOUT_SECONDS)  # So the gateway has the subscription.
        desk.apply_action("market halt")
        statuses = [client.wait_for_event(TradingStatus, TIMEOUT_SECONDS)
                    for _ in range(INSTRUMENT_COUNT)]
        assert {status.state for status in statuses} == {"H"}
        assert count_notifications(cluster) == INSTRUMENT_COUNT
        desk.apply_action("login update U00030 --enabled false")
    wait_for_value(lambda: cluster.gateways[0].fetch_metric("gateway_sessions"), len(idle_sessions))
    desk.apply_action("market resume")
    assert count_notifications(cluster) == INSTRUMENT_COUNT + 1


def test_login_changes_visit_only_their_own_sessions(cluster, desk, idle_sessions, tmp_path):
    path = tmp_path / "logins.csv"
    path.write_text("account_id,balance,logins\n"
                    + "".join(f"{number},5,N{number}\n" for number in range(1000, 1100)))
    desk.apply_action("account import", path)
    assert count_notifications(cluster) == 0
    desk.apply_action("login update U00007 --enabled false")
    assert count_notifications(cluster) == 1
    idle_sessions[7].enter_order(1)
