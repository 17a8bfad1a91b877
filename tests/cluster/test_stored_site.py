"""The archive, standby, backup and FIX state that 0.4.0 wrote open, whole. See tests/fixtures."""

import contextlib
import subprocess
import tarfile

import pytest

from support.cluster import KESTREL, Cluster, run_kestrel
from support.fix import Adapter, DropCopy, log_on
from support.hosts import draw_loopback_network
from support.recovery import remove_generation_markers
from support.risk_desk import RiskDesk
from support.session import open_session
from support.stored_data import (
    FIXTURE_DIRECTORY, SITE_ACTIONS, assign_unique_addresses, load_expected_state, read_site_state,
)

RELEASE = "4b5ebc73"


@pytest.fixture
def expected():
    return load_expected_state(RELEASE, "site.json.xz")


@pytest.fixture
def site_directory(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / RELEASE / "site.tar.xz") as archive:
        archive.extractall(tmp_path)
    assign_unique_addresses(tmp_path / "cluster/cluster.toml", tmp_path / "standby/cluster.toml")
    return tmp_path


@pytest.fixture
def start_cluster(watch_directory):
    def start_nodes(directory):
        watch_directory(directory)
        cluster = Cluster(directory)
        cluster.start_nodes()
        return cluster

    return start_nodes


@pytest.fixture
def stored_standby(site_directory):
    process = subprocess.Popen([KESTREL, "standby", "run", site_directory / "standby"])
    yield
    process.kill()
    process.wait()


def check_repeats(cluster, tokens):
    for operator, command in SITE_ACTIONS:
        if not operator or operator in tokens:
            assert RiskDesk(cluster, tokens.get(operator)).fetch_json(command)["duplicate"], command
    RiskDesk(cluster).expect_refusal("insufficient_balance",
                                     "account withdraw 3 2000000 --request-id refused")


def check_orders(desk, expected_rows, *arguments):
    for row, expected_row in zip(desk.export_orders(*arguments), expected_rows, strict=True):
        assert row == expected_row


def test_cluster_and_its_standby_continue(site_directory, stored_standby, start_cluster, expected):
    cluster = start_cluster(site_directory / "cluster")
    desk = RiskDesk(cluster)
    assert read_site_state(desk) == expected["state"]
    for day_number, rows in enumerate(expected["orders"], start=1):
        check_orders(desk, rows, "--day-number", day_number)
    check_repeats(cluster, expected["tokens"])
    assert not desk.fetch_json("account withdraw 3 1")["duplicate"]  # It needs the standby.


def test_archive_exports_in_a_new_generation(site_directory, start_cluster, expected):
    directory = site_directory / "cluster"
    run_kestrel("cluster", "new-generation", directory, "--accept-data-loss", "--generation=1")
    desk = RiskDesk(start_cluster(directory))
    assert read_site_state(desk) == expected["state"]
    check_orders(desk, expected["orders"][0], "--generation=0", "--day-number=1")


def test_backup_is_restored(site_directory, start_cluster, expected):
    directory = site_directory / "restored"
    run_kestrel("cluster", "restore", directory, site_directory / "backup", "--generation=1",
                "--hosts", f"{draw_loopback_network()}.1")
    remove_generation_markers(directory / "cluster.toml")
    assign_unique_addresses(directory / "cluster.toml")
    assert read_site_state(RiskDesk(start_cluster(directory))) == expected["state"]


def test_standby_is_promoted(site_directory, start_cluster, expected):
    directory = site_directory / "promoted"
    run_kestrel("standby", "promote", site_directory / "standby", directory, "--hosts",
                f"{draw_loopback_network()}.1", "--old-site-is-fenced", "--generation=1")
    cluster = start_cluster(directory)
    assert read_site_state(RiskDesk(cluster)) == expected["state"]
    check_repeats(cluster, tokens={})


def test_fix_session_and_drop_copy_continue(site_directory, start_cluster, expected):
    cluster = start_cluster(site_directory / "cluster")
    cluster.passwords |= expected["tokens"]
    with (contextlib.closing(Adapter(cluster)) as adapter,
          contextlib.closing(DropCopy(cluster)) as drop_copy):
        connections = []
        for server, login, name in [(adapter, 5, "trader"), (drop_copy, "north-copy", "copy")]:
            client_number, server_number = expected["fix_numbers"][name]
            connections.append(log_on(server, client_number, login, MsgSeqNum=server_number))
        connections[0].wait_until_recovered()
        open_session(cluster, 8).execute_order(7, side="S", symbol="SYM004")
        for connection in connections:
            connection.expect_message(ExecType="F", ClOrdID="resting", OrderID="U00005-1",
                                      CumQty=10)
