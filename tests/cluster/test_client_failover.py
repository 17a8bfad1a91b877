"""Tests that both client libraries survive the loss of their gateway."""

import signal
import subprocess

import pytest

from support.cluster import BUILD_DIRECTORY
from support.session import FULL_QUANTITY, get_credentials, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_until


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
