"""Tests that a query that succeeds is current."""

import json

import pytest

from support.cluster import kill_nodes
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, open_session
from support.waiting import wait_for_value, wait_until

SLOW_HEARTBEATS = ("replication.heartbeat_interval=500ms", "replication.leader_timeout=2s")


def test_admin_node_that_reaches_only_a_stale_replica_fails_its_queries(start_exchange):
    cluster = start_exchange(options=["--admins", 2])
    desk = RiskDesk(cluster)
    admin = cluster.nodes["admin-0"]
    leader = cluster.find_leader("sequencer")
    stale = next(node for node in cluster.get_nodes("sequencer") if node is not leader)
    other_names = [node.name for node in cluster.get_nodes("sequencer") if node is not stale]
    stale.set_fault_rules({"sources": other_names, "drop": 1})
    for name in other_names:
        cluster.nodes[name].set_fault_rules({"sources": [stale.name, "admin-0", "tool"], "drop": 1})
    desk.run_command("day end --day-number 1")

    assert admin.send_request("GET", "/api/v1/day/show")[0] == 503
    assert admin.send_request("GET", "/api/v1/trades/export")[0] == 503
    wait_for_value(lambda: admin.fetch_status()["state"], "sequencer-unavailable")

    cluster.set_fault_rules("sequencer")
    assert desk.fetch_json("day show")["phase"] == "closed"
    wait_for_value(lambda: admin.fetch_status()["state"], "ready")


def test_replica_that_has_not_replayed_its_log_answers_no_query(start_exchange):
    cluster = start_exchange()
    RiskDesk(cluster).run_command("day end --day-number 1")
    first, *others = cluster.get_nodes("sequencer")
    kill_nodes([first, *others])
    cluster.run_command("up", first.name, "--timeout", 0)
    first.wait_for_log_message("")
    status, text = cluster.nodes["admin-0"].send_request("GET", "/api/v1/day/show")
    assert (status, json.loads(text).get("code")) == (503, "unavailable")


@pytest.mark.parametrize("backup_offset", [1, 2])
def test_reserved_amount_never_comes_from_a_lagging_engine_replica(start_exchange, backup_offset):
    cluster = start_exchange("replication.leader_timeout=5s")
    desk = RiskDesk(cluster)
    open_session(cluster).enter_order(1)
    replicas = cluster.get_nodes("engine-0")
    backup = replicas[(replicas.index(cluster.find_leader("engine-0")) + backup_offset) % 3]
    backup.set_fault_rules({"kinds": ["replication"], "drop": 1})
    desk.run_command("account kill 1")
    for _ in range(20):
        assert desk.fetch_json("account show 1")["reserved"] in ("0.0000", None)


def test_withdrawal_does_not_hide_the_orders_of_a_logged_out_account(start_exchange):
    cluster = start_exchange("gateway.resume_timeout=100ms")
    desk = RiskDesk(cluster)
    session = open_session(cluster)
    session.enter_order(1)
    session.socket.close()
    wait_for_value(lambda: desk.fetch_json("account exposure 1")["views"], [])
    desk.run_command("account withdraw 1 1")
    account = desk.fetch_json("account show 1")
    assert account["open_order_count"] in (1, None) and account["owner"]["state"] != "active"


def test_deposit_during_a_query_does_not_make_the_available_amount_negative(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    session = open_session(cluster)
    # The query reads the ledger, and then waits for the owner before it asks the engines.
    gateway = cluster.gateways[0]
    gateway.set_fault_rules({"kinds": ["exposure_request"], "sources": ["tool"], "drop": 1})
    with desk.start_command("account show 1 --json") as query:
        gateway.wait_for_metric("fault_dropped_total")
        desk.apply_action("account deposit 1 1000000")
        session.enter_order(2 * FULL_QUANTITY)
        account = json.loads(query.stdout.read())
    assert (account["balance"], account["available"]) in [
        ("2000000.0000", "0.0000"), ("2000000.0000", "2000000.0000"),
        ("1000000.0000", "1000000.0000"), (account["balance"], None)]


def test_closed_day_is_shown_with_a_sequence_that_includes_the_close(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.run_command("account deposit 1 1")
    cluster.set_fault_rules("sequencer",
                            {"kinds": ["reference_request"], "sources": ["tool"], "drop": 1})
    with desk.start_command("day show --json") as query:
        wait_until(lambda: any(cluster.fetch_metrics("sequencer", "fault_dropped_total")))
        close = desk.fetch_json("day end --day-number 1")
        cluster.set_fault_rules("sequencer")
        assert json.loads(query.stdout.read())["sequence"] >= close["sequence"]


def test_setting_that_is_edited_for_the_next_start_does_not_affect_queries(start_exchange):
    cluster = start_exchange()
    text = cluster.config_path.read_text()
    assert 'durability = "replicated"' in text
    cluster.config_path.write_text(text.replace('"replicated"', '"fsync"'))
    assert RiskDesk(cluster).fetch_json("account show 1")["balance"] == "1000000.0000"


def replace_unaware_leader(cluster, group):
    """Have the backups elect a leader while the old one has their recent acks, and return them."""
    leader = cluster.find_leader(group)
    backups = [node for node in cluster.get_nodes(group) if node is not leader]
    leader.set_fault_rules({"kinds": ["replication", "channel", "crash_hint"], "drop": 1})
    kill_nodes(backups)  # A restarted replica votes at once.
    cluster.start_nodes(timeout=0)
    wait_until(lambda: any(node["state"] == "leader" and cluster.nodes[node["name"]] in backups
                           for node in cluster.fetch_running_nodes()), "a new leader")
    return backups


def test_replaced_sequencer_leader_answers_no_query(start_exchange):
    cluster = start_exchange(*SLOW_HEARTBEATS)
    other_replicas = replace_unaware_leader(cluster, "sequencer")
    RiskDesk(cluster).run_command("day end --day-number 1")
    for node in other_replicas:
        node.set_fault_rules({"kinds": ["barrier_request"], "drop": 1})
    assert cluster.nodes["admin-0"].send_request("GET", "/api/v1/trades/export")[0] == 503


def test_reserved_amount_never_comes_from_a_replaced_engine_leader(start_exchange):
    cluster = start_exchange(*SLOW_HEARTBEATS)
    desk = RiskDesk(cluster)
    open_session(cluster).enter_order(1)
    other_replicas = replace_unaware_leader(cluster, "engine-0")
    desk.run_command("account kill 1")
    for node in other_replicas:
        node.set_fault_rules({"kinds": ["exposure_request"], "drop": 1})
    assert desk.fetch_json("account show 1")["reserved"] in ("0.0000", None)
