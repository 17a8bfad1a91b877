"""Tests that archiving an open log segment each day adds only its new entries."""

import pytest

from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, open_session


@pytest.mark.parametrize("rule_version", [3, 4])
def test_archive_has_each_entry_once(start_exchange, rule_version):
    cluster = start_exchange(f"max_rule_version={rule_version}")
    desk = RiskDesk(cluster)
    exports = {}
    for day_number, report_count in enumerate([2, 200_000, 20], start=1):
        open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(report_count)
        desk.end_day()
        desk.start_day()
        exports[day_number] = desk.run_command("orders export --day-number", day_number).stdout
        desk.run_command("orders archive --day-number", day_number)

    ranges = sorted(tuple(map(int, path.stem.split("-")))
                    for path in cluster.directory.glob("archive/*/engine-0/*.entries"))
    assert len(ranges) >= len(exports)
    assert [first for first, _ in ranges] == [1, *(last + 1 for _, last in ranges[:-1])]

    cluster.run_command("down")
    start_new_generation(cluster)  # It reads only the archive.
    for day_number, export in exports.items():
        is_equal = export == desk.run_command("orders export --generation 0 --day-number",
                                              day_number).stdout
        assert is_equal, f"the export of day {day_number} has changed"
