"""The example Prometheus configuration and docs/monitoring.md agree with running processes."""

import contextlib
import http.client
import re

from support.cluster import REPOSITORY_DIRECTORY, run_program
from support.fix import HTTP_PORT
from support.waiting import TIMEOUT_SECONDS, wait_until

CONFIG_DIRECTORY = REPOSITORY_DIRECTORY / "config/prometheus"


def fetch_metrics(address):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as client:
        client.request("GET", "/metrics")
        return client.getresponse().read().decode()


def test_rules_are_valid_and_fire():
    run_program("promtool", "check", "config", "--lint-fatal", CONFIG_DIRECTORY / "prometheus.yml")
    run_program("promtool", "test", "rules", REPOSITORY_DIRECTORY / "tests/cluster/alert_cases.yml")


def test_every_named_metric_is_exported(fix_adapter):
    addresses = [node.http_address for node in fix_adapter.cluster.nodes.values()]
    exported_names = set()
    for address in [*addresses, f"{fix_adapter.host}:{HTTP_PORT}"]:
        text = fetch_metrics(address)
        run_program("promtool", "check", "metrics", input=text)
        exported_names.update(re.findall(r"\bkestrel_\w+", text))
    for path in [CONFIG_DIRECTORY / "alerts.yml", REPOSITORY_DIRECTORY / "docs/monitoring.md"]:
        names = set(re.findall(r"\bkestrel_\w+", path.read_text()))
        assert names and names - exported_names == set()


def test_status_names_the_node_whose_links_are_broken(start_exchange):
    cluster = start_exchange()
    cluster.set_fault_rules("engine-0", {"sources": ["gateway-1"], "drop": 1})
    wait_until(lambda: re.search("fault: .*gateway-1.*engine-0-", cluster.run_command("status")))
    wait_until(lambda: re.search(r'link_down\{node="gateway-1",.*,peer="engine-0-."\} 1',
                                 fetch_metrics(cluster.gateways[1].http_address)))
    cluster.set_fault_rules("engine-0")
    wait_until(lambda: "fault:" not in cluster.run_command("status"))
