"""Tests a cluster whose account services are divided into shards."""

import json
import shutil
import tomllib

import pytest

from support.cluster import run_kestrel
from support.recovery import start_new_generation, trade_and_wait
from support.risk_desk import RiskDesk
from support.session import PRICE, open_session
from test_journal_retention import SMALL_FILES, generate_reports, roll_day, trim_first_file


def test_each_shard_serves_its_accounts_with_one_service_down(start_exchange, transport):
    cluster = start_exchange("stream.fanout=partitioned", options=["--account-services", 4])
    account_ids = [1, 2]
    for account_id in account_ids:
        open_session(cluster, account_id).generate_trade_reports(20 * account_id)
    for name in ["account-service-0", "account-service-3"]:
        cluster.nodes[name].kill()

    for account_id in account_ids:
        session = open_session(cluster, account_id, gateway_index=1)
        session.wait_for_exposure(filled=20 * account_id * PRICE)
    for name in ["account-service-1", "account-service-2"]:
        assert cluster.nodes[name].fetch_metric("snapshots_served_total") > 0
    rows = run_kestrel("account", "list", "--config", cluster.directory, "--json").stdout
    listed_ids = [row["account_id"] for row in json.loads(rows)["accounts"]]
    assert listed_ids[:100] == list(range(1, 101))
    run_kestrel("cluster", "restart", cluster.directory, "account-service-1", "--check",
                "--timeout", 0, expected_exit_code=1)


@pytest.fixture
def trimmed_cluster(start_exchange):
    """A stopped cluster whose journal lacks the trades of accounts 1 to 4."""
    cluster = start_exchange(*SMALL_FILES, "stream.journal_retention_bytes=1")
    for account_id in range(1, 5):
        trade_and_wait(cluster, 20, account_id)
    generate_reports(cluster, 10_000)
    roll_day(RiskDesk(cluster))
    trim_first_file(cluster)
    cluster.run_command("down")
    return cluster


def check_accounts_trade(cluster):
    for account_id in range(1, 5):
        session = open_session(cluster, account_id)
        session.generate_trade_reports(20)
        session.wait_for_exposure(filled=20 * PRICE)


def test_split_from_two_services_to_eight_keeps_every_ledger(trimmed_cluster):
    text = trimmed_cluster.config_path.read_text()
    nodes = tomllib.loads(text)["nodes"]
    [template] = [node for node in nodes if node["name"] == "account-service-0"]
    port = max(value for node in nodes for key, value in node.items() if key.endswith("_port"))
    for index in range(2, 8):
        node = json.loads(json.dumps(template).replace("service-0", f"service-{index}"))
        node |= {"udp_port": port + 2 * index, "http_port": port + 2 * index + 1}
        text += "\n[[nodes]]\n" + "".join(f"{key} = {json.dumps(node[key])}\n" for key in node)
    trimmed_cluster.config_path.write_text(text)
    trimmed_cluster.start_nodes()
    check_accounts_trade(trimmed_cluster)


def test_services_that_both_lose_their_disks_recover_from_a_trimmed_journal(trimmed_cluster):
    for node in trimmed_cluster.get_nodes("account-service"):
        shutil.rmtree(node.data_directory)
    trimmed_cluster.start_nodes(timeout=10)
    check_accounts_trade(trimmed_cluster)


def test_new_generation_replaces_the_lost_ledgers(trimmed_cluster):
    for node in trimmed_cluster.get_nodes("account-service"):
        shutil.rmtree(node.data_directory)
    start_new_generation(trimmed_cluster)
    check_accounts_trade(trimmed_cluster)
