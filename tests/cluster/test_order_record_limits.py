"""Tests the order record's queries and files near their limits."""

from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, SYMBOLS, open_session
from support.waiting import wait_until
from test_order_record import SMALL_LOGS, trade_until_trimmed
from test_rolling_upgrade import set_max_rule_version


def test_limited_list_has_the_last_orders_of_all_engines_and_counts_the_others(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for account_id in 1, 2, 3:
        session = open_session(cluster, account_id)
        for index in range(5):
            session.enter_order(1, symbol=SYMBOLS[index // 4])
    orders = desk.fetch_json("orders list --firm=default")["orders"]
    assert len(orders) == 15
    for limit in 0, 2, 7, 15:
        result = desk.fetch_json("orders list --firm=default --limit", limit)
        assert result["orders"] == orders[15 - limit:]
        assert (result["open_order_count"], "truncated" in result) == (15, limit < 15)


def test_full_record_has_only_files_of_the_previous_release_until_the_activation(start_exchange):
    def list_overflow_files():
        return list(cluster.directory.glob("archive/*/engine-0/overflow-*/[0-9]*"))

    cluster = start_exchange(*SMALL_LOGS, f"record.quota_bytes={1 << 20}", "max_rule_version=3")
    session = open_session(cluster, LARGE_ACCOUNT_IDS[0])
    wait_until(lambda: trade_until_trimmed(cluster, session) or list_overflow_files() or min(
        cluster.fetch_metrics("engine-0", "record_bytes")) > 2 << 20, "twice the quota")
    assert not list_overflow_files()
    set_max_rule_version(cluster, 4)
    wait_until(list_overflow_files, "a file in the overflow directory")
