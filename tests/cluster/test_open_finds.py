"""Shows open bugs as expected failures, each with a passing control. See journal/bugs."""

import pytest

from kestrel_client import BrokenTrade, ouch, soup
from support.recovery import SMALL_JOURNALS, start_new_generation
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, SYMBOLS, open_session


def mark_open_bug(value, bug_name):
    return pytest.param(value, marks=pytest.mark.xfail(reason=bug_name, strict=True,
                                                       raises=pytest.fail.Exception))


@pytest.mark.parametrize("trigger", [
    None, *(mark_open_bug(trigger, "later_archiving_hides_late_break")
            for trigger in ("earlier_day", "failed_archiving"))])
def test_later_archiving_does_not_hide_a_late_break(start_exchange, trigger):
    cluster = start_exchange(*SMALL_JOURNALS)
    desk = RiskDesk(cluster)
    desk.end_day()
    desk.start_day()
    # The break must be in a later log segment than the end of day 1.
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(20_000, SYMBOLS[1])
    open_session(cluster, 10).enter_order(1, symbol=SYMBOLS[1])
    seller = open_session(cluster, 11)
    match_number = seller.execute_order(1, side="S", symbol=SYMBOLS[1]).match_number
    desk.end_day()
    desk.run_command("orders archive --day-number 2")
    desk.run_command("trades break", match_number, "--reason=error")
    if trigger == "earlier_day":
        desk.run_command("orders archive --day-number 1")
    elif trigger == "failed_archiving":
        cluster.nodes["engine-1-0"].kill()
        desk.run_command("orders archive --day-number 2", expected_exit_code=1)
    cluster.run_command("down")
    start_new_generation(cluster)
    rows = desk.export_orders("--day-number=2", "--generation=0", "--allow-gaps")
    if not {"broken", "gap"} & {value for row in rows for value in row.values()}:
        pytest.fail("the export has neither the break nor a gap")


@pytest.mark.parametrize("kill_count", [1, mark_open_bug(2, "break_closes_twice_killed_session")])
def test_killed_account_gets_its_break_after_each_kill_count(start_exchange, kill_count):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    buyer = open_session(cluster, reports_breaks=True)
    buyer.enter_order(1)
    match_number = open_session(cluster, 2, 1).execute_order(1, side="S").match_number
    buyer.receive_report()
    cluster.gateways[0].pause()  # So that no kill probe precedes the break.
    for _ in range(kill_count):
        desk.run_command("account kill 1")
    desk.run_command("trades break", match_number, "--reason=error")
    cluster.gateways[0].resume()
    packet = buyer.receive_packet()
    if packet is None or packet.packet_type != soup.SEQUENCED_DATA:
        pytest.fail("the session was closed without a Broken Trade")
    assert isinstance(ouch.decode_report(packet.payload), BrokenTrade)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="journal/bugs/deleted_audit_lines_are_not_restored.md")
def test_audit_list_does_not_silently_omit_deleted_lines(start_exchange):
    cluster = start_exchange(options=["--admins", 2])
    desk, node = RiskDesk(cluster), cluster.nodes["admin-0"]
    for index in range(3):
        desk.run_command(f"account deposit 1 1 --request-id wire-{index}",
                         f"--url=http://{node.http_address}")
    node.kill()
    for path in node.data_directory.glob("*.jsonl"):
        lines = path.read_bytes().splitlines(keepends=True)
        path.write_bytes(b"".join(line for line in lines if b"wire-1" not in line))
    cluster.start_nodes()
    status, text = node.send_request("GET", "/api/v1/audit/list")
    if status == 200 and "wire-1" not in text and "truncated" not in text:
        pytest.fail("the list lacks wire-1, and does not say so")
