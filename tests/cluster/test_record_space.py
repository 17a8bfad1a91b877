"""Tests the order record on a data disk that is small or fills."""

import pytest

from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session
from support.small_disk import SmallDisk
from support.waiting import wait_for_value, wait_until
from test_order_record import SMALL_LOGS, check_complete_export, trade_until_trimmed

DISK_SIZE = 8 << 20
SETTINGS = [*SMALL_LOGS, "feed.enabled=false"]


@pytest.mark.parametrize("quota_size", [1 << 19, 1 << 30])
def test_record_with_its_overflow_stops_at_a_quarter_of_the_disk(init_exchange, quota_size):
    def fetch_usage():
        return RiskDesk(cluster).fetch_json("orders coverage")["replicas"][0]

    def measure_files():
        return sum(path.stat().st_size for pattern in ["record/*/*", "archive/*/*/*-0-0/[0-9]*"]
                   for path in disk.directory.glob(pattern))

    # Engine 0's archive is inside the replica's directory, and so on its disk.
    cluster = init_exchange(*SETTINGS, f"record.quota_bytes={quota_size}",
                            "record.archive_directory=data/engine-0-0/archive")
    node = cluster.nodes["engine-0-0"]
    with SmallDisk(cluster, node.data_directory, DISK_SIZE) as disk:
        disk.start_nodes()
        session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
        wait_until(lambda: trade_until_trimmed(cluster, session)
                   or node.fetch_metric("record_dropped_files_total") > 2, "a full record")
        wait_until(lambda: fetch_usage()["state"] == "full"
                   and fetch_usage()["bytes"] == measure_files(), "the whole size in the coverage")
        assert 0 < measure_files() < DISK_SIZE * 0.3


def test_record_moves_to_the_archive_when_its_disk_fills_at_once(init_exchange):
    cluster = init_exchange(*SETTINGS)
    node = cluster.nodes["engine-0-0"]
    with SmallDisk(cluster, node.data_directory, 2 * DISK_SIZE) as disk:
        disk.start_nodes()
        session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
        wait_until(lambda: trade_until_trimmed(cluster, session)
                   or node.fetch_metric("record_bytes") > 1 << 20, "a record of 1 MiB")
        wait_for_value(lambda: node.fetch_metric("record_filling"), 0)
        size = node.fetch_metric("record_bytes")
        disk.fill_free_space()
        trade_until_trimmed(cluster, session)
        wait_until(lambda: node.fetch_metric("record_bytes") < size // 2, "a smaller record")
        assert node.fetch_metric("record_dropped_files_total") == 0
        check_complete_export(RiskDesk(cluster).export_orders(), session)
