"""Tests that the audit record is true, complete and in order."""

import itertools
import json
import os
import pathlib
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import kill_nodes, run_kestrel
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.small_disk import SmallDisk
from support.waiting import wait_for_value, wait_until
from test_request_outcomes import post_action


def send_transfer(node, action, amount, request_id):
    body = json.dumps({"account_id": 1, "amount": amount, "request_id": request_id})
    status, text = node.send_request("POST", f"/api/v1/account/{action}", body)
    return status, json.loads(text)


def wait_for_log_entry(cluster, pattern):
    directory = cluster.find_leader("sequencer").data_directory
    wait_until(lambda: re.search(pattern, run_kestrel("journal", "log", directory).stdout), pattern)


def list_outcomes(desk):
    return [record["outcome"] for record in desk.fetch_audit_records()]


def test_attempt_that_is_resent_after_a_channel_reset_counts_as_applied(start_exchange):
    cluster = start_exchange("channel.timeout=2s")
    desk = RiskDesk(cluster)
    admin = cluster.nodes["admin-0"]
    admin.set_fault_rules({"kinds": ["channel"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(send_transfer, admin, "deposit", "5", "wire")
        cluster.gateways[0].wait_for_metric("stream_applied_sequence")
        cluster.set_fault_rules("sequencer", {"sources": [admin.name], "drop": 1})
        wait_for_log_entry(cluster, f"close.*{admin.name}|{admin.name}.*close")
        cluster.set_fault_rules("sequencer")
        admin.set_fault_rules()
        assert not reply.result()[1].get("duplicate")
    wait_for_value(lambda: list_outcomes(desk), ["applied"])


@pytest.mark.parametrize("amount, expected_outcome",
                         [("5", "applied"), ("100000000000000", "refused")])
def test_outcome_is_recorded_after_its_admin_node_crashed(start_exchange, amount, expected_outcome):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    admin = cluster.nodes["admin-0"]
    admin.set_fault_rules({"kinds": ["channel"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        executor.submit(send_transfer, admin, "deposit", amount, "wire")
        wait_for_log_entry(cluster, "type=admin_request")
        admin.kill()
    cluster.start_nodes()
    wait_for_value(lambda: list_outcomes(desk), [expected_outcome])


def test_three_admin_nodes_list_sequential_actions_in_order(start_exchange):
    cluster = start_exchange(options=["--admins", 3])
    for index in range(18):
        action, amount = [("deposit", "5"), ("withdraw", "9999999")][index % 2]
        send_transfer(cluster.nodes[f"admin-{-index % 3}"], action, amount, str(index))
    records = RiskDesk(cluster).fetch_audit_records()
    assert [int(record["request_id"]) for record in records] == list(range(18))


def test_corrupt_line_is_repaired_from_a_peer(start_exchange):
    cluster = start_exchange(options=["--admins", 2])
    desk = RiskDesk(cluster)
    desk.run_command("account deposit 1 5000")
    first, second = cluster.get_nodes("admin")
    path, = first.data_directory.glob("*.jsonl")
    text = path.read_text()
    wait_until((second.data_directory / path.name).exists)
    wait_for_value((second.data_directory / path.name).read_text, text)
    with open(path, "r+") as file:
        file.write(text.replace('"5000"', '"1000"'))
    record, = desk.fetch_audit_records()
    assert record["arguments"]["amount"] == "5000"
    wait_for_value(path.read_text, text)


def test_clean_stop_records_a_kill_on_a_full_disk(init_exchange):
    cluster = init_exchange(options=["--admins", 1])
    desk = RiskDesk(cluster)
    admin = cluster.nodes["admin-0"]
    with SmallDisk(cluster, admin.data_directory) as disk:
        disk.start_nodes()
        directory = pathlib.Path(f"/proc/{admin.read_pid()}/root{admin.data_directory}")
        wait_until((directory / "reserved-space").exists)
        disk.fill_free_space()
        desk.run_command("account kill 1")
        kill_nodes([admin], signal.SIGTERM)
        disk.release_space()
        disk.start_nodes()
        assert "applied" in list_outcomes(desk)


def remove_admin_disks(cluster):
    for node in cluster.get_nodes("admin"):
        wait_until((node.data_directory / "reserved-space").exists)
        shutil.rmtree(node.data_directory)


def kill_account_without_admin_disks(cluster):
    """Return the kill's sequence, after a crash of every admin node."""
    remove_admin_disks(cluster)
    sequence = RiskDesk(cluster).fetch_json("account kill 1 --reason runaway")["sequence"]
    kill_nodes(cluster.get_nodes("admin"))
    return sequence


def count_kill_rows(cluster):
    """Return how many audit rows the sequencer's replicas hold in all."""
    return sum(len(json.loads(node.send_request("GET", "/internal/v1/kill-rows")[1]))
               for node in cluster.get_nodes("sequencer"))


def store_kill_as_earlier_release(cluster, location):
    """Stop the cluster, with a kill's record only in a "spool" or a "fallback" directory."""
    # With a second URL, a slow kill would be repeated there, and have a row in each file.
    RiskDesk(cluster).run_command("account kill 1 --reason runaway --url",
                                  f"http://{cluster.nodes['admin-0'].http_address}")
    wait_for_value(lambda: count_kill_rows(cluster), 0)
    cluster.run_command("down")
    paths = list(cluster.directory.glob("data/admin-*/*.jsonl"))
    source_path = max(paths, key=os.path.getsize)
    path = (pathlib.Path(f"/dev/shm/{cluster.config['shared_memory_prefix']}-admin-0.audit")
            if location == "spool"
            else cluster.nodes["sequencer-1"].data_directory / "audit" / source_path.name)
    path.parent.mkdir(exist_ok=True)
    shutil.copy(source_path, path)
    for admin_path in paths:
        admin_path.unlink()
    return path


@pytest.mark.parametrize("should_stop_cluster", [False, True])
def test_kill_is_recorded_although_every_admin_node_loses_its_disk_and_crashes(
        start_exchange, should_stop_cluster):
    cluster = start_exchange()
    sequence = kill_account_without_admin_disks(cluster)
    if should_stop_cluster:
        cluster.run_command("down")
    cluster.start_nodes()
    assert {(record["sequence"], record["arguments"]["reason"])
            for record in RiskDesk(cluster).fetch_audit_records()
            if record["sequence"]} == {(sequence, "runaway")}
    wait_for_value(lambda: count_kill_rows(cluster), 0)


def test_backup_has_the_kill_that_only_the_sequencer_records(start_exchange, tmp_path):
    cluster = start_exchange()
    sequence = kill_account_without_admin_disks(cluster)
    for node in cluster.get_nodes("admin"):
        node.data_directory.mkdir(exist_ok=True)
    cluster.run_command("down")
    cluster.run_command("backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    cluster.start_nodes()
    record, = RiskDesk(cluster).fetch_audit_records("--limit=1")
    assert (record["sequence"], record["arguments"]["reason"]) == (sequence, "runaway")
    assert list_outcomes(RiskDesk(cluster)).count("applied") == 1


def test_rows_of_many_kills_with_long_reasons_are_recovered(start_exchange):
    cluster = start_exchange()
    remove_admin_disks(cluster)
    reasons = {f"{index:03}" + "\x01" * 197 for index in range(300)}  # Two pages, of escaped text.
    with ThreadPoolExecutor(16) as executor:
        replies = executor.map(lambda reason: cluster.nodes["admin-0"].send_request(
            "POST", "/api/v1/account/kill", json.dumps({"account_id": 1, "reason": reason})),
            reasons)
        assert {status for status, _ in replies} == {200}
    kill_nodes(cluster.get_nodes("admin"))
    cluster.start_nodes()
    assert sorted((record["arguments"]["reason"], record["outcome"])
                  for record in RiskDesk(cluster).fetch_audit_records("--limit=1000")) == sorted(
                      (reason, "applied") for reason in reasons)
    wait_for_value(lambda: count_kill_rows(cluster), 0)


def test_kill_beyond_the_sequencers_rows_applies_but_is_confirmed_only_with_a_disk(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    node = cluster.nodes["admin-0"]
    cluster.nodes["admin-1"].kill()
    wait_until((node.data_directory / "reserved-space").exists)
    shutil.rmtree(node.data_directory)
    text = "\x01" * 195  # The row has 6 bytes for each.
    max_row_count = (64 << 20) // (3 * 6 * len(text))

    def send_kill(account_id, number):
        return post_action(node, "account kill", {
            "account_id": account_id, "reason": text, "operator": text,
            "request_id": f"{text}{number}"})

    with ThreadPoolExecutor(128) as executor:
        statuses = list(executor.map(lambda number: send_kill(1, number)[0], range(max_row_count)))
    assert statuses[0] == 200
    status, reply = send_kill(2, max_row_count)
    assert (status, "audit row" in reply.get("error", "")) == (504, True), reply
    assert desk.fetch_json("account show 2")["killed"]

    node.data_directory.mkdir()
    wait_until(lambda: send_kill(2, max_row_count)[0] == 200)
    node.kill()
    cluster.start_nodes()
    assert "applied" in {record["outcome"] for record in desk.fetch_audit_records("--account-id=2")}


@pytest.mark.parametrize("location, procedure", [
    *itertools.product(["spool", "fallback"], ["up", "backup", "new-generation"]),
    ("spool", "backup-and-spool")])
def test_kill_record_of_an_earlier_release_is_kept(start_exchange, tmp_path, location, procedure):
    cluster = start_exchange()
    path = store_kill_as_earlier_release(cluster, location)
    if procedure.startswith("backup"):
        cluster.run_command("backup", tmp_path / "backup")
        if procedure == "backup":
            path.unlink()
        restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    elif procedure == "new-generation":
        start_new_generation(cluster, "--generation=1")
    cluster.start_nodes()
    assert list_outcomes(RiskDesk(cluster)) == ["applied"]
    if location == "spool":
        wait_until(lambda: not path.exists(), "the spool's removal")


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner needs root")
def test_backup_by_root_reads_only_the_spools_of_the_cluster_owner(start_exchange, tmp_path):
    service_user_id = 65534
    cluster = start_exchange()
    os.chown(store_kill_as_earlier_release(cluster, "spool"), service_user_id, -1)
    result = run_kestrel("cluster", "backup", cluster.directory, tmp_path / "refused",
                         expected_exit_code=1)
    assert f"has owner {service_user_id}" in result.stderr
    os.chown(cluster.directory, service_user_id, -1)
    cluster.run_command("backup", tmp_path / "backup")
    [path] = tmp_path.glob("backup/audit/kills-*.jsonl")
    assert "runaway" in path.read_text()


@pytest.mark.parametrize("procedure", ["up", "backup", "new-generation"])
def test_kill_is_recorded_although_every_admin_node_loses_its_disk_and_power(
        start_exchange, tmp_path, procedure):
    cluster = start_exchange("replication.durability=fsync")
    sequence = kill_account_without_admin_disks(cluster)
    cluster.run_command("down", "--force")
    if procedure == "backup":
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup", stays_halted=True)
    elif procedure == "new-generation":
        start_new_generation(cluster, "--generation=1")
    for _ in range(2):  # A restart adds no row.
        cluster.start_nodes()
        records = [record for record in RiskDesk(cluster).fetch_audit_records()
                   if record["sequence"]]
        assert {(record["sequence"], record["arguments"]["reason"])
                for record in records} == {(sequence, "runaway")}
        assert [record["outcome"] for record in records].count("applied") <= 1
        cluster.run_command("down")


def test_kill_is_recorded_although_no_disk_takes_its_record_before_a_power_loss(start_exchange):
    cluster = start_exchange("replication.durability=fsync")
    sequence = kill_account_without_admin_disks(cluster)
    cluster.run_command("down", "--force")  # Also removes the files in /dev/shm.
    cluster.start_nodes()
    desk = RiskDesk(cluster)
    assert desk.fetch_json("account show 1")["killed"]
    assert sequence in [record["sequence"] for record in desk.fetch_audit_records()]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_changed_line_without_a_checksum_is_replaced(start_exchange, tmp_path, is_stopped):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("account deposit 1 1000")
    records = desk.fetch_audit_records()
    cluster.run_command("down")
    paths = sorted(cluster.directory.glob("data/admin-*/*.jsonl"), key=os.path.getsize)
    texts = {path.name: re.sub(r'"version":3,"offset":\d+,"checksum":"\w+"', '"version":2',
                               path.read_text()) for path in paths}
    for node in cluster.get_nodes("admin"):
        for name, text in texts.items():
            (node.data_directory / name).write_text(text)
    assert "checksum" not in "".join(texts.values())
    cluster.start_nodes()
    if is_stopped:
        cluster.run_command("down")
    for name, text in texts.items():
        with open(cluster.nodes["admin-0"].data_directory / name, "r+") as file:
            file.write(text.replace('"1000"', '"9000"'))
    cluster.run_command("backup", tmp_path / "backup")
    for name, text in texts.items():
        assert (tmp_path / "backup/audit" / name).read_text() == text
    cluster.start_nodes()
    status, text = cluster.nodes["admin-0"].send_request("GET", "/api/v1/audit/list")
    assert status == 200, text
    assert json.loads(text)["records"][-1]["arguments"] == records[-1]["arguments"]


def test_list_says_whether_its_limit_omits_rows(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for index in range(101):
        desk.run_command(f"account deposit 1 1 --request-id deposit-{index}")
    records = desk.fetch_audit_records("--limit=100000")
    result = desk.run_command("audit list --json")
    page = json.loads(result.stdout)
    assert (len(page["records"]), page.get("truncated")) == (100, True)
    assert records[0] not in page["records"]
    assert "older rows are omitted" in result.stderr
    result = desk.run_command("audit list --json --limit=100000")
    assert "truncated" not in json.loads(result.stdout) and result.stderr == ""


def test_list_of_an_account_has_the_import_that_created_it(start_exchange, tmp_path):
    cluster = start_exchange(options=["--admins", 2])
    desk = RiskDesk(cluster)
    sparse_ids = range(4_000_000_000, 4_000_200_000, 2)  # They give the longest possible line.
    for name, account_ids in [("dense", [5003, 5001, 5002, 50050]), ("sparse", sparse_ids)]:
        rows = "".join(f"{account_id},5\n" for account_id in account_ids)
        (tmp_path / name).write_text("account_id,balance\n" + rows)
        desk.run_command("account import", tmp_path / name)

    def check_lists():
        for account_ids, expected_names in [([5001, 5002, 5003, 50050], {"dense"}),
                                            ([sparse_ids[0], sparse_ids[-1]], {"sparse"}),
                                            ([5000, 5004, 5005, sparse_ids[0] + 1], set())]:
            for account_id in account_ids:
                records = desk.fetch_audit_records("--account-id", account_id)
                assert {record["arguments"]["file"] for record in records} == expected_names
                assert not any("account_ranges" in record for record in records)

    check_lists()
    first_admin, second_admin = cluster.get_nodes("admin")
    wait_until(lambda: json.loads(second_admin.send_request("GET", "/api/v1/audit/list")[1]).get(
        "unreachable_nodes") == [], "the second node's copy")
    kill_nodes([first_admin, second_admin])
    shutil.rmtree(first_admin.data_directory)
    cluster.start_nodes()
    check_lists()
