"""Clusters in which a log entry has crashed every replica of engine 0. See tests/fixtures."""

import pytest

from support.risk_desk import RiskDesk
from support.session import open_session
from support.stored_data import extract_cluster
from support.waiting import wait_for_value


@pytest.mark.parametrize(("name", "match_count", "open_order_count"),
                         [("cancel_during_auction", 3000, 0),
                          ("kill_during_restatement", 9000, 1000)])
def test_log_that_crashes_release_040_opens(name, match_count, open_order_count, tmp_path,
                                            watch_directory):
    cluster = extract_cluster("4b5ebc73", f"{name}.tar.xz", tmp_path / "cluster")
    watch_directory(cluster.directory)
    cluster.start_nodes()
    desk = RiskDesk(cluster)
    wait_for_value(lambda: len(desk.export_trades()), 2 * match_count)
    buyer = open_session(cluster, 1)
    assert list(buyer.restated_orders.values()) == open_order_count * [1]
    buyer.enter_order(1, symbol="SYM002")
    desk.apply_action("account kill 1")
    assert desk.fetch_json("account show 1")["open_order_count"] == 0
