"""Shows open bugs as expected failures. See journal/bugs."""

import pytest

from support.risk_desk import RiskDesk


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="journal/bugs/deleted_audit_lines_are_not_restored.md")
def test_audit_list_does_not_silently_omit_deleted_lines(start_exchange):
    cluster = start_exchange(options=["--admins", 2])
    desk, node = RiskDesk(cluster), cluster.nodes["admin-0"]
    for index in range(3):
        desk.run_command(f"account deposit 1 1 --request-id wire-{index}",
                         f"--url=http://{node.http_address}")
    node.kill()
    for path in node.data_directory.glob("*.jsonl"):
        lines = path.read_bytes().splitlines(keepends=True)
        path.write_bytes(b"".join(line for line in lines if b"wire-1" not in line))
    cluster.start_nodes()
    status, text = node.send_request("GET", "/api/v1/audit/list")
    if status == 200 and "wire-1" not in text and "truncated" not in text:
        pytest.fail("the list lacks wire-1, and does not say so")
