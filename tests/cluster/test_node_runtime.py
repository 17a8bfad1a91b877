"""Tests the HTTP endpoint, signals, logs and threads of node processes."""

import fcntl
import json
import os
import re
import signal
import subprocess

from support.cluster import KESTREL, run_kestrel
from support.session import open_session
from support.waiting import TIMEOUT_SECONDS, wait_until


def put_fault_rules(node, rules, token=None):
    return node.send_request("PUT", "/faults", json.dumps({"rules": rules}), token)[0]


def test_reports_status_and_prometheus_metrics(start_cluster):
    gateway = start_cluster().gateways[0]
    status = gateway.fetch_status()
    assert (status["name"], status["role"]) == ("gateway-0", "gateway")
    assert status["pid"] == gateway.read_pid()
    assert status["resident_bytes"] > 1 << 20
    assert status["metrics"]["udp_packets_received_total"] > 0
    text = gateway.send_request("GET", "/metrics")[1]
    assert "# TYPE kestrel_udp_packets_received_total counter\n" in text
    assert 'kestrel_healthy{node="gateway-0",role="gateway",host="local"} 1' in text


def test_refuses_fault_rules_by_default(start_cluster):
    assert put_fault_rules(start_cluster().gateways[0], [{"drop": 1}]) == 403


def test_only_valid_fault_rules_isolate_the_node(start_cluster, transport):
    gateway = start_cluster("fault_injection=true").gateways[0]
    assert put_fault_rules(gateway, [{"drop": 1}], token="wrong") == 401
    assert put_fault_rules(gateway, [{"drop": 1}, {"sources": ["engine-9-0"]}]) == 400
    assert gateway.fetch_metric("fault_dropped_total") == 0

    gateway.set_fault_rules({"drop": 1})
    wait_until(lambda: gateway.send_request("GET", "/health")[0] == 503)
    assert gateway.fetch_metric("fault_dropped_total") > 0
    gateway.set_fault_rules()
    wait_until(lambda: gateway.send_request("GET", "/health")[0] == 200)


def test_sighup_reloads_only_a_valid_config(start_cluster):
    cluster = start_cluster()
    gateway = cluster.gateways[0]
    config = cluster.config_path.read_text()
    try:
        cluster.config_path.write_text('"invalid')
        gateway.send_signal(signal.SIGHUP)
        gateway.wait_for_log_message("kept the previous node addresses")
    finally:
        cluster.config_path.write_text(config)
    gateway.send_signal(signal.SIGHUP)
    gateway.wait_for_log_message("reloaded the node addresses")


def test_sighup_applies_no_setting_but_the_addresses(start_exchange):
    cluster = start_exchange("transport=udp")
    gateway = cluster.gateways[0]
    config = cluster.config_path.read_text()
    changed_config, change_count = re.subn(r"(?m)^transport = .*", 'transport = "shm"', config)
    assert change_count == 1
    cluster.config_path.write_text(changed_config)
    gateway.send_signal(signal.SIGHUP)
    gateway.wait_for_log_message("reloaded the node addresses")
    cluster.config_path.write_text(config)
    open_session(cluster).enter_order(1)


def test_gateway_is_isolated_if_only_an_added_gateway_has_every_group(start_exchange):
    cluster = start_exchange(options=["--gateways", 1])
    cluster.run_command("add-gateway", "--on", cluster.config["hosts"][0]["name"])
    cluster.run_command("reload")
    cluster.start_nodes()
    gateway = cluster.gateways[0]
    engine_names = [node.name for node in cluster.get_nodes("engine-0")]
    gateway.set_fault_rules({"sources": engine_names, "drop": 1})
    wait_until(lambda: gateway.fetch_status()["state"] == "isolated", "the gateway's isolation")


def test_only_the_event_loop_uses_the_node_cpu(start_cluster):
    loop_cpu, background_cpu = sorted(os.sched_getaffinity(0))[:2]
    cluster = start_cluster(f"nodes.gateway.cpu={loop_cpu}", f"background_cpus=[{background_cpu}]")
    pid = cluster.gateways[0].read_pid()
    thread_ids = [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    assert len(thread_ids) > 1
    for thread_id in thread_ids:
        expected_cpu = loop_cpu if thread_id == pid else background_cpu
        assert os.sched_getaffinity(thread_id) == {expected_cpu}


def test_refuses_wrong_role_and_second_instance(start_cluster):
    cluster = start_cluster()
    for role, expected_error in [("engine", "no engine named"), ("gateway", "already in use")]:
        result = run_kestrel(role, "--config", cluster.directory, "--node", "gateway-0",
                             expected_exit_code=1)
        assert expected_error in result.stderr


def test_node_serves_and_stops_while_nothing_reads_its_log(start_exchange):
    cluster = start_exchange()
    gateway = cluster.gateways[0]
    gateway.kill()
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    process = subprocess.Popen([KESTREL, "gateway", "--config", cluster.directory, "--node",
                                gateway.name], stderr=write_descriptor)
    try:
        wait_until(lambda: all(node["healthy"] for node in json.loads(
            cluster.run_command("status", "--json"))["nodes"]))
        open_session(cluster).enter_order(1)
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
    finally:
        process.kill()
        os.close(read_descriptor)
        os.close(write_descriptor)
