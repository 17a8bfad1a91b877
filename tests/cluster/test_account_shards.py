"""Tests a cluster whose account services are divided into shards."""

import json

from support.cluster import run_kestrel
from support.session import PRICE, open_session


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
