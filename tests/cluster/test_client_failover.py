"""Tests that both client libraries survive the loss of their gateway."""

import contextlib
import signal
import subprocess

import pytest

from kestrel_client import (Accepted, AccountReady, Canceled, Client, OrderResolution,
                            RecoveryOutcome, Rejected, ResolvedState, SessionConfig, Side,
                            Stopped, parse_price)
from support.cluster import BUILD_DIRECTORY
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, SYMBOLS, get_credentials, open_session
from support.trader import BackgroundLoad
from support.waiting import TIMEOUT_SECONDS, wait_until


@pytest.mark.parametrize("is_killed", [False, True], ids=["paused", "killed"])
@pytest.mark.parametrize("address_prefix", ["", "shm:"], ids=["tcp", "rings"])
def test_cpp_client_moves_and_receives_its_missed_execution(start_exchange, transport, is_killed,
                                                            address_prefix):
    def expect_lines(*expected_lines):
        assert tuple(process.stdout.readline().strip() for _ in expected_lines) == expected_lines

    cluster = start_exchange()
    seller = open_session(cluster, 2, 1)
    command = [BUILD_DIRECTORY / "failover_client", *get_credentials(cluster, 1),
               *(address_prefix + address for address in cluster.gateway_addresses)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            expect_lines("ready 0", "accepted 1")
            seller.execute_order(1, side="S")
            expect_lines("executed 1 1")

            process.send_signal(signal.SIGSTOP)  # The execution must precede the move.
            cluster.gateways[0].pause()
            seller.execute_order(3, side="S")
            if is_killed:
                cluster.gateways[0].kill()
            process.send_signal(signal.SIGCONT)
            expect_lines("executed 1 3", "resolved 1 6", "ready 1", "accepted 2")

            open_session(cluster, 1, 1).spend_remaining_balance(FULL_QUANTITY - 20)
            assert (process.stdout.read(), process.wait()) == ("", 0)
        finally:
            process.kill()


def test_python_clients_trade_while_each_gateway_is_killed_in_turn(start_exchange, transport):
    cluster = start_exchange()
    with BackgroundLoad(cluster) as load:
        for gateway in cluster.gateways * 2:
            gateway.kill()
            load.wait_for_trades()
            cluster.start_nodes()


def test_python_clients_leave_a_gateway_that_is_cut_off(start_exchange):
    cluster = start_exchange()
    gateway = cluster.gateways[0]
    with BackgroundLoad(cluster) as load:
        for node in cluster.nodes.values():
            node.set_fault_rules({"drop": 1, "sources": [] if node is gateway else [gateway.name]})
        wait_until(lambda: gateway.fetch_metric("gateway_sessions") == 0)
        load.wait_for_trades()
        for node in cluster.nodes.values():
            node.set_fault_rules()
        wait_until(lambda: gateway.fetch_status()["state"] == "ready")


@pytest.mark.parametrize(("side", "symbol", "expected_state"), [
    (Side.SELL, SYMBOLS[0], ResolvedState.NOT_LIVE), (Side.BUY, SYMBOLS[1], ResolvedState.NOT_LIVE),
    (Side.BUY, SYMBOLS[0], ResolvedState.UNKNOWN)])
def test_lost_order_does_not_get_another_clients_execution(start_exchange, side, symbol,
                                                           expected_state):
    cluster = start_exchange()
    open_session(cluster, 2, 1).enter_order(10, side="S")
    config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, login_timeout=TIMEOUT_SECONDS)
    with Client(cluster.gateway_addresses[:1], *get_credentials(cluster, 1),
                config=config) as client:
        client.wait_until_ready(TIMEOUT_SECONDS)
        cluster.gateways[0].pause()
        order_id = client.enter_order(symbol, side, 10, parse_price("100"))
        cluster.gateways[0].kill()
        assert open_session(cluster, 1, 1).execute_order(10).order_id == order_id
        cluster.start_nodes()
        client.wait_for_event(Stopped, TIMEOUT_SECONDS)
        client.move_to_gateway(0)
        resolution = client.wait_for_event(OrderResolution, TIMEOUT_SECONDS)
        assert (resolution.state, resolution.executed_quantity) == (expected_state, 0)


def test_failover_leaves_a_moved_account_with_its_new_login(start_exchange):
    cluster = start_exchange()
    password = RiskDesk(cluster).apply_action("login create firm 1 2")["password"]
    config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, login_timeout=TIMEOUT_SECONDS)
    with Client(cluster.gateway_addresses, "firm", password, account_count=2,
                config=config) as client:
        def wait_for_outcome():
            return client.wait_for_event(AccountReady, TIMEOUT_SECONDS, account_index=1).outcome

        assert wait_for_outcome() is RecoveryOutcome.COMPLETE
        other_session = open_session(cluster, 2, 1 - client.gateway_index)
        client.wait_for_event(Rejected, TIMEOUT_SECONDS)  # The report of the move.
        cluster.gateways[client.gateway_index].kill()
        assert wait_for_outcome() is RecoveryOutcome.NOT_FENCED
        client.wait_until_ready(TIMEOUT_SECONDS)
        other_order_id = other_session.enter_order(1)
        order_id = client.enter_order(SYMBOLS[0], Side.BUY, 1, parse_price("100"))
        client.wait_for_event(Accepted, TIMEOUT_SECONDS, order_id=order_id)

        client.move_to_gateway(client.gateway_index)
        assert wait_for_outcome() is RecoveryOutcome.COMPLETE
        client.wait_for_event(OrderResolution, 0, account_index=1, order_id=other_order_id)


@contextlib.contextmanager
def open_two_account_client(cluster, **settings):
    """Yield a client of accounts 1 and 2, after the AccountReady of account 2."""
    password = RiskDesk(cluster).apply_action("login create firm 1 2")["password"]
    config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, login_timeout=TIMEOUT_SECONDS,
                           **settings)
    with Client(cluster.gateway_addresses, "firm", password, account_count=2,
                config=config) as client:
        assert wait_for_second_account(client) is RecoveryOutcome.COMPLETE
        yield client


def wait_for_second_account(client):
    return client.wait_for_event(AccountReady, TIMEOUT_SECONDS, account_index=1).outcome


def test_rejected_mass_cancel_cancels_no_order_after_a_move(start_exchange):
    cluster = start_exchange()
    with open_two_account_client(cluster) as client:
        own_order_id = client.enter_order(SYMBOLS[0], Side.BUY, 5, parse_price("100"),
                                          account_index=1)
        client.wait_for_event(Accepted, TIMEOUT_SECONDS, order_id=own_order_id)
        other_session = open_session(cluster, 2, 1 - client.gateway_index)
        client.wait_for_event(Rejected, TIMEOUT_SECONDS)  # The report of the move.
        cluster.gateways[client.gateway_index].kill()
        assert wait_for_second_account(client) is RecoveryOutcome.NOT_FENCED
        client.wait_for_event(Rejected, TIMEOUT_SECONDS,
                              order_id=client.cancel_orders(account_index=1))
        other_session.next_order_id = 50
        other_order_id = other_session.enter_order(5)

        client.move_to_gateway(client.gateway_index)
        assert wait_for_second_account(client) is RecoveryOutcome.COMPLETE
        for order_id in (other_order_id, own_order_id):
            client.cancel_order(order_id, 4, account_index=1)
            assert client.wait_for_event(Canceled, TIMEOUT_SECONDS, order_id=order_id).quantity == 1


def test_failover_before_the_report_leaves_a_moved_account_with_its_new_login(start_exchange):
    cluster = start_exchange()
    # The gateway reports a move only after a heartbeat or a cancel.
    with open_two_account_client(cluster, heartbeat_interval=3600) as client:
        open_session(cluster, 2, 1 - client.gateway_index).enter_order(1)
        cluster.gateways[client.gateway_index].kill()
        assert wait_for_second_account(client) is RecoveryOutcome.NOT_FENCED
