"""Tests which requests stop trading while they wait behind an import."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel_client import Accepted, Canceled, RejectReason, TimeInForce
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import Deadline, sleep_until, wait_until
from test_request_outcomes import post_action

ROW_COUNT = 190_000
TRADER_ID = LARGE_ACCOUNT_IDS[0]
# A control that waits no longer than this needs no stop of trading.
MAX_CONTROL_SECONDS = 1


def count_urgent_messages(cluster):
    return sum(cluster.fetch_metrics("sequencer", "sequencer_urgent_messages_total"))


def create_firm_operator(desk):
    desk.run_command("firm create NORTH")
    desk.run_command("account set-firm 2 NORTH")
    return desk.create_operator("nora", "admin", "NORTH")


def write_accounts(path, balance):
    """A lower balance of a net account is a slow change, and more so in an unsorted file."""
    path.write_text("account_id,balance,mode\n" + "".join(
        f"{1000 + index * 7919 % ROW_COUNT},{balance},net\n" for index in range(ROW_COUNT)))
    return path


def send_order(session):
    """Return the reason of the reject, or None if the order is accepted."""
    session.send_order(2, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
    if not isinstance(report := session.receive_report(), Accepted):
        return report.reason
    session.expect_report(Canceled)
    return None


def test_only_a_permitted_control_is_urgent(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    viewer = desk.create_operator("vera", "viewer", "default")
    operator = create_firm_operator(desk)
    for caller in (viewer, operator, desk):
        caller.run_command("action time")
    operator.expect_refusal("forbidden", "market halt")
    viewer.expect_refusal("forbidden", "account set-limits 1 --max-open-orders 1")
    operator.run_command("account unrestrict 2 SYM000")
    assert count_urgent_messages(cluster) == 0

    desk.run_command("firm set-limit NORTH 2000000")
    previous_count = count_urgent_messages(cluster)
    operator.expect_refusal("forbidden", "firm set-limit NORTH 3000000")
    assert count_urgent_messages(cluster) == previous_count

    # A kill waits for no read. Any other control is announced, and is then urgent itself.
    for command, values, message_count in [
        ("account set-limits {account_id} --max-open-orders 1",
         {"account_id": 2, "max_open_orders": 1}, 2),
        ("firm suspend {firm}", {"name": "NORTH"}, 2),
        ("account set-position-limit {account_id} --max-long 1",
         {"account_id": 2, "max_long": 1}, 2),
        ("login update U{account_id:05} --enabled false",
         {"username": "U00002", "enabled": False}, 2),
        ("account kill {account_id}", {"account_id": 2}, 1),
        ("firm kill {firm}", {"name": "NORTH"}, 1),
    ]:
        previous_count = count_urgent_messages(cluster)
        operator.run_command(command.format(account_id=1, firm="default"), expected_exit_code=1)
        operator.run_command(command.format(account_id=9999, firm="NONE"), expected_exit_code=1)
        assert count_urgent_messages(cluster) == previous_count, command
        # One HTTP request has an exact count. The command line repeats a request that is slow.
        status, reply = post_action(cluster.nodes["admin-0"], " ".join(command.split()[:2]), values,
                                    operator.token)
        assert status == 200, reply
        assert count_urgent_messages(cluster) == previous_count + message_count, command


def test_new_operators_control_needs_no_read_barrier(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    token = desk.create_operator("rita", "risk").token
    sequence = max(cluster.fetch_metrics("sequencer", "stream_last_sequence"))
    for node in cluster.get_nodes("sequencer"):
        node.wait_for_metric("stream_last_sequence", sequence)
    cluster.set_fault_rules("sequencer", {"kinds": ["barrier_request"], "drop": 1})
    for command, values in [("account set-limits", {"max_open_orders": 1}), ("account kill", {})]:
        assert post_action(cluster.nodes["admin-0"], command, values | {"account_id": 1},
                           token)[0] == 200


def test_no_urgent_control_needs_a_read_barrier(start_exchange):
    """A barrier waits for an import, after which trading could resume before the control."""
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    operator = create_firm_operator(desk)
    operator.run_command("instrument list")
    cluster.set_fault_rules("sequencer", {"kinds": ["barrier_request"], "drop": 1})
    account, symbol = {"account_id": 2}, {"symbol": "SYM000"}
    firm_controls = [
        ("account restrict", account | symbol),
        ("account cancel-orders", account | symbol),
        ("account cancel-orders", account),
        ("account set-balance", account | {"amount": "1"}),
        ("account set-mode", account | {"mode": "net"}),
        ("account set-limits", account | {"max_open_orders": 1}),
        ("account set-position-limit", account | symbol | {"max_long": 1}),
        ("login update", {"username": "U00002", "enabled": False}),
        ("account kill", account),
        ("firm set-limit", {"name": "NORTH", "limit": "1000000"}),
        ("firm suspend", {"name": "NORTH"}),
        ("firm kill", {"name": "NORTH"}),
    ]
    venue_controls = [
        ("instrument set-limits", symbol | {"max_order_quantity": 1}),
        ("instrument set-bands", symbol | {"lower_band": "95", "upper_band": "105"}),
        ("instrument halt", symbol),
        ("instrument halt", symbol | {"cancel_orders": True}),
        ("market halt", {}),
        ("day end", {"current": True}),
    ]
    for token, controls in [(None, firm_controls), (operator.token, firm_controls),
                            (None, venue_controls)]:
        for command, values in controls:
            status, reply = post_action(cluster.nodes["admin-0"], command, values, token)
            assert status == 200, (command, reply)


# The first case detects a stop of trading, which the leader reports explicitly. The second has the
# timeouts that `cluster init` gives a small host, and detects an import that delays heartbeats.
@pytest.mark.parametrize("gap_timeout, silence_timeout", [("200ms", "30s"), ("1s", "1s")])
def test_queries_and_refused_controls_during_an_import_refuse_no_order(
        start_exchange, tmp_path, gap_timeout, silence_timeout):
    cluster = start_exchange(f"gateway.gap_timeout={gap_timeout}",
                             f"stream.silence_timeout={silence_timeout}")
    desk = RiskDesk(cluster)
    viewer = desk.create_operator("vera", "viewer", "default")
    operator = create_firm_operator(desk)
    session = open_session(cluster, TRADER_ID)
    reject_reasons = set()

    def repeat_command(importer, caller, command, expected_exit_code):
        while importer.poll() is None:
            caller.run_command(command, expected_exit_code=expected_exit_code)

    for balance in (100, 50):
        path = write_accounts(tmp_path / "accounts.csv", balance)
        with desk.start_command("account import --update", path) as importer, \
                ThreadPoolExecutor() as executor:
            callers = [executor.submit(repeat_command, importer, *arguments) for arguments in [
                (viewer, "action time", 0), (operator, f"account kill {TRADER_ID}", 1),
                (operator, "firm kill default", 1),
                (operator, f"account set-limits {TRADER_ID} --max-open-orders 1", 1)]]
            while importer.poll() is None:
                reject_reasons.add(send_order(session))
                sleep_until(time.monotonic() + 0.02)
        assert importer.returncode == 0
        for caller in callers:
            caller.result()
    assert count_urgent_messages(cluster) == 0
    assert reject_reasons == {None}


@pytest.mark.parametrize("command, expected_reason", [
    (f"account set-limits {TRADER_ID} --max-order-quantity 1", RejectReason.ORDER_QUANTITY_LIMIT),
    (f"account restrict {TRADER_ID} SYM000", RejectReason.RESTRICTED_SYMBOL),
])
def test_trading_stops_until_a_control_behind_an_import_applies(start_exchange, tmp_path, command,
                                                                expected_reason):
    cluster = start_exchange("gateway.gap_timeout=100ms")
    desk = RiskDesk(cluster)
    path = tmp_path / "accounts.csv"
    desk.apply_action("account import", write_accounts(path, 100))
    session = open_session(cluster, TRADER_ID)
    leader = cluster.find_leader("sequencer")
    operator = desk.create_operator("rita", "risk")  # No admin node has read its token yet.
    sequence = leader.fetch_metric("stream_last_sequence")
    with desk.start_command("account import --update", write_accounts(path, 50)) as importer:
        wait_until(lambda: leader.fetch_metric("stream_last_sequence") > sequence, "the import")
        with operator.start_command(command) as control:
            wait_until(lambda: count_urgent_messages(cluster) > 0, "the control's announcement")
            end_time = time.monotonic() + MAX_CONTROL_SECONDS
            deadline = Deadline("the control")
            has_late_approval = False
            while True:
                deadline.check()
                is_late = time.monotonic() >= end_time
                if (reason := send_order(session)) == expected_reason:
                    break
                is_approved = reason in (None, RejectReason.STALE_CONTROL)  # By the gateway.
                assert is_approved or reason == RejectReason.STREAM_GAP
                has_late_approval |= is_approved and is_late
                sleep_until(time.monotonic() + 0.01)
            control.communicate()
        importer.communicate()
    assert (importer.returncode, control.returncode) == (0, 0)
    assert not has_late_approval
