"""Tests that trading continues, without an election, while a replica cannot reach its peers."""

import json

from support.cluster import kill_nodes
from support.session import PRICE, open_session
from support.waiting import wait_until


def test_gateway_is_served_through_a_backup_and_names_the_link(start_exchange, transport):
    cluster = start_exchange("replication.leader_timeout=5s")
    session = open_session(cluster)
    leader, gateway = cluster.find_leader("engine-0"), cluster.gateways[0]
    leader.set_fault_rules({"sources": ["gateway", "sequencer"], "drop": 1})
    gateway.set_fault_rules({"sources": [leader.name], "drop": 1})

    session.generate_trade_reports(10)

    session.wait_for_exposure(filled=10 * PRICE)
    assert cluster.find_leader("engine-0") is leader
    wait_until(lambda: any(
        line.startswith("kestrel_channel_link_down") and f'peer="{leader.name}"' in line
        and line.endswith(" 1") for line in gateway.send_request("GET", "/metrics")[1].split("\n")),
        "the faulty link's metric")


def test_status_names_a_gateway_that_hears_no_account_service(start_exchange):
    cluster = start_exchange()

    def list_faults():
        return " ".join(json.loads(cluster.run_command("status", "--json"))["faults"])

    cluster.gateways[0].set_fault_rules({"sources": ["account-service"], "drop": 1})
    wait_until(lambda: all(name in list_faults() for name in
                           ["gateway-0", "account-service-0", "account-service-1"]))
    cluster.gateways[0].set_fault_rules()
    wait_until(lambda: not list_faults())


def test_status_blames_no_link_for_a_group_without_a_quorum(start_exchange):
    cluster = start_exchange()
    survivor = cluster.find_leader("engine-1")
    kill_nodes([node for node in cluster.get_nodes("engine-1") if node is not survivor])
    name = f'channel_link_down{{peer="{survivor.name}"}}'
    wait_until(lambda: survivor.fetch_status()["state"] != "leader"
               and cluster.gateways[0].fetch_status()["metrics"].get(name), "a stalled channel")
    assert json.loads(cluster.run_command("status", "--json"))["faults"] == []
