"""Tests the audit record after lines were removed from one node's file."""

import pytest

from support.risk_desk import RiskDesk

REQUEST_IDS = ["wire-0", "wire-1", "wire-2"]


def remove_lines_of_request(cluster, request_id):
    node = cluster.nodes["admin-0"]
    for other_id in REQUEST_IDS:
        RiskDesk(cluster).run_command("account deposit 1 1 --request-id", other_id,
                                      f"--url=http://{node.http_address}")
    node.kill()
    for path in node.data_directory.glob("*.jsonl"):
        lines = path.read_text().splitlines(keepends=True)
        path.write_text("".join(line for line in lines if request_id not in line))
    cluster.start_nodes()
    return node


@pytest.mark.parametrize("request_id", REQUEST_IDS)
def test_removed_lines_are_restored_from_a_peer(start_exchange, request_id):
    cluster = start_exchange(options=["--admins", 2])
    node = remove_lines_of_request(cluster, request_id)
    records = RiskDesk(cluster).fetch_audit_records(f"--url=http://{node.http_address}")
    assert [(row["request_id"], row["outcome"]) for row in records] == [
        (other_id, "applied") for other_id in REQUEST_IDS]


def test_removed_lines_are_an_error_without_a_peer(start_exchange):
    node = remove_lines_of_request(start_exchange(options=["--admins", 1]), "wire-1")
    status, text = node.send_request("GET", "/api/v1/audit/list")
    assert status == 503 and "corrupt" in text
