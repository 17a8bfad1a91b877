"""Tests that a new host or engine leaves the archived days readable."""

import shutil

import pytest

from support.hosts import Hosts
from support.recovery import SMALL_JOURNALS, start_new_generation
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, SYMBOLS, open_session
from support.waiting import wait_until
from test_archives import add_engine


def archive_first_day(hosts, report_counts):
    """Return the day's export. Engine N gets `report_counts[N]` trade reports."""
    desk = RiskDesk(hosts.cluster)
    session = open_session(hosts.cluster, LARGE_ACCOUNT_IDS[0])
    for symbol, report_count in zip(SYMBOLS, report_counts):
        session.generate_trade_reports(report_count, symbol)
    desk.end_day()
    desk.start_day()
    desk.run_command("orders archive --day-number 1")
    return desk.export_orders("--day-number=1")


def export_first_day(hosts):
    return RiskDesk(hosts.cluster).export_orders("--day-number=1", "--generation=0")


@pytest.mark.parametrize("report_counts", [(2, 2), (20_000, 20_000)], ids=["whole", "trimmed"])
def test_current_archive_survives_the_replacement_of_all_hosts(init_exchange, watch_directory,
                                                               report_counts):
    hosts = Hosts(init_exchange, watch_directory, *SMALL_JOURNALS)
    rows = archive_first_day(hosts, report_counts)
    for old_name, new_name in zip("abc", "def"):
        hosts.replace_host(old_name, new_name)
    hosts.start_new_generation("def", 1)
    assert export_first_day(hosts) == rows


def test_archive_without_its_genesis_survives_the_replacement_of_all_hosts(init_exchange,
                                                                           watch_directory):
    hosts = Hosts(init_exchange, watch_directory, *SMALL_JOURNALS)
    rows = archive_first_day(hosts, (2, 2))
    genesis = (hosts.cluster.directory / "genesis.bin").read_bytes()
    hosts.start_new_generation("abc", 1)
    for name in "abc":
        hosts.run_command(name, "down")
    for directory in hosts.directories.values():  # As after a restore by 0.4.0.
        for path in [*directory.glob("archive/*/*/manifest"), *directory.glob("genesis.bin.*")]:
            path.unlink()
    hosts.start_nodes("abc")
    for old_name, new_name in zip("abc", "def"):
        hosts.replace_host(old_name, new_name)
    for name in "def":
        (hosts.directories[name] / "genesis.bin.generation-0").write_bytes(genesis)
    assert export_first_day(hosts) == rows


def test_partial_archive_of_an_earlier_generation_is_completed_from_both_peers(init_exchange,
                                                                               watch_directory):
    def list_files(name):
        return sorted(hosts.directories[name].glob("archive/*/engine-0/[0-9]*"))

    hosts = Hosts(init_exchange, watch_directory, *SMALL_JOURNALS)
    rows = archive_first_day(hosts, (20_000, 2))
    hosts.start_new_generation("abc", 1)
    for name in "abc":
        hosts.run_command(name, "down")
    shutil.rmtree(hosts.directories["a"] / "archive")
    for path in list_files("b")[1:]:
        path.unlink()
    hosts.start_nodes("abc")
    wait_until(lambda: all(
        {path.name for path in list_files(name)} >= {path.name for path in list_files("c")}
        and len(list(hosts.directories[name].glob("archive/*/*/manifest"))) == 2 for name in "ab"))
    hosts.run_command("c", "down", "--force")
    assert export_first_day(hosts) == rows


def test_added_engines_first_archiving_leaves_earlier_days_complete(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for day_number in 1, 2:
        open_session(cluster).enter_order(1)
        desk.end_day()
        desk.start_day()
        desk.run_command("orders archive --day-number", day_number)
    rows = desk.export_orders("--day-number=2")
    add_engine(cluster)
    desk.end_day()
    desk.start_day()
    desk.run_command("orders archive --day-number 1")
    cluster.run_command("down")
    start_new_generation(cluster)
    assert desk.export_orders("--day-number=2", "--generation=0") == rows
