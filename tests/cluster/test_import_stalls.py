"""Tests which requests would stop trading if they waited behind an import."""

from support.cluster import run_kestrel
from support.risk_desk import RiskDesk
from support.waiting import wait_until


def test_only_a_permitted_control_is_announced(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    viewer = desk.create_operator("vera", "viewer", "default")
    operator = desk.create_operator("rita", "risk", "default")
    for caller in (viewer, operator, desk):
        caller.run_command("action time")
    operator.expect_refusal("forbidden", "market halt")
    viewer.expect_refusal("forbidden", "account set-limits 1 --max-open-orders 1")
    operator.run_command("account unrestrict 1 SYM000")
    operator.run_command("account set-limits 1 --max-open-orders 1")
    desk.run_command("account deposit 1 1")

    def read_log():
        return run_kestrel("journal", "log", cluster.find_leader("sequencer").data_directory).stdout

    wait_until(lambda: "deposit" in read_log(), "the last entry")
    assert read_log().count("type=control_announcement") == 1
