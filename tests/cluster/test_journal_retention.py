"""Tests the trade journal's past: retention, full disks, holes and earlier generations."""

import json
import pathlib
import re
import shutil
import struct

import pytest

from kestrel_client import format_price
from kestrel_client.messages import AccountQuery, Executed
from support.cluster import kill_nodes, run_kestrel
from support.recovery import corrupt_file
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session, send_login
from support.small_disk import SmallDisk
from support.waiting import wait_for_value, wait_until
from test_stored_data import archive_name, stopped_cluster, stored_cluster  # noqa: F401

SMALL_FILES = ("replication.segment_bytes=131072", "replication.checkpoint_interval_bytes=131072",
               "stream.ledger_checkpoint_event_count=1000")
FIRST_FILE_NAME = "trades.v2.n8192-00000000000000000001.segment"


def generate_reports(cluster, count, account_id=LARGE_ACCOUNT_IDS[0]):
    desk = RiskDesk(cluster)
    after = desk.fetch_last_sequence()
    open_session(cluster, account_id).fill_sequencer_log(count)
    wait_for_value(lambda: len(desk.export_trades("--after", after)), count)


def corrupt_journal_block(path, sequence):
    """Corrupt the block that has `sequence` in the journal file `path`."""
    content, offset = path.read_bytes(), 32
    while True:
        event_count, payload_size, first = struct.unpack_from("<4xHHQ", content, offset)
        if first <= sequence < first + event_count:
            return corrupt_file(path, offset + 16 + payload_size // 2)
        offset += 16 + payload_size


def advance_checkpoints(cluster, account_id=LARGE_ACCOUNT_IDS[0]):
    """Trade until every replica and account service has two checkpoints past the present end."""
    last_sequence = RiskDesk(cluster).fetch_last_sequence()
    counters = []
    for prefix, sequence_name, counter_name in [
            ("sequencer", "stream_last_sequence", "replication_checkpoints_total"),
            ("account-service", "stream_applied_sequence", "ledger_checkpoints_total")]:
        for node in cluster.get_nodes(prefix):
            node.wait_for_metric(sequence_name, last_sequence)
            counters.append((node, counter_name, node.fetch_metric(counter_name) + 3))

    def has_checkpoints():
        generate_reports(cluster, 2000, account_id)
        return all(node.fetch_metric(name) >= count for node, name, count in counters)

    wait_until(has_checkpoints)


def trim_first_file(cluster):
    advance_checkpoints(cluster)
    pattern = "data/sequencer-*/" + FIRST_FILE_NAME.replace(".segment", ".*")
    wait_until(lambda: not list(cluster.directory.glob(pattern)))


def roll_day(desk):
    """Return the sequence of the close."""
    desk.end_day()
    sequence = desk.fetch_last_sequence()
    desk.start_day()
    return sequence


def fetch_filled(desk, account_id, sequence):
    return desk.fetch_json("account balance", account_id, "--sequence", sequence)["filled"]


def start_generation(cluster):
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss")
    cluster.start_nodes()


def fetch_free_bytes(node):
    text = node.send_request("GET", "/metrics")[1]
    return float(re.search(r"^kestrel_disk_free_bytes\S* (\S+)", text, re.MULTILINE)[1])


@pytest.mark.parametrize("first_day_action", ["deposit", "login"])
def test_past_balance_needs_no_event_before_its_day(start_exchange, first_day_action):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1",
                             "stream.retention_event_count=256")
    desk = RiskDesk(cluster)
    if first_day_action == "deposit":
        desk.apply_action("account deposit", 1, 500)
    else:
        open_session(cluster, 1).socket.close()
    generate_reports(cluster, 2, account_id=2)
    generate_reports(cluster, 20_000)
    first_close = roll_day(desk)
    generate_reports(cluster, 2, account_id=1)
    second_close = roll_day(desk)
    trim_first_file(cluster)
    assert fetch_filled(desk, 1, second_close) == format_price(2 * PRICE)
    desk.expect_refusal("not_retained", "account balance", 2, "--sequence", first_close)
    start_generation(cluster)
    assert fetch_filled(desk, 1, second_close) == format_price(2 * PRICE)


def test_each_retained_day_is_exported_across_generations(start_exchange):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1",
                             "stream.retention_event_count=256")
    desk = RiskDesk(cluster)
    generate_reports(cluster, 20_000)
    roll_day(desk)
    trim_first_file(cluster)
    roll_day(desk)
    generate_reports(cluster, 2, account_id=1)
    roll_day(desk)
    roll_day(desk)
    generate_reports(cluster, 4, account_id=1)
    start_generation(cluster)
    generate_reports(cluster, 2, account_id=2)
    roll_day(desk)
    generate_reports(cluster, 8, account_id=1)

    def count_rows(day_number, *arguments):
        return len(desk.export_trades("--day-number", day_number, *arguments))

    wait_for_value(lambda: count_rows(6), 8)
    assert (count_rows(5), count_rows(4)) == (6, 0)
    assert [count_rows(day_number, "--account-id", 1) for day_number in [3, 4, 5]] == [2, 0, 4]
    for options, text in [("1", "trade journal"), ("0", "current day"), ("7", "current day"),
                          ("6 --follow", "at most one")]:
        command = f"trades export --day-number {options}"
        assert text in desk.run_command(command, expected_exit_code=1).stderr


def test_balance_and_history_reach_earlier_generations(start_exchange):
    cluster = start_exchange(*SMALL_FILES)
    desk = RiskDesk(cluster)
    first_sequence = desk.apply_action("account deposit", 1, 500)["sequence"]
    desk.apply_action("account create", 777)
    generate_reports(cluster, 2, account_id=1)
    first_close = roll_day(desk)
    generate_reports(cluster, 4, account_id=1)
    generate_reports(cluster, 10_000)
    generation_end = desk.fetch_last_sequence()
    start_generation(cluster)
    generate_reports(cluster, 2, account_id=1)
    second_close = roll_day(desk)
    start_generation(cluster)

    for sequence, count in [(first_sequence, 0), (first_close, 2), (generation_end, 4),
                            (second_close, 6)]:
        assert fetch_filled(desk, 1, sequence) == format_price(count * PRICE)
    assert fetch_filled(desk, 777, first_close) == format_price(0)
    desk.expect_refusal("unknown_account", "account balance", 777, "--sequence", first_sequence)
    assert "void" in desk.expect_refusal("invalid_argument", "account balance", 1, "--sequence",
                                         generation_end + 1000)
    history = desk.fetch_json("account history", 1, "--limit", 100)
    types = [event["type"] for event in history["events"]]
    assert (history["trimmed"], types.count("trade_report"), types[-1]) == (False, 8, "deposit")


@pytest.mark.parametrize("has_trimmed_event", [False, True])
def test_cursor_of_a_trimmed_generation_gets_the_retained_executions(start_exchange,
                                                                     has_trimmed_event):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1")
    if has_trimmed_event:
        generate_reports(cluster, 2, account_id=1)
    generate_reports(cluster, 20_000)
    roll_day(RiskDesk(cluster))
    trim_first_file(cluster)
    generate_reports(cluster, 2, account_id=1)
    session = open_session(cluster)
    session.send_requests(AccountQuery(is_restated=True))
    cursor = session.receive_report().execution_cursor
    generate_reports(cluster, 4, account_id=1)
    for _ in range(2):
        start_generation(cluster)
        session = send_login(cluster)
        session.expect_login()
        session.send_requests(AccountQuery(is_restated=True, execution_cursor=cursor))
        execution_count = 0
        while isinstance(report := session.receive_report(), Executed):
            execution_count += 1
        assert (execution_count, report.is_history_unavailable) == (4, False)


def void_one_match(cluster, account_id, backup):
    """Return the number of listed rows for a match of engine 1 that follows `backup`."""
    open_session(cluster, account_id).generate_trade_reports(2, SYMBOLS[1])
    cluster.run_command("down")
    cluster.run_command("new-generation", "--accept-data-loss", "--generation=1",
                        "--source", backup / "sequencer")
    return (cluster.directory / "voided-executions.generation-0.csv").read_text().count("\n") - 1


def test_voided_executions_are_listed_after_retention(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1")
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(2, SYMBOLS[1])
    generate_reports(cluster, 20_000)
    roll_day(RiskDesk(cluster))
    trim_first_file(cluster)
    cluster.run_command("backup", tmp_path / "backup")
    assert void_one_match(cluster, LARGE_ACCOUNT_IDS[0], tmp_path / "backup") == 2


@pytest.mark.parametrize("release, is_last_match_readable", [
    ("22a83c2", False), ("cb9feb4", True),
    pytest.param("cb9feb4", False, marks=pytest.mark.xfail(
        reason="archives-1: the generation has neither execution totals nor message counts",
        raises=pytest.fail.Exception, strict=True))])
def test_voided_executions_are_listed_without_totals(stored_cluster, tmp_path,  # noqa: F811
                                                     is_last_match_readable):
    generate_reports(stored_cluster, 20_000, account_id=6)
    middle_sequence = RiskDesk(stored_cluster).fetch_last_sequence() - 10_000
    if is_last_match_readable:
        open_session(stored_cluster, 6).generate_trade_reports(2, SYMBOLS[1])
    advance_checkpoints(stored_cluster, account_id=6)
    stored_cluster.run_command("backup", tmp_path / "backup")
    path = next((tmp_path / "backup/sequencer").glob("trades*.open"))
    corrupt_journal_block(path, middle_sequence)
    if (row_count := void_one_match(stored_cluster, 6, tmp_path / "backup")) != 2:
        pytest.fail(f"the list has {row_count} rows")


@pytest.mark.parametrize("row_count, format_name, should_follow",
                         [(2, "csv", True), (2, "jsonl", False), (0, "csv", False)])
def test_account_export_resumes_after_retention(start_exchange, tmp_path, row_count, format_name,
                                                should_follow):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1",
                             "stream.retention_event_count=256")
    desk = RiskDesk(cluster)
    command = f"trades export --account-id 1 --format {format_name} --resume --output"
    output_path, checkpoint_path = tmp_path / "trades", tmp_path / "trades.checkpoint"
    if row_count:
        generate_reports(cluster, row_count, account_id=1)
    desk.run_command(command, tmp_path / "outdated")
    generate_reports(cluster, 20_000)
    last_sequence = desk.fetch_last_sequence()
    if should_follow:
        with desk.start_command(command, output_path, "--follow") as process:
            try:
                wait_until(lambda: checkpoint_path.exists()
                           and json.loads(checkpoint_path.read_text())["after"] >= last_sequence)
            finally:
                process.kill()
    else:
        desk.run_command(command, output_path)
    old_lines = output_path.read_text().splitlines(keepends=True)
    roll_day(desk)
    trim_first_file(cluster)
    generate_reports(cluster, 2, account_id=1)

    # A checkpoint covers no later sequence, no other last row and no other account.
    desk.run_command(command, tmp_path / "outdated", expected_exit_code=1)
    if row_count:
        (tmp_path / "truncated").write_text("".join(old_lines[:-1]))
        shutil.copy(checkpoint_path, tmp_path / "truncated.checkpoint")
        desk.run_command(command, tmp_path / "truncated", expected_exit_code=1)
    desk.run_command(command.replace("-id 1", "-id 2"), output_path, expected_exit_code=1)

    desk.run_command(command, output_path)
    new_rows = desk.run_command("trades export --account-id 1 --format", format_name, "--after",
                                last_sequence).stdout.splitlines(keepends=True)[-2:]
    assert len(new_rows) == 2 and output_path.read_text() == "".join(old_lines + new_rows)


def test_account_export_resumes_after_a_restore_voids_its_checkpoint(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1",
                             "stream.retention_event_count=256")
    desk = RiskDesk(cluster)
    command = "trades export --account-id 1 --resume --output"
    output_path = tmp_path / "trades"

    def resume_copy(name):
        for suffix in ("", ".checkpoint"):
            shutil.copy(tmp_path / f"trades{suffix}", tmp_path / f"{name}{suffix}")
        desk.run_command(command, tmp_path / name)

    def restore_backup(generation):
        cluster.run_command("down")
        shutil.rmtree(cluster.directory)
        cluster.run_command("restore", tmp_path / "backup", f"--generation={generation}")
        cluster.start_nodes()
        desk.apply_action("market resume")

    generate_reports(cluster, 2, account_id=1)
    generate_reports(cluster, 20_000)
    desk.run_command(command, output_path)
    roll_day(desk)
    trim_first_file(cluster)
    cluster.run_command("backup", tmp_path / "backup")
    desk.run_command("account deposit 2 1")
    desk.run_command(command, output_path)
    old_text = output_path.read_text()
    generate_reports(cluster, 2, account_id=1)
    resume_copy("void-row")
    restore_backup(1)
    resume_copy("skipped")
    restore_backup(2)
    generate_reports(cluster, 2, account_id=1)

    for name, expected_message in [("void-row", "is void"), ("skipped", "has skipped")]:
        result = desk.run_command(command, tmp_path / name, expected_exit_code=1)
        assert expected_message in result.stderr
    desk.run_command(command, output_path)
    _, *new_rows = desk.run_command("trades export --after", 2 << 48).stdout.splitlines(True)
    assert len(new_rows) == 2 and output_path.read_text() == old_text + "".join(new_rows)


def test_export_names_a_range_that_every_replica_lost(start_exchange):
    cluster = start_exchange(*SMALL_FILES, "stream.retention_event_count=256")
    generate_reports(cluster, 20_000)
    advance_checkpoints(cluster)
    cluster.run_command("down")
    for node in cluster.get_nodes("sequencer"):
        (node.data_directory / FIRST_FILE_NAME).unlink()
    cluster.start_nodes()
    result = RiskDesk(cluster).run_command("trades export", expected_exit_code=1)
    assert "has lost the sequences 1 to 8192" in result.stderr


@pytest.mark.parametrize("is_recorded", [True, False])
def test_known_hole_does_not_block_a_backup_in_the_next_generation(start_exchange, tmp_path,
                                                                   is_recorded):
    cluster = start_exchange(*SMALL_FILES, "stream.retention_event_count=256")
    generate_reports(cluster, 20_000)
    advance_checkpoints(cluster)
    cluster.run_command("down")
    for node in cluster.get_nodes("sequencer"):
        content = bytearray((node.data_directory / FIRST_FILE_NAME).read_bytes())
        content[len(content) // 2] ^= 1
        (node.data_directory / FIRST_FILE_NAME).write_bytes(content)
    if is_recorded:  # Otherwise `new-generation` finds it.
        cluster.start_nodes()
        RiskDesk(cluster).run_command("trades export", expected_exit_code=1)
        wait_until(lambda: list(cluster.directory.glob("data/sequencer-*/trades.lost")))
    start_generation(cluster)
    result = run_kestrel("cluster", "backup", cluster.directory, tmp_path / "backup")
    assert "had lost the events" in result.stderr


@pytest.mark.parametrize("has_day_starts", [True, False])
def test_retention_limit_frees_a_full_disk(init_exchange, has_day_starts):
    cluster = init_exchange(*SMALL_FILES)
    node = cluster.nodes["sequencer-0"]
    with SmallDisk(cluster, node.data_directory) as disk:
        disk.start_nodes()
        generate_reports(cluster, 40_000)
        roll_day(RiskDesk(cluster))
        advance_checkpoints(cluster)
        assert 0 < fetch_free_bytes(node) < 64 << 20
        directory = pathlib.Path(f"/proc/{node.read_pid()}/root{node.data_directory}")
        wait_until((directory / "trades.days").exists)
        if not has_day_starts:  # Only a checkpoint then has the day's start.
            (directory / "trades.days").unlink()
        assert (directory / FIRST_FILE_NAME).exists()
        kill_nodes([node])
        disk.fill_free_space()
        config_path = cluster.directory / "cluster.toml"
        config_path.write_text(config_path.read_text().replace("journal_retention_bytes = 0",
                                                               "journal_retention_bytes = 1"))
        disk.start_nodes()
        # A replica that reuses an empty log file's block is healthy before it has trimmed.
        wait_until(lambda: fetch_free_bytes(node) > 0, "free space")
        directory = pathlib.Path(f"/proc/{node.read_pid()}/root{node.data_directory}")
        wait_until(lambda: FIRST_FILE_NAME not in {path.name for path in directory.iterdir()})
        generate_reports(cluster, 10)
        node.wait_for_metric("stream_last_sequence", RiskDesk(cluster).fetch_last_sequence())
        wait_until(lambda: node.fetch_status()["healthy"], f"the health of {node.name}")


def test_journal_command_prints_the_events_of_every_generation(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    sequences = []
    for _ in range(3):
        sequences += [desk.fetch_json("account deposit 1 1")["sequence"] for _ in range(2)]
        start_generation(cluster)

    def list_sequences(*options):
        directory = cluster.nodes["sequencer-0"].data_directory
        text = run_kestrel("journal", "trades", directory, "--account-id=1", "--json", *options)
        return [json.loads(line)["sequence"] for line in text.stdout.splitlines()]

    assert list_sequences("--first", sequences[1], "--last", sequences[4]) == sequences[1:5]
    assert list_sequences("--first", sequences[2], "--last", sequences[2]) == sequences[2:3]
    assert list_sequences() == sequences


def test_export_continues_after_the_sequence_that_its_refusal_names(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1")
    desk = RiskDesk(cluster)
    generate_reports(cluster, 10_000)
    desk.end_day()
    start_generation(cluster)
    desk.apply_action("account deposit 1 1")
    desk.start_day()
    advance_checkpoints(cluster)
    pattern = "data/sequencer-?/trades.*-0000000000*"  # The files of generation 0.
    wait_until(lambda: not list(cluster.directory.glob(pattern)))
    arguments = ["trades export --output", tmp_path / "trades.csv"]
    message = desk.run_command(*arguments, expected_exit_code=1).stderr
    desk.run_command(*arguments, "--after", message.split()[-1])
    assert desk.run_command("trades export --after", 1 << 48).stdout.startswith(
        arguments[1].read_text())
