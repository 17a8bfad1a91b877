"""A backup or restore that exits with 0 is whole and current, and harms no other data."""

import concurrent.futures
import contextlib
import itertools
import json
import shutil
import subprocess

import pytest

from support.cluster import KESTREL, kill_nodes, run_kestrel, run_program
from support.hosts import Hosts
from support.recovery import (SMALL_JOURNALS, corrupt_file, expect_failure, parse_sequence,
                              remove_generation_markers, restore_backup, start_new_generation,
                              trade_and_wait)
from support.risk_desk import RiskDesk
from support.session import BALANCE, PRICE, open_session
from support.small_disk import SmallDisk
from support.trader import BackgroundLoad
from support.waiting import wait_until


def list_closed_files(directory):
    return sorted(directory.glob("trades.*.segment"))


def test_slow_backup_under_load_has_whole_matches_and_every_request_id(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    backup = tmp_path / "backup"
    results = {}
    with BackgroundLoad(cluster) as load, concurrent.futures.ThreadPoolExecutor() as executor:
        load.wait_for_trades()
        command = executor.submit(run_program, "strace", "--output=/dev/null", "--trace=sendfile",
                                  "--inject=sendfile:delay_enter=100ms",
                                  KESTREL, "cluster", "backup", cluster.directory, backup)
        for limit in itertools.takewhile(lambda _: not command.done(), itertools.count(1)):
            action = f"account set-limits 1 --max-order-quantity {limit} --request-id limit-{limit}"
            results[action] = desk.fetch_json(action)
    sequence = parse_sequence(command.result().stdout)
    trades = desk.export_trades("--through", sequence)
    assert len(trades) % 2 == 0
    run_kestrel("journal", "summary", backup / "sequencer", "--verify")

    restore_backup(cluster, backup)
    assert desk.export_trades() == trades
    surviving_actions = [action for action in results if results[action]["sequence"] <= sequence]
    for action in surviving_actions[-20:]:
        assert desk.fetch_json(action) == results[action] | {"duplicate": True}


@pytest.mark.parametrize("running_hosts", ["", "ac"])
def test_backup_refuses_a_replica_that_stopped_early(init_exchange, watch_directory, tmp_path,
                                                     running_hosts):
    hosts = Hosts(init_exchange, watch_directory)
    hosts.run_command("b", "down")
    RiskDesk(hosts.cluster).run_command("account deposit 1 100")
    for name in set("ac") - set(running_hosts):
        hosts.run_command(name, "down")
    error = hosts.run_command("b", "backup", tmp_path / "backup", expected_exit_code=1).stderr
    assert ("no healthy sequencer" if running_hosts else "where the stream ends") in error


def test_backup_refuses_crashed_replicas_until_down_has_emptied_their_markers(start_exchange,
                                                                              tmp_path):
    cluster = start_exchange()
    sequence = RiskDesk(cluster).fetch_json("account deposit 1 100")["sequence"]
    kill_nodes(cluster.get_nodes("sequencer"))
    assert "unsynced tail" in expect_failure("backup", cluster.directory, tmp_path / "backup")
    cluster.run_command("down")
    assert parse_sequence(cluster.run_command("backup", tmp_path / "backup")) == sequence


def test_backup_waits_for_the_end_of_an_election(start_exchange, tmp_path):
    cluster = start_exchange()
    sequence = RiskDesk(cluster).fetch_json("account deposit 1 100")["sequence"]
    cluster.set_fault_rules("sequencer", {"sources": ["sequencer"], "drop": 1})
    replicas = cluster.get_nodes("sequencer")
    wait_until(lambda: not any(node.fetch_status()["healthy"] for node in replicas), "an election")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_command, "backup", tmp_path / "backup")
        assert not concurrent.futures.wait([command], timeout=1).done
        cluster.set_fault_rules("sequencer")
    assert parse_sequence(command.result()) == sequence


def test_backup_ignores_subdirectories_of_a_data_directory(start_exchange, tmp_path):
    cluster = start_exchange()
    sequence = RiskDesk(cluster).fetch_json("account deposit 1 100")["sequence"]
    for node in cluster.get_nodes("sequencer"):
        (node.data_directory / "lost+found").mkdir()
    assert parse_sequence(cluster.run_command("backup", tmp_path / "backup")) == sequence


def test_backup_takes_each_audit_line_from_an_intact_copy(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for amount in (10, 5000, 30):
        desk.run_command("account deposit 1", amount)
    records = desk.fetch_audit_records()
    cluster.run_command("down")
    first_path, second_path = (max(node.data_directory.glob("*.jsonl"),
                                   key=lambda path: (path.stat().st_size, path.name))
                               for node in cluster.get_nodes("admin"))
    corrupt_file(first_path, 20)
    second_path.write_bytes(second_path.read_bytes().replace(b'"5000"', b'"1000"'))
    cluster.run_command("backup", tmp_path / "backup")
    corrupt_file(second_path, 20)
    assert "intact line at byte 0" in expect_failure("backup", cluster.directory, tmp_path / "bad")
    restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    assert desk.fetch_audit_records() == records


def test_backup_needs_the_admin_node_that_alone_has_a_record(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.nodes["admin-0"].kill()
    RiskDesk(cluster).run_command("login reset-password U00001")
    cluster.nodes["admin-1"].kill()
    cluster.nodes["admin-1"].data_directory.rename(tmp_path / "disk")
    assert "admin node admin-1" in expect_failure("backup", cluster.directory, tmp_path / "backup")
    cluster.nodes["admin-0"].data_directory.rename(cluster.nodes["admin-1"].data_directory)
    (tmp_path / "disk").rename(cluster.nodes["admin-0"].data_directory)
    shutil.rmtree(cluster.nodes["admin-1"].data_directory)
    cluster.run_command("backup", tmp_path / "backup")


def test_restore_refuses_a_backup_with_any_missing_or_truncated_file(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_JOURNALS)
    trade_and_wait(cluster, 9000)
    RiskDesk(cluster).run_command("account kill 2")
    backup = tmp_path / "backup"
    cluster.run_command("backup", backup)
    cluster.run_command("down")
    for path in [path for path in backup.rglob("*") if path.is_file()]:
        content = path.read_bytes()
        if content:
            path.write_bytes(content[:len(content) // 2])
            assert "cannot restore" in expect_failure("restore", tmp_path / "copy", backup)
        if path.name != "credentials.csv":
            path.unlink()
            assert path.name in expect_failure("restore", tmp_path / "copy", backup)
        path.write_bytes(content)
    restore_backup(cluster, backup)
    assert RiskDesk(cluster).fetch_json("account show 2")["killed"]


def test_backup_without_a_manifest_restores_unless_its_journal_has_a_hole(start_exchange, tmp_path):
    """22a83c2 wrote no manifest."""
    cluster = start_exchange(*SMALL_JOURNALS)
    trade_and_wait(cluster, 9000)
    backup = tmp_path / "backup"
    cluster.run_command("backup", backup)
    (backup / "manifest.json").unlink(missing_ok=True)
    shutil.copy(cluster.config_path, backup)
    restore_backup(cluster, backup)
    assert len(RiskDesk(cluster).export_trades()) == 9000
    cluster.run_command("down")
    list_closed_files(backup / "sequencer")[0].unlink()
    for path in backup.glob("sequencer/log-*"):
        path.unlink()  # It could supply the missing events.
    assert "lacks sequence 1" in expect_failure("restore", tmp_path / "copy", backup)
    assert "1 to 8192" in run_kestrel("journal", "summary", backup / "sequencer", "--verify",
                                      expected_exit_code=1).stderr


def test_restore_refuses_a_host_that_cannot_keep_the_audit_record(init_exchange, watch_directory,
                                                                  tmp_path):
    hosts = Hosts(init_exchange, watch_directory)
    RiskDesk(hosts.cluster).run_command("account deposit 1 100")
    hosts.run_command("a", "backup", tmp_path / "backup")
    for name in "abc":
        hosts.run_command(name, "down")
    error = expect_failure("restore", tmp_path / "copy", tmp_path / "backup", "--host=a")
    assert "restore on b or c" in error
    run_kestrel("cluster", "restore", tmp_path / "copy", tmp_path / "backup", "--host=b")
    assert list(tmp_path.glob("copy/data/admin-*/*.jsonl"))


def test_restored_replicas_and_the_backup_share_no_file(start_exchange, tmp_path):
    cluster = start_exchange(*SMALL_JOURNALS)
    trade_and_wait(cluster, 9000)
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    directories = [node.data_directory for node in cluster.get_nodes("sequencer")]
    assert len({list_closed_files(directory)[0].stat().st_ino
                for directory in [*directories, tmp_path / "backup/sequencer"]}) == 4


def test_restore_elsewhere_leaves_absolute_data_directories_alone(init_exchange, tmp_path):
    cluster = init_exchange()
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace('"data/', f'"{cluster.directory}/data/'))
    cluster.start_nodes()
    cluster.run_command("backup", tmp_path / "backup")
    RiskDesk(cluster).run_command("account deposit 1 100")
    cluster.run_command("down")
    assert "already has data" in expect_failure("restore", tmp_path / "drill", tmp_path / "backup")
    cluster.start_nodes()
    assert open_session(cluster).query_balance().balance == BALANCE + PRICE
    restore_backup(cluster, tmp_path / "backup")  # This moves the data directories aside too.
    assert open_session(cluster).query_balance().balance == BALANCE


def test_restore_fills_prepared_links(start_exchange, tmp_path):
    cluster = start_exchange()
    trade_and_wait(cluster, 2)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("down")
    shutil.rmtree(cluster.directory)
    for directory in (cluster.directory / "data", tmp_path / "disk"):
        directory.mkdir(parents=True)
    cluster.nodes["sequencer-0"].data_directory.symlink_to(tmp_path / "disk")
    cluster.run_command("restore", tmp_path / "backup")
    assert list_closed_files(tmp_path / "disk")
    cluster.start_nodes()
    assert len(RiskDesk(cluster).export_trades()) == 2


def test_no_order_of_restores_and_new_generations_repeats_a_number(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    trade_and_wait(cluster, 2)
    backup = tmp_path / "backup"
    cluster.run_command("backup", backup)
    cluster.run_command("down")
    steps = [lambda: start_new_generation(cluster), lambda: restore_backup(cluster, backup),
             lambda: restore_backup(cluster, backup),
             lambda: restore_backup(cluster, backup, "--generation=9")]
    generations = []
    for run_step in steps:
        run_step()
        trade_and_wait(cluster, 2, account_id=2)
        trades = desk.export_trades()
        assert [row["account_id"] for row in trades] == ["1", "1", "2", "2"]
        generations.append(int(trades[-1]["sequence"]) >> 48)
        assert int(trades[-1]["match_number"]) >> 48 & 255 == generations[-1]
    assert generations == [1, 2, 3, 9]
    result = desk.run_command("trades export --after", (3 << 48) + 2, expected_exit_code=1)
    assert "is void" in result.stderr
    cluster.run_command("backup", tmp_path / "later")
    assert json.loads((tmp_path / "later/manifest.json").read_text())["last_sequence"] >> 48 == 9


def test_restore_creates_the_directory_of_the_secrets_and_the_genesis(init_exchange, tmp_path):
    cluster = init_exchange()
    text = cluster.config_path.read_text()
    for name in ["secrets.toml", "genesis.bin"]:
        path = cluster.directory / name.partition(".")[0] / name
        path.parent.mkdir()
        shutil.copy(cluster.directory / name, path)
        text = text.replace(f'"{name}"', f'"{path.relative_to(cluster.directory)}"')
    cluster.config_path.write_text(text)
    cluster.start_nodes()
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    assert RiskDesk(cluster).fetch_json("account deposit 1 1")["sequence"] >> 48 == 1


def test_restore_without_a_generation_record_needs_the_generation(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    cluster.run_command("down")
    directory = tmp_path / "new-machine/cluster"
    assert "--generation" in expect_failure("restore", directory, tmp_path / "backup")
    assert not directory.exists()
    result = run_kestrel("cluster", "restore", directory, tmp_path / "backup", "--generation=2")
    assert "starts generation 2" in result.stdout
    result = run_kestrel("cluster", "restore", directory.with_name("other"), tmp_path / "backup")
    assert "starts generation 3" in result.stdout


def test_new_generation_without_a_generation_record_needs_the_generation(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.run_command("down")
    for path in tmp_path.glob("*.generation"):
        path.unlink()
    assert "--generation 1" in expect_failure("new-generation", cluster.directory,
                                              "--accept-data-loss")
    cluster.start_nodes()
    wait_until(lambda: list(tmp_path.glob("*.generation")), "a healthy replica's record")
    cluster.run_command("down")
    assert "Generation 1 is installed" in start_new_generation(cluster)


def restore_in_another_parent_directory(start_exchange, tmp_path):
    """Return the stopped original cluster, and the directory of its backup."""
    cluster = start_exchange()
    backup = tmp_path / "backup"
    cluster.run_command("backup", backup)
    cluster.run_command("down")
    run_kestrel("cluster", "restore", tmp_path / "disk/cluster", backup, "--generation=1")
    return cluster, backup


def test_generation_in_another_parent_directory_invalidates_the_record(start_exchange, tmp_path):
    cluster, backup = restore_in_another_parent_directory(start_exchange, tmp_path)
    assert "--generation 2" in expect_failure("restore", tmp_path / "copy", backup)
    assert "--generation 2" in expect_failure("new-generation", cluster.directory,
                                              "--accept-data-loss")
    cluster.run_command("new-generation", "--accept-data-loss", "--generation=2")
    assert "--generation 3" in expect_failure("restore", tmp_path / "disk/copy", backup)


def test_new_generation_continues_from_a_damaged_backup_alone(start_exchange, tmp_path):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    trade_and_wait(cluster, 2)
    desk.run_command("account deposit 1 100")
    trades, records = desk.export_trades(), desk.fetch_audit_records()
    backup = tmp_path / "backup"
    cluster.run_command("down")
    cluster.run_command("backup", backup)
    (backup / "manifest.json").unlink()
    shutil.rmtree(cluster.directory)
    assert "cannot restore" in expect_failure("restore", cluster.directory, backup)
    shutil.copytree(backup / "audit", cluster.nodes["admin-0"].data_directory)
    for name in ["cluster.toml", "secrets.toml", "genesis.bin"]:
        shutil.copy(backup / name, cluster.directory)
    start_new_generation(cluster, "--source", backup / "sequencer")
    assert (desk.export_trades(), desk.fetch_audit_records()) == (trades, records)


@pytest.mark.xfail(reason="operator-9, K13: no record of a generation that ran only elsewhere",
                   raises=pytest.fail.Exception, strict=True)
def test_restore_repeats_no_number_of_a_restore_on_another_machine(start_exchange, tmp_path):
    cluster = start_exchange()
    cluster.run_command("backup", tmp_path / "backup")
    record_path, = tmp_path.glob("*.generation")
    record_text = record_path.read_text()
    sequences = set()
    for _ in range(2):
        restore_backup(cluster, tmp_path / "backup")
        sequences.add(RiskDesk(cluster).fetch_json("account deposit 1 1")["sequence"])
        # This host then has the record and the marker of generation 0 only.
        record_path.write_text(record_text)
        remove_generation_markers(cluster.config_path, first_generation=1)
    if len(sequences) == 1:
        pytest.fail(f"both restores assigned the sequence {sequences.pop()}")


def test_restore_repeats_no_generation_after_the_markers_are_removed(start_exchange, tmp_path):
    cluster, backup = restore_in_another_parent_directory(start_exchange, tmp_path)
    remove_generation_markers(cluster.config_path)
    cluster.run_command("backup", tmp_path / "later-backup")
    assert "--generation" in expect_failure("restore", tmp_path / "copy", backup)


def test_failed_restore_gives_advice_that_works(start_exchange, tmp_path):
    cluster = start_exchange()
    trade_and_wait(cluster, 2)
    cluster.run_command("backup", tmp_path / "backup")
    cluster.run_command("down")
    cluster.directory.rename(tmp_path / "old")
    # This directory makes the installation fail after the journals are staged.
    obstacle = cluster.directory / "genesis.bin.generation-1.new"
    obstacle.mkdir(parents=True)
    error = expect_failure("restore", cluster.directory, tmp_path / "backup")
    obstacle.rmdir()
    cluster.run_command("restore", tmp_path / "backup")
    assert "repeat the restore" in error and "--genesis" not in error
    cluster.start_nodes()
    assert len(RiskDesk(cluster).export_trades()) == 2


def test_backup_names_a_disk_that_fills_during_a_copy(start_exchange, tmp_path, capfd):
    cluster = start_exchange()
    trade_and_wait(cluster, 3000)
    with SmallDisk(cluster, tmp_path / "disk", size="64k") as disk:
        with pytest.raises(subprocess.CalledProcessError):
            disk.run_command("backup", tmp_path / "disk/backup")
    assert "No space left on device" in capfd.readouterr().err


@pytest.mark.parametrize("pattern", ["trades.*.segment", "trades.*.open", "log-*"])
def test_backup_reads_a_corrupt_block_from_another_host(init_exchange, watch_directory, tmp_path,
                                                        pattern):
    hosts = Hosts(init_exchange, watch_directory, *SMALL_JOURNALS)
    trade_and_wait(hosts.cluster, 9000)
    [directory] = hosts.directories["b"].glob("data/sequencer-*")
    wait_until(lambda: list_closed_files(directory), "a closed journal file")
    for path in wait_until(lambda: list(directory.glob(pattern)), pattern):
        with contextlib.suppress(FileNotFoundError):  # The replica has trimmed or closed it.
            corrupt_file(path)
    sequence = RiskDesk(hosts.cluster).fetch_json("account deposit 1 100")["sequence"]
    assert parse_sequence(hosts.run_command("b", "backup", tmp_path / "backup").stdout) >= sequence
    run_kestrel("journal", "trades", tmp_path / "backup/sequencer")  # Fails at a gap.
    for name in "abc":
        hosts.run_command(name, "down")
    shutil.rmtree(hosts.directories["b"])
    hosts.run_command("b", "restore", tmp_path / "backup", "--generation=1")
    run_kestrel("journal", "summary", directory, "--verify")


def test_repaired_open_journal_file_passes_verification(init_exchange, watch_directory, tmp_path):
    hosts = Hosts(init_exchange, watch_directory)
    trade_and_wait(hosts.cluster, 3000)
    [directory] = hosts.directories["b"].glob("data/sequencer-*")
    hosts.run_command("b", "backup", tmp_path / "intact")  # Waits for the journal's writes.
    [path] = directory.glob("trades.*.open")
    corrupt_file(path)
    hosts.run_command("b", "backup", tmp_path / "backup")
    hosts.run_command("b", "down")
    for data_directory in (directory, tmp_path / "backup/sequencer"):
        run_kestrel("journal", "summary", data_directory, "--verify")
    corrupt_file(path)
    run_kestrel("journal", "summary", directory, "--verify", expected_exit_code=1)
