"""Tests backups, and the records that a new generation keeps or voids."""

import csv
import shutil

import pytest

from kestrel_client import RejectReason
from support.cluster import Cluster, kill_nodes, run_kestrel
from support.hosts import Hosts
from support.recovery import expect_failure, resume_market
from support.risk_desk import RiskDesk
from support.session import BALANCE, FULL_QUANTITY, LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_until

SMALL_JOURNALS = ["replication.segment_bytes=131072", "replication.checkpoint_interval_bytes=32768"]
DEPOSIT = "account deposit 1 100 --request-id deposit-1"  # The amount equals PRICE.


def trade_and_wait(cluster, report_count, total_count):
    session = open_session(cluster)
    session.fill_sequencer_log(report_count)
    session.wait_for_exposure(filled=total_count * PRICE)


def test_backup_under_load_restores_everything_confirmed_before_it(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_JOURNALS)
    desk = RiskDesk(cluster)
    backup = tmp_path / "backup"
    trade_and_wait(cluster, 8000, 8000)
    with BackgroundLoad(cluster) as load:
        load.wait_for_trades()
        desk.run_command("account kill 2")
        deposit = desk.fetch_json(DEPOSIT)
        sequence = int(cluster.run_command("backup", backup).split()[-1].rstrip("."))
        load.wait_for_trades()
    trades = desk.export_trades("--through", sequence)
    desk.run_command("account deposit 1 5")
    assert backup.stat().st_mode & 0o077 == 0
    for arguments, message in [(["backup", cluster.directory, backup], "already exists"),
                               (["restore", cluster.directory, backup], "already exists"),
                               (["restore", tmp_path / "copy", backup], "is running")]:
        assert message in run_kestrel("cluster", *arguments, expected_exit_code=1).stderr
    assert not (tmp_path / "copy").exists()

    kill_nodes(cluster.nodes.values())
    shutil.rmtree(cluster.directory)
    cluster.run_command("restore", backup)
    cluster.start_nodes()
    assert desk.export_trades() == trades
    assert desk.fetch_json("account show 2")["killed"]
    assert desk.fetch_audit_records()[-1]["sequence"] == deposit["sequence"]
    assert desk.fetch_json(DEPOSIT) == deposit | {"duplicate": True}
    resume_market(cluster)
    session = open_session(cluster)
    assert session.query_balance().balance == BALANCE + PRICE
    session.spend_remaining_balance(FULL_QUANTITY - 8000 + 1)


def test_backup_of_a_stopped_cluster_fails_on_a_corrupt_journal(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_JOURNALS)
    first_segments = [min(node.data_directory.glob("log-*"))
                      for node in cluster.get_nodes("sequencer")]
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    report_count = 0

    # A trim needs two checkpoints after the segment, and only new entries start one.
    def trade_until_trimmed():
        nonlocal report_count
        session.fill_sequencer_log(8000)
        report_count += 8000
        return not any(path.exists() for path in first_segments)

    # Otherwise the log could rebuild the corrupt events.
    wait_until(trade_until_trimmed, "trimmed logs")
    session.wait_for_exposure(filled=report_count * PRICE)
    RiskDesk(cluster).fetch_json(DEPOSIT)
    cluster.run_command("down")
    assert f"sequence {report_count + 2}." in cluster.run_command("backup", tmp_path / "intact")
    for node in cluster.get_nodes("sequencer"):
        with open(min(node.data_directory.glob("trades.v2*")), "r+b") as file:
            file.seek(200)
            file.write(b"corruption")
    result = run_kestrel("cluster", "backup", cluster.directory, tmp_path / "corrupt",
                         expected_exit_code=1)
    assert "lacks sequence 1" in result.stderr
    assert not list(tmp_path.glob("corrupt*"))


@pytest.mark.parametrize("loss", ["never sequenced", "sequencer disks"])
def test_new_generation_lists_exactly_the_executions_that_it_voids(start_exchange, tmp_path, loss):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    trade_and_wait(cluster, 4, 4)
    surviving_trades = desk.export_trades()
    seller, session = open_session(cluster, 3), open_session(cluster, 2)
    seller.enter_order(7, side="S")
    cluster.run_command("backup", tmp_path / "backup")
    if loss == "never sequenced":
        cluster.set_fault_rules("sequencer", {"sources": ["engine"], "drop": 1})
    session.execute_order(7)
    cluster.run_command("down")

    options = [f"--source={tmp_path}/backup/sequencer"] if loss == "sequencer disks" else []
    output = cluster.run_command("new-generation", "--accept-data-loss", *options)
    assert "engine-0: match numbers 3 to 3 are void" in output
    assert "engine-1: its log has no voided execution" in output
    with open(cluster.directory / "voided-executions.generation-0.csv", newline="") as file:
        rows = list(csv.DictReader(file))
    assert [(row["match_number"], row["account_id"], row["side"], row["quantity"])
            for row in rows] == [("3", "3", "sell", "7"), ("3", "2", "buy", "7")]
    cluster.start_nodes()
    assert desk.export_trades() == surviving_trades


@pytest.mark.parametrize("lost_files", ["nothing", "trades*.tail"])
def test_every_generations_trades_stay_exportable(start_exchange, lost_files):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for generation in (1, 2):
        trade_and_wait(cluster, 600, generation * 600)
        trades = desk.export_trades()
        assert len(trades) == generation * 600
        cluster.run_command("down")
        for path in list(cluster.directory.glob(f"data/sequencer-?/{lost_files}")):
            path.unlink()
        cluster.run_command("new-generation", "--accept-data-loss")
        cluster.start_nodes()
        assert desk.export_trades() == trades


def test_other_hosts_copy_the_restored_journal(init_exchange, watch_directory, tmp_path):
    hosts = Hosts(init_exchange, watch_directory, *SMALL_JOURNALS)
    trade_and_wait(hosts.cluster, 8000, 8000)
    trades = RiskDesk(hosts.cluster).export_trades()
    hosts.run_command("a", "backup", tmp_path / "backup")
    for name in "abc":
        hosts.run_command(name, "down", "--force")
    shutil.rmtree(hosts.directories["a"])
    hosts.run_command("a", "restore", tmp_path / "backup")
    for name in "bc":
        shutil.rmtree(hosts.directories[name] / "data")
    for directory in hosts.directories["b"], hosts.directories["c"], hosts.cluster.directory:
        for file_name in "genesis.bin", "secrets.toml":
            shutil.copy(hosts.directories["a"] / file_name, directory)
    hosts.start_nodes("abc")
    hosts.run_command("a", "down", "--force")
    assert RiskDesk(hosts.cluster).export_trades() == trades


def test_restore_on_new_hosts_starts_halted(init_exchange, watch_directory, tmp_path):
    hosts = Hosts(init_exchange, watch_directory)
    trade_and_wait(hosts.cluster, 4, 4)
    trades = RiskDesk(hosts.cluster).export_trades()
    backup, directory = tmp_path / "backup", tmp_path / "restored"
    hosts.run_command("a", "backup", backup)
    RiskDesk(hosts.cluster).run_command("account kill 1")  # The backup lacks it.
    option = "--hosts=" + ",".join(map(hosts.get_entry, "def"))
    assert "is running at" in expect_failure("restore", directory, backup, option)
    for name in "abc":
        hosts.run_command(name, "down", "--force")
    assert "expected 3, which replace a, b, c" in expect_failure(
        "restore", directory, backup, "--hosts", hosts.get_entry("d"))

    assert "halted" in run_kestrel("cluster", "restore", directory, backup, option).stdout
    watch_directory(directory)
    cluster = Cluster(directory)
    assert {node["host"] for node in cluster.config["nodes"]} == set("def")
    cluster.start_nodes()
    desk = RiskDesk(cluster)
    assert desk.export_trades() == trades
    cluster.passwords["U00002"] = desk.apply_action("login reset-password U00002")["password"]
    for symbol in SYMBOLS:
        open_session(cluster, 2).expect_order_reject(RejectReason.HALTED, symbol=symbol)
    resume_market(cluster)
    for symbol in SYMBOLS:
        open_session(cluster).enter_order(1, symbol=symbol)
