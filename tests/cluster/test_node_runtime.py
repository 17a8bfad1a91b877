"""Tests the HTTP endpoint, signals, logs and threads of node processes."""

import http.client
import json
import os
import pathlib
import signal
import subprocess
import time
import tomllib

import pytest

KESTREL = pathlib.Path(__file__).parents[2] / "build/release/kestrel"


class GatewayProcess:
    """The first gateway of a running cluster."""

    def __init__(self, directory):
        status = subprocess.check_output([KESTREL, "cluster", "status", directory, "--json"])
        node = json.loads(status)["nodes"][0]
        self.pid = node["pid"]
        self.http_address = node["http_address"]
        self.log_path = directory / "logs/gateway-0.log"
        self.token = tomllib.loads((directory / "secrets.toml").read_text())["admin_token"]

    def send_request(self, method, path, body=None, token=""):
        connection = http.client.HTTPConnection(self.http_address, timeout=30)
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
        with connection.getresponse() as response:
            return response.status, response.read().decode()

    def fetch_status(self):
        return json.loads(self.send_request("GET", "/status")[1])

    def set_fault_rules(self, rules, token=None):
        body = json.dumps({"rules": rules})
        return self.send_request("PUT", "/faults", body, token or self.token)

    def has_logged(self, text):
        complete_lines = self.log_path.read_text().split("\n")[:-1]
        return any(text in json.loads(line)["message"] for line in complete_lines)


@pytest.fixture
def start_gateway(tmp_path):
    def start_cluster(*settings):
        options = [f"--set={setting}" for setting in settings]
        subprocess.check_call([KESTREL, "cluster", "init", tmp_path, "--random-loopback", *options])
        subprocess.check_call([KESTREL, "cluster", "up", tmp_path])
        return GatewayProcess(tmp_path)

    yield start_cluster
    subprocess.check_call([KESTREL, "cluster", "down", tmp_path, "--force"])


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_reports_status_and_prometheus_metrics(start_gateway):
    gateway = start_gateway()
    status = gateway.fetch_status()
    assert (status["name"], status["role"], status["pid"]) == ("gateway-0", "gateway", gateway.pid)
    assert status["resident_bytes"] > 1 << 20
    assert status["metrics"]["udp_packets_received_total"] > 0
    text = gateway.send_request("GET", "/metrics")[1]
    assert "# TYPE kestrel_udp_packets_received_total counter\n" in text
    assert 'kestrel_healthy{node="gateway-0",role="gateway"} 1' in text


def test_refuses_fault_rules_by_default(start_gateway):
    assert start_gateway().set_fault_rules([{"drop": 1}])[0] == 403


@pytest.mark.parametrize("transport", ["udp", "shm"])
def test_only_valid_fault_rules_isolate_the_node(start_gateway, transport):
    gateway = start_gateway("fault_injection=true", f"transport={transport}")
    assert gateway.set_fault_rules([{"drop": 1}], token="wrong")[0] == 401
    assert gateway.set_fault_rules([{"drop": 1}, {"sources": ["engine-9-0"]}])[0] == 400
    assert gateway.fetch_status()["metrics"]["fault_dropped_total"] == 0

    assert gateway.set_fault_rules([{"drop": 1}])[0] == 200
    wait_until(lambda: gateway.send_request("GET", "/health")[0] == 503)
    assert gateway.fetch_status()["metrics"]["fault_dropped_total"] > 0
    assert gateway.set_fault_rules([])[0] == 200
    wait_until(lambda: gateway.send_request("GET", "/health")[0] == 200)


def test_sighup_reloads_only_a_valid_config(start_gateway, tmp_path):
    gateway = start_gateway()
    config_path = tmp_path / "cluster.toml"
    config = config_path.read_text()
    try:
        config_path.write_text('"invalid')
        os.kill(gateway.pid, signal.SIGHUP)
        wait_until(lambda: gateway.has_logged("kept the previous node addresses"))
    finally:
        config_path.write_text(config)
    os.kill(gateway.pid, signal.SIGHUP)
    wait_until(lambda: gateway.has_logged("reloaded the node addresses"))


def test_only_the_event_loop_uses_the_node_cpu(start_gateway):
    loop_cpu, background_cpu = sorted(os.sched_getaffinity(0))[:2]
    gateway = start_gateway(f"nodes.gateway.cpu={loop_cpu}", f"background_cpus=[{background_cpu}]")
    thread_ids = [int(name) for name in os.listdir(f"/proc/{gateway.pid}/task")]
    assert len(thread_ids) > 1
    for thread_id in thread_ids:
        expected_cpu = loop_cpu if thread_id == gateway.pid else background_cpu
        assert os.sched_getaffinity(thread_id) == {expected_cpu}


def test_refuses_wrong_role_and_second_instance(start_gateway, tmp_path):
    start_gateway()
    for role, expected_error in [("engine", "no engine named"), ("gateway", "already in use")]:
        command = [KESTREL, role, "--config", tmp_path, "--node", "gateway-0"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
        assert result.returncode == 1
        assert expected_error in result.stderr
