"""Tests that the trade export notices another history, and reads one account by its index."""

import shutil
import urllib.request

from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, open_session
from support.waiting import wait_for_value


def generate_reports(cluster, count, account_id=LARGE_ACCOUNT_IDS[0]):
    desk = RiskDesk(cluster)
    expected_count = len(desk.export_trades()) + count
    open_session(cluster, account_id).generate_trade_reports(count)
    wait_for_value(lambda: len(desk.export_trades()), expected_count)


def fetch_position(cluster):
    request = urllib.request.Request(
        f"http://{cluster.nodes['admin-0'].http_address}/api/v1/trades/export",
        headers={"Authorization": f"Bearer {cluster.admin_token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return response.headers["Kestrel-Position"]


def test_resumed_export_and_position_are_refused_after_a_restore(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    data_directory, backup_directory = cluster.directory / "data", tmp_path / "backup"
    output_path = tmp_path / "trades.csv"
    cluster.run_command("down")
    shutil.copytree(data_directory, backup_directory)
    cluster.start_nodes()
    generate_reports(cluster, 4)
    desk.run_command("trades export --resume --output", output_path)
    rows = output_path.read_text()
    position = fetch_position(cluster)
    desk.run_command("trades export --position", position)

    cluster.run_command("down")
    shutil.rmtree(data_directory)
    shutil.copytree(backup_directory, data_directory)
    cluster.start_nodes()
    for _ in range(2):  # The stream is first behind the file, and then past it.
        result = desk.run_command("trades export --resume --output", output_path,
                                  expected_exit_code=1)
        assert "does not contain the file's last row" in result.stderr
        result = desk.run_command("trades export --position", position, expected_exit_code=1)
        assert "restored from a backup" in result.stderr
        generate_reports(cluster, 10)
    assert output_path.read_text() == rows


def test_export_refuses_an_inverted_range_and_a_start_beyond_the_stream(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    generate_reports(cluster, 6)
    for options, expected_message in [("--after 99999", "after: 99999 is after the newest"),
                                      ("--after 5 --through 2", "greater than through"),
                                      ("--after 5 --through 2 --follow", "greater than through")]:
        result = desk.run_command(f"trades export {options}", expected_exit_code=1)
        assert expected_message in result.stderr and not result.stdout
    assert desk.export_trades("--after", desk.fetch_last_sequence()) == []
    assert desk.export_trades("--after", 5, "--through", 5) == []


def test_account_export_equals_the_filtered_export_across_files(start_exchange):
    cluster = start_exchange("replication.segment_bytes=131072")
    desk = RiskDesk(cluster)
    for _ in range(2):
        generate_reports(cluster, 2, account_id=1)
        generate_reports(cluster, 20_000)
    rows = desk.export_trades()
    for account_id in (1, LARGE_ACCOUNT_IDS[0]):
        assert desk.export_trades("--account-id", account_id) == [
            row for row in rows if row["account_id"] == str(account_id)]


def test_account_export_is_complete_while_its_ranges_grow_and_overflow(start_exchange):
    """The command's ranges double while they have few rows, and then exceed a page's row limit."""
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    account_id = LARGE_ACCOUNT_IDS[0]
    session, other_session = (open_session(cluster, login) for login in LARGE_ACCOUNT_IDS)
    session.generate_trade_reports(70_000)  # Fills the first page, which has no range.
    other_session.generate_trade_reports(300_000)
    session.generate_trade_reports(200_000)
    other_session.generate_trade_reports(200_000)
    other_session.wait_for_exposure(filled=500_000 * PRICE)
    sequences = [int(row["sequence"]) for row in desk.export_trades("--account-id", account_id)]
    assert len(sequences) == 270_000 and sequences == sorted(set(sequences))
