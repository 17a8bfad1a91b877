"""Tests the trade export, balances as of a sequence, and `kestrel journal`."""

import json

import pytest

from kestrel_client import SystemEvent, format_price
from support.cluster import run_kestrel
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_for_value, wait_until


@pytest.fixture
def cluster(start_exchange):
    return start_exchange(options=["--admins", 2])


def generate_reports(cluster, report_count, account_id=1, **options):
    session = open_session(cluster, account_id)
    session.generate_trade_reports(report_count, **options)
    session.wait_for_exposure(filled=report_count * PRICE)
    return session


def read_journal(*arguments):
    lines = run_kestrel("journal", *arguments, "--json").stdout.splitlines()
    return [json.loads(line) for line in lines]


def test_export_spans_pages_and_both_formats_agree(cluster, desk):
    generate_reports(cluster, 70_000, LARGE_ACCOUNT_IDS[0])
    generate_reports(cluster, 2)
    rows = desk.export_trades()
    assert [int(row["sequence"]) for row in rows] == [*range(2, 70_002), 70_003, 70_004]
    lines = desk.run_command("trades export --format jsonl").stdout.splitlines()
    assert [json.loads(line, parse_int=str) for line in lines] == rows
    assert desk.export_trades("--account-id", 1) == rows[-2:]
    assert desk.export_trades("--after", 2, "--through", 4) == rows[1:3]
    assert desk.export_trades("--after", 70_004) == []
    for options in ("--after 70005", "--through 70005", "--after 80000 --through 90000"):
        result = desk.run_command(f"trades export {options}", expected_exit_code=1)
        assert "after the newest sequence, 70004" in result.stderr


def test_export_keeps_a_symbol_as_text_in_a_spreadsheet(cluster, desk):
    symbol = '=A1,"x"'
    desk.apply_action("instrument add", symbol, 1, 100)
    generate_reports(cluster, 2, symbol=symbol)
    assert desk.export_trades()[0]["symbol"] == "'" + symbol
    line = desk.run_command("trades export --format jsonl").stdout.splitlines()[0]
    assert json.loads(line)["symbol"] == symbol


@pytest.mark.parametrize("export_format", ["csv", "jsonl"])
def test_export_resumes_a_truncated_file_and_overwrites_no_other(cluster, desk, tmp_path,
                                                                 export_format):
    generate_reports(cluster, 100)
    command = f"trades export --format {export_format}"
    expected_text = desk.run_command(command).stdout
    path = tmp_path / "export"
    first_line_size = expected_text.index("\n") + 1
    for size in [0, 5, first_line_size, first_line_size + 1, -200, -1, None]:
        path.write_text(expected_text[:size])
        desk.run_command(command, "--output", path, "--resume")
        assert path.read_text() == expected_text
    for options in [[], ["--resume"]]:
        path.write_text("1,other\n2,file")
        desk.run_command(command, "--output", path, *options, expected_exit_code=1)
        assert path.read_text() == "1,other\n2,file"


def test_followed_export_has_each_trade_once_across_failovers(cluster, desk, tmp_path):
    path = tmp_path / "trades.csv"
    process = desk.start_command("trades export --follow --output", path)
    try:
        with BackgroundLoad(cluster) as load:
            for node in [cluster.nodes["admin-0"], cluster.find_leader("sequencer"),
                         cluster.gateways[0]]:
                load.wait_for_trades()
                node.kill()
            load.wait_for_trades()
            cluster.start_nodes()
        wait_for_value(path.read_text, desk.run_command("trades export").stdout)
        assert path.read_text().count("\n") > 1600
    finally:
        process.kill()
        process.communicate()


def test_balance_as_of_a_sequence_is_exact_across_days(cluster, desk):
    session = open_session(cluster)
    responses = [session.query_balance()]
    for day_number, report_count in enumerate((4, 2, 6), start=1):
        session.generate_trade_reports(report_count)
        session.wait_for_exposure(filled=report_count * PRICE)
        for command in ["account deposit 1 7", "account withdraw 1 3",
                        f"day end --day-number {day_number}",
                        f"day start --day-number {day_number + 1}"]:
            responses.append(session.query_balance())
            desk.apply_action(command, "--request-id", len(responses))
            if command.startswith("day"):
                session.expect_report(SystemEvent)
    for response in responses:
        assert desk.fetch_json("account balance 1 --sequence", response.stream_sequence) == {
            "account_id": 1, "sequence": response.stream_sequence,
            "balance": format_price(response.balance), "filled": format_price(response.filled)}
    sequence = desk.fetch_json("account create 200")["sequence"]
    desk.expect_refusal("unknown_account", "account balance 200 --sequence", sequence - 1)
    desk.expect_refusal("invalid_argument", "account balance 1 --sequence", sequence + 1)


def test_trimmed_history_is_refused_instead_of_omitted(start_exchange):
    cluster = start_exchange(
        "stream.journal_retention_bytes=1", "stream.retention_event_count=1000",
        "stream.ledger_checkpoint_event_count=1000", f"replication.segment_bytes={1 << 20}",
        f"replication.checkpoint_interval_bytes={1 << 20}")
    desk = RiskDesk(cluster)

    def trade_and_export():
        desk.end_day()
        desk.start_day()
        open_session(cluster, LARGE_ACCOUNT_IDS[0]).fill_sequencer_log(50_000)
        return cluster.nodes["admin-0"].send_request("GET", "/api/v1/trades/export?through=9")[0]

    wait_for_value(trade_and_export, 410)
    assert "no longer has" in desk.run_command("trades export", expected_exit_code=1).stderr
    desk.expect_refusal("not_retained", "account balance --sequence 1", LARGE_ACCOUNT_IDS[0])


def test_journal_command_reads_running_replicas(cluster):
    generate_reports(cluster, 2)
    generate_reports(cluster, 2, account_id=2)
    engine_directory = cluster.nodes["engine-0-1"].data_directory
    sequencer_directory = cluster.nodes["sequencer-1"].data_directory

    def read_types(*arguments):
        return [row["type"] for row in read_journal(*arguments, "--account-id", 2)]

    wait_for_value(lambda: read_types("log", engine_directory), ["fence", "enter", "enter"])
    wait_for_value(lambda: read_types("log", sequencer_directory), ["login", "trade"])
    wait_for_value(lambda: read_types("trades", sequencer_directory),
                   ["epoch_granted", "trade_report", "trade_report"])
    rows = read_journal("trades", sequencer_directory, "--first", 2, "--last", 3)
    assert [(row["sequence"], row["side"]) for row in rows] == [(2, "buy"), (3, "sell")]
    result = run_kestrel("journal", "trades", engine_directory, expected_exit_code=1)
    assert "no trade journal" in result.stderr


def test_journal_verification_finds_a_corrupt_record(cluster):
    generate_reports(cluster, 700_000, LARGE_ACCOUNT_IDS[0])  # Fills the first segment.
    node = cluster.nodes["sequencer-1"]
    arguments = ["summary", node.data_directory, "--verify"]
    wait_until(lambda: read_journal(*arguments)[0]["journals"][1]["last"] == 700_001)
    node.kill()
    with open(min(node.data_directory.glob("trades*.segment")), "r+b") as file:
        file.seek(100_000)
        file.write(b"corruption")
    # The range is unchanged only if the record precedes the segments that opening scans.
    assert read_journal("summary", node.data_directory)[0]["journals"][1]["last"] == 700_001
    assert "journal trades" in run_kestrel("journal", *arguments, expected_exit_code=1).stderr


def test_journal_verification_finds_a_corrupt_record_in_the_newest_segment(cluster):
    generate_reports(cluster, 100)
    node = cluster.nodes["sequencer-1"]
    arguments = ["summary", node.data_directory, "--verify"]
    wait_until(lambda: read_journal(*arguments)[0]["journals"][1]["last"] == 101)
    node.kill()
    assert read_journal(*arguments)[0]["journals"][1]["verified"]
    with open(min(node.data_directory.glob("trades*.tail")), "r+b") as file:
        file.seek(50)  # In the first slot's payload.
        file.write(b"corruption")
    result = run_kestrel("journal", *arguments, expected_exit_code=1)
    assert "journal trades" in result.stderr
    assert ".tail is corrupt" in result.stderr
