"""Tests open orders, rejects, and the export, repair, quota and archive of the order record."""

import csv
import io
import json
import shutil

import pytest

from kestrel_client import Canceled, Executed, Replaced
from kestrel_client.messages import CancelOrder, ModifyOrder, ReplaceOrder
from kestrel_client.values import RejectReason
from support.cluster import kill_nodes, run_kestrel
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.small_disk import SmallDisk
from support.waiting import wait_for_value, wait_until

SMALL_LOGS = [f"replication.checkpoint_interval_bytes={1 << 16}",
              f"replication.segment_bytes={1 << 17}"]
BATCH_MATCH_COUNT = 1000  # RawSession.generate_trade_reports sends one sell for this many buys.


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(*SMALL_LOGS)


def select_columns(rows, *names):
    return [tuple(row[name] for name in names) for row in rows]


def trade_until_trimmed(cluster, session):
    """Trade on engine 0 until its running replicas have trimmed all that preceded this call."""
    def list_segments():
        return {path for node in cluster.fetch_running_nodes()
                if node["name"].startswith("engine-0-")
                for path in cluster.nodes[node["name"]].data_directory.glob("log-*.entries")}

    old_segments = list_segments()

    def trade_batch():
        session.generate_trade_reports(2 * BATCH_MATCH_COUNT)
        return not old_segments & list_segments()

    wait_until(trade_batch, "the logs to be trimmed")


def check_complete_export(rows, session):
    """`session` has sent only the self-trades of trade_until_trimmed, from the day's start."""
    order_count = session.next_order_id - 1
    assert [int(row["order_id"]) for row in rows if row["event"] == "accepted"] == list(
        range(1, order_count + 1))
    match_count = order_count // (BATCH_MATCH_COUNT + 1) * BATCH_MATCH_COUNT
    assert len(rows) == order_count + 2 * match_count == len({row["event_id"] for row in rows})


def replace_replica(cluster, node):
    node.kill()
    shutil.rmtree(node.data_directory)
    cluster.start_nodes()


def fetch_replica_field(desk, name):
    return [row[name] for row in desk.fetch_json("orders coverage")["replicas"][:3]]


def test_open_orders_are_listed_without_disturbing_the_session(cluster, desk):
    session, other = open_session(cluster, 1), open_session(cluster, 2, 1)
    session.enter_order(10, client_order_id="first")
    session.enter_order(5, side="T", symbol=SYMBOLS[1], price=PRICE + 100, client_order_id="second")
    session.send_requests(CancelOrder(session.enter_order(7), 0))
    session.expect_report(Canceled)
    other.execute_order(4, side="S")
    session.expect_report(Executed)
    columns = ["order_id", "client_order_id", "symbol", "side", "price", "open_quantity",
               "executed_quantity"]
    expected_rows = [(1, "first", "SYM000", "buy", "100.0000", 6, 4),
                     (2, "second", "SYM001", "sell_short", "100.0100", 5, 0)]

    def list_orders(options="--account-id 1"):
        return select_columns(desk.fetch_json(f"orders list {options}")["orders"], *columns)

    assert list_orders() == list_orders("--firm default") == expected_rows
    session.query_balance()
    session.socket.close()
    kill_nodes([*cluster.gateways, cluster.find_leader("engine-0")])
    assert list_orders() == expected_rows
    assert list_orders("--account-id 2") == []
    assert list_orders("--account-id 1 --limit 1") == expected_rows[1:]
    desk.expect_refusal("unknown_account", "orders list --account-id 12345")
    desk.expect_refusal("invalid_argument", "orders list")


def test_rejects_of_gateways_and_engines_are_listed_with_what_the_list_may_lack(cluster, desk):
    session = open_session(cluster, 1)
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, FULL_QUANTITY + 1,
                                client_order_id="large")
    session = open_session(cluster, 1, 1)
    session.next_order_id = 2
    session.expect_order_reject(RejectReason.UNKNOWN_SYMBOL, symbol="NONE")
    desk.apply_action("instrument call SYM000")
    session.expect_order_reject(RejectReason.CALL_IN_PROGRESS, 3, time_in_force="3")
    result = desk.fetch_json("orders rejects --account-id 1")
    assert select_columns(result["rejects"], "reason", "symbol", "quantity", "gateway") == [
        ("insufficient_balance", "SYM000", FULL_QUANTITY + 1, "gateway-0"),
        ("unknown_symbol", "NONE", 1, "gateway-1"), ("call_in_progress", "SYM000", 3, "gateway-1")]
    assert result["complete_after"] < result["rejects"][0]["time"]
    assert desk.fetch_json("orders rejects --account-id 1 --client-order-id large")[
        "rejects"] == result["rejects"][:1]

    noisy_session = open_session(cluster, 2, 1)
    for _ in range(150):
        noisy_session.expect_order_reject(RejectReason.UNKNOWN_SYMBOL, symbol="NONE")
    noisy_result = desk.fetch_json("orders rejects --account-id 2")
    assert [row["order_id"] for row in noisy_result["rejects"]] == list(range(51, 151))
    assert noisy_result["complete_after"] > result["rejects"][-1]["time"]
    assert desk.fetch_json("orders rejects --account-id 1") == result

    cluster.gateways[0].kill()
    assert desk.fetch_json("orders rejects --account-id 1") == {
        "complete_after": None, "unavailable_gateways": ["gateway-0"],
        "rejects": result["rejects"][1:]}


def test_export_has_each_event_of_its_day_and_firm(cluster, desk, tmp_path):
    desk.apply_action("firm create acme")
    desk.apply_action("account set-firm 2 acme")
    maker, taker = open_session(cluster, 1), open_session(cluster, 2, 1)
    maker.enter_order(10, side="S", client_order_id="=1+1,\"a\"")
    maker.send_requests(ReplaceOrder(1, maker.allocate_order_id(), 20, PRICE + 100,
                                     client_order_id="new"))
    maker.expect_report(Replaced)
    match_number = taker.execute_order(4, price=PRICE + 200, client_order_id="take").match_number
    maker.expect_report(Executed)
    maker.send_requests(CancelOrder(2, 15), ModifyOrder(2, "T", 12))
    maker.expect_report(Canceled)
    maker.receive_report()
    desk.apply_action("instrument call SYM001")
    taker.expect_order_reject(RejectReason.CALL_IN_PROGRESS, symbol="SYM001", time_in_force="3")
    kill_nodes(cluster.gateways)  # No client gets the expiry.
    desk.end_day()
    desk.start_day()
    cluster.start_nodes()
    open_session(cluster, 1).enter_order(1)

    rows = desk.export_orders("--day-number", 1)
    assert select_columns(rows, "event", "account_id", "order_id", "client_order_id", "side",
                          "price", "quantity", "open_quantity", "reason") == [
        ("accepted", "1", "1", "'=1+1,\"a\"", "sell", "100.0000", "10", "10", ""),
        ("replaced", "1", "2", "new", "sell", "100.0100", "20", "20", ""),
        ("accepted", "2", "1", "take", "buy", "100.0200", "4", "4", ""),
        ("executed", "1", "2", "new", "sell", "100.0100", "4", "16", ""),
        ("executed", "2", "1", "take", "buy", "100.0100", "4", "0", ""),
        ("canceled", "1", "2", "new", "sell", "100.0100", "1", "15", "user"),
        ("modified", "1", "2", "new", "sell_short", "100.0100", "12", "12", ""),
        ("rejected", "2", "2", "", "buy", "100.0000", "1", "", "call_in_progress"),
        ("canceled", "1", "2", "new", "sell_short", "100.0100", "12", "0", "expired")]
    assert select_columns(rows[3:5], "match_number", "liquidity") == [
        (str(match_number), "maker"), (str(match_number), "taker")]
    assert desk.export_orders("--day-number", 1, "--firm", "acme") == [
        row for row in rows if row["account_id"] == "2"]
    assert select_columns(desk.export_orders(), "event", "order_id") == [("accepted", "1")]

    path = tmp_path / "orders.jsonl"
    desk.run_command("orders export --day-number 1 --format jsonl --output", path)
    objects = [json.loads(line) for line in path.read_text().splitlines()]
    assert objects[0]["client_order_id"] == "=1+1,\"a\""
    assert [{name: str(value) for name, value in row.items()} for row in objects[1:]] == [
        {name: value for name, value in row.items() if value} for row in rows[1:]]
    for options, text in [("--day-number 3", "current day"), ("--firm other", "does not exist"),
                          ("--cursor 0-1-x", "cursor")]:
        assert text in desk.run_command(f"orders export {options}", expected_exit_code=1).stderr


def test_export_of_an_earlier_day_continues_at_the_cursor_of_eight_engines(start_exchange):
    cluster = start_exchange(options=["--engines", 8])
    desk, session = RiskDesk(cluster), open_session(cluster, LARGE_ACCOUNT_IDS[0])
    session.generate_trade_reports(20 * BATCH_MATCH_COUNT)  # A page has 16,384 rows at most.
    desk.end_day()
    desk.start_day()
    check_complete_export(desk.export_orders("--day-number", 1), session)


def test_follower_gets_each_event_once_through_failovers_until_the_next_day(cluster, desk):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    with desk.start_command("orders export --follow") as follower:
        text = follower.stdout.readline()
        for node in cluster.get_nodes("engine-0"):
            node.kill()
            session.generate_trade_reports(2 * BATCH_MATCH_COUNT)
            text += "".join(follower.stdout.readline() for _ in range(3 * BATCH_MATCH_COUNT + 1))
            cluster.start_nodes()
        desk.end_day()
        desk.start_day()
        assert follower.stdout.read() == "" and follower.wait() == 0
    assert text == desk.run_command("orders export --day-number 1").stdout
    check_complete_export(list(csv.DictReader(io.StringIO(text))), session)


def test_record_survives_the_loss_of_each_replicas_disk_in_turn(cluster, desk):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    for node in cluster.get_nodes("engine-0"):
        trade_until_trimmed(cluster, session)
        replace_replica(cluster, node)
        check_complete_export(desk.export_orders(), session)
        wait_for_value(lambda: fetch_replica_field(desk, "gap_count"), [0, 0, 0])
    check_complete_export(desk.export_orders(), session)


def test_corrupt_file_is_read_from_another_replica_and_repaired(cluster, desk):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    trade_until_trimmed(cluster, session)
    *corrupted_nodes, intact_node = cluster.get_nodes("engine-0")
    for node in corrupted_nodes:
        path = min(node.data_directory.glob("record/*/*.entries"))
        content = bytearray(path.read_bytes())
        content[1000:3000] = bytes(2000)
        path.write_bytes(content)
    intact_node.kill()
    result = desk.run_command("orders export --timeout 3", expected_exit_code=1)
    assert intact_node.name in result.stderr
    cluster.start_nodes()
    check_complete_export(desk.export_orders(), session)
    wait_for_value(lambda: fetch_replica_field(desk, "gap_count"), [0, 0, 0])
    intact_node.kill()
    check_complete_export(desk.export_orders(), session)


def test_upgraded_cluster_keeps_nothing_until_it_is_turned_on(init_exchange, tmp_path):
    cluster = init_exchange(*SMALL_LOGS)
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("[record]\nenabled = true\n", "[record]\n"))
    cluster.start_nodes()
    desk = RiskDesk(cluster)
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    trade_until_trimmed(cluster, session)
    assert fetch_replica_field(desk, "state") == ["off"] * 3
    assert not list(cluster.directory.glob("data/*/record"))
    path = tmp_path / "orders.csv"
    result = desk.run_command("orders export --output", path, expected_exit_code=1)
    assert "engine 0 lacks the events from its start to 20" in result.stderr
    assert not list(tmp_path.glob("orders.*"))

    cluster.config_path.write_text(config)
    for node in cluster.get_nodes("engine-0"):
        node.kill()
        cluster.start_nodes()
    desk.end_day()
    desk.start_day()
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    trade_until_trimmed(cluster, session)
    check_complete_export(desk.export_orders(), session)
    [gap] = desk.fetch_json("orders coverage")["gaps"]
    assert (gap["engine"], gap["first_day"], gap["last_day"]) == (0, 1, 1)


def test_full_record_loses_no_event_while_the_archive_has_room(start_exchange):
    quota_size = 1 << 20
    cluster = start_exchange(*SMALL_LOGS, f"record.quota_bytes={quota_size}")
    desk = RiskDesk(cluster)

    def measure_overflow():
        return sum(path.stat().st_size for path in cluster.directory.glob(
            "archive/*/engine-0/overflow-engine-0-0/[0-9]*"))

    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    wait_until(lambda: trade_until_trimmed(cluster, session) or measure_overflow() > quota_size
               or max(cluster.fetch_metrics("engine-0", "record_dropped_files_total")) > 0,
               "twice the quota")
    assert cluster.fetch_metrics("engine-0", "record_dropped_files_total") == [0, 0, 0]
    wait_for_value(lambda: fetch_replica_field(desk, "state"), ["on"] * 3)
    wait_until(lambda: fetch_replica_field(desk, "bytes")[0] - measure_overflow() < quota_size)
    desk.end_day()
    rows = desk.export_orders("--allow-gaps")  # It is not final.
    check_complete_export(rows, session)

    node = cluster.nodes["engine-0-0"]
    node.kill()
    shutil.rmtree(*cluster.directory.glob("archive/*/engine-0/overflow-engine-0-0"))
    replace_replica(cluster, node)
    wait_until(lambda: fetch_replica_field(desk, "gap_count") == [0] * 3, "the repair")

    desk.run_command("orders archive --day-number 1")
    assert measure_overflow() == 0
    cluster.run_command("down")
    start_new_generation(cluster)
    assert desk.export_orders("--day-number=1", "--generation=0") == rows


def test_full_record_keeps_its_files_reports_its_gap_and_resumes_once_archived(start_exchange):
    cluster = start_exchange(*SMALL_LOGS, f"record.quota_bytes={1 << 20}")
    (cluster.directory / "archive").symlink_to("unmounted")
    desk = RiskDesk(cluster)
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    wait_until(lambda: trade_until_trimmed(cluster, session) or min(
        cluster.fetch_metrics("engine-0", "record_dropped_files_total")) > 0, "a full record")
    trade_until_trimmed(cluster, session)
    assert fetch_replica_field(desk, "state") == ["full"] * 3
    assert "allow_gaps" in desk.run_command("orders export", expected_exit_code=1).stderr
    rows = desk.export_orders("--allow-gaps")
    order_ids = [row["order_id"] for row in rows if row["event"] in ["accepted", "gap"]]
    assert (order_ids[0], order_ids[-1]) == ("1", str(session.next_order_id - 1))
    assert "" in order_ids
    assert all("" in pair or int(pair[1]) == int(pair[0]) + 1
               for pair in zip(order_ids, order_ids[1:]))

    desk.end_day()
    desk.start_day()
    (cluster.directory / "archive").unlink()
    desk.fetch_json("orders archive --day-number 1")
    assert fetch_replica_field(desk, "state") == ["on"] * 3
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    trade_until_trimmed(cluster, session)
    check_complete_export(desk.export_orders(), session)


def test_archived_day_stays_readable_without_any_replicas_files(cluster, desk):
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    trade_until_trimmed(cluster, session)
    assert "has not ended" in desk.expect_refusal("invalid_argument",
                                                  "orders archive --day-number 1")
    desk.end_day()
    rows = desk.export_orders("--allow-gaps")  # It is not final.
    check_complete_export(rows, session)

    archive_path = cluster.directory / "archive"
    archive_path.write_text("not a directory")
    desk.expect_refusal("archive_failed", "orders archive --day-number 1")
    assert min(cluster.fetch_metrics("engine-0", "record_bytes")) > 0
    assert desk.export_orders("--allow-gaps") == rows
    archive_path.unlink()
    desk.fetch_json("orders archive --day-number 1")
    assert not list(cluster.directory.glob("data/engine-0-*/record/*/*"))
    assert desk.export_orders("--allow-gaps") == rows
    assert desk.fetch_audit_records()[-1]["action"] == "orders archive"

    cluster.run_command("down")
    run_kestrel("cluster", "new-generation", cluster.directory, "--accept-data-loss")
    cluster.start_nodes()
    result = desk.run_command("orders export --day-number 1", expected_exit_code=1)
    assert "generation 1 began in day 1" in result.stderr
    assert desk.export_orders("--day-number", 1, "--generation", 0) == rows


def test_record_gives_up_its_space_before_the_disk_is_full(init_exchange):
    cluster = init_exchange(*SMALL_LOGS)
    node = cluster.nodes["engine-0-0"]
    with SmallDisk(cluster, node.data_directory, "16m") as disk:
        disk.start_nodes()
        session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
        wait_until(lambda: session.generate_trade_reports(2 * BATCH_MATCH_COUNT)
                   or node.fetch_metric("record_bytes") > 1 << 20, "a record of 1 MiB")
        size = node.fetch_metric("record_bytes")
        disk.fill_free_space()
        wait_until(lambda: node.fetch_metric("record_bytes") < size, "a smaller record")
        session.generate_trade_reports(2 * BATCH_MATCH_COUNT)
        check_complete_export(RiskDesk(cluster).export_orders(), session)


def test_export_to_a_link_replaces_its_target_and_keeps_the_mode(start_exchange, tmp_path):
    cluster = start_exchange()
    open_session(cluster).enter_order(1)
    target, link = tmp_path / "orders.csv", tmp_path / "latest.csv"
    target.touch(0o600)
    link.symlink_to(target)
    RiskDesk(cluster).run_command("orders export --output", link)
    assert link.is_symlink() and target.stat().st_mode & 0o777 == 0o600
    assert "accepted" in target.read_text()
