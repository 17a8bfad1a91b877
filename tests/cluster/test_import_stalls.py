"""Tests trading beside an import that occupies the sequencer."""

import time

import pytest

from kestrel_client import Accepted, Canceled, TimeInForce
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.waiting import sleep_until

ROW_COUNT = 190_000


# Not strict: a fast host can finish each import before trading stops.
@pytest.mark.xfail(raises=pytest.fail.Exception, strict=False,
                   reason="journal/bugs/clock_query_stops_trading_during_import.md")
def test_viewers_query_during_an_import_refuses_no_order(start_exchange, tmp_path):
    cluster = start_exchange("gateway.gap_timeout=200ms")
    desk = RiskDesk(cluster)
    viewer = desk.create_operator("viewer", "viewer", "default")
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    path = tmp_path / "import.csv"
    queries, reject_reasons = [], []
    for first_id in [1000, 1000 + ROW_COUNT]:
        path.write_text("account_id,balance\n" + "".join(
            f"{account_id},100\n" for account_id in range(first_id, first_id + ROW_COUNT)))
        with desk.start_command("account import", path) as importer:
            while importer.poll() is None:
                queries.append(viewer.start_command("action time"))
                session.send_order(1, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
                if isinstance(report := session.receive_report(), Accepted):
                    session.expect_report(Canceled)
                else:
                    reject_reasons.append(report.reason)
                sleep_until(time.monotonic() + 0.1)
        assert importer.returncode == 0
    for query in queries:
        query.communicate()
    if reject_reasons:
        pytest.fail(f"orders were rejected: {reject_reasons}")
