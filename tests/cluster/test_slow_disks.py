"""Tests that controls take effect while disks do not keep up."""

import contextlib
import shutil

import pytest

from kestrel_client import Accepted, Canceled, RejectReason
from support.cluster import kill_nodes, run_kestrel
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, open_session
from support.waiting import wait_until


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@contextlib.contextmanager
def stall_disks(nodes):
    def request_stall(milliseconds):
        for node in nodes:
            assert node.send_request("POST", "/internal/v1/disk-stall", str(milliseconds))[0] == 200

    request_stall(600_000)
    try:
        yield
    finally:
        request_stall(1)


def wait_for_outcome(session, reason):
    """Send orders until one is rejected for `reason`, or is accepted if that is None."""
    def has_outcome():
        session.send_order(2, time_in_force="3")
        report = session.receive_report()
        if isinstance(report, Accepted):
            session.expect_report(Canceled)
        return getattr(report, "reason", None) == reason

    wait_until(has_outcome, f"the reject reason {reason!r}")


def test_controls_take_effect_while_their_confirmations_wait_for_a_sync(cluster, desk):
    killed_session, limited_session, session = (open_session(cluster, index) for index in (1, 2, 3))
    killed_session.enter_order(1)
    with stall_disks(cluster.get_nodes("sequencer")):
        commands = [desk.start_command("account kill 1")]
        killed_session.expect_report(Canceled)
        commands.append(desk.start_command("account set-limits 2 --max-order-quantity 1"))
        wait_for_outcome(limited_session, RejectReason.ORDER_QUANTITY_LIMIT)
        commands.append(desk.start_command("market halt"))
        wait_for_outcome(session, RejectReason.HALTED)
        assert [command.poll() for command in commands] == [None] * 3
    for command in commands:
        command.communicate()
        assert command.returncode == 0


def test_kill_passes_the_trades_for_which_the_sequencer_has_no_room(start_exchange):
    cluster = start_exchange(f"replication.segment_bytes={1 << 17}")
    victim, trader = open_session(cluster), open_session(cluster, LARGE_ACCOUNT_IDS[0])
    victim.enter_order(1, price=PRICE - 10_000)
    sequencers = cluster.get_nodes("sequencer")
    with stall_disks(sequencers):
        while not cluster.find_leader("sequencer").fetch_metric("replication_append_stalls_total"):
            trader.fill_sequencer_log(4000)
        command = RiskDesk(cluster).start_command("account kill 1")
        victim.expect_report(Canceled)
    command.communicate()
    assert command.returncode == 0


def test_trading_stops_while_the_sequencer_cannot_commit_a_kill(start_exchange):
    cluster = start_exchange("replication.durability=fsync", "gateway.gap_timeout=200ms")
    session = open_session(cluster, 2)
    with stall_disks(cluster.get_nodes("sequencer")):
        command = RiskDesk(cluster).start_command("account kill 1")
        wait_for_outcome(session, RejectReason.STREAM_GAP)
    command.communicate()
    assert command.returncode == 0
    wait_for_outcome(session, None)


def test_controls_need_no_audit_disk_and_their_records_outlive_the_admin_nodes(cluster, desk):
    session = open_session(cluster)
    admins = cluster.get_nodes("admin")
    for node in admins:
        wait_until((node.data_directory / "reserved-space").exists)
        shutil.rmtree(node.data_directory)
    desk.apply_action("account set-limits 1 --max-order-quantity 1")
    session.expect_order_reject(RejectReason.ORDER_QUANTITY_LIMIT, quantity=2)
    desk.apply_action("market halt")
    session.expect_order_reject(RejectReason.HALTED)
    status, text = admins[0].send_request("POST", "/api/v1/market/resume", "{}")
    assert status == 503 and "cannot record the action" in text
    commands = ["account set-mode 2 net", "login update U00002 --enabled false",
                "day end --current"]
    for command in commands:
        desk.run_command(command)
    kill_nodes(admins)
    cluster.start_nodes()
    assert [(record["action"], record["outcome"]) for record in desk.fetch_audit_records()] == [
        (action, "applied") for action in
        ["account set-limits", "market halt", "account set-mode", "login update", "day end"]]


def test_operators_control_reaches_the_log_before_its_reads_are_answered(cluster, desk):
    """That entry makes the sequencer stop trading if an import delays it."""
    operator = desk.create_operator("anna", "risk")
    operator.run_command("day show")  # The admin node learns of the token.
    leader = cluster.find_leader("sequencer")

    def has_announcement():
        return "type=control_announcement" in run_kestrel("journal", "log",
                                                          leader.data_directory).stdout

    desk.run_command("account deposit 1 1")  # Syncs the log with the earlier entries.
    assert not has_announcement()
    cluster.set_fault_rules("sequencer", {"kinds": ["barrier_request"], "drop": 1})
    command = operator.start_command("market halt")
    wait_until(has_announcement, "the control's announcement")
    cluster.set_fault_rules("sequencer")
    command.communicate()
