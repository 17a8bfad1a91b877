"""Tests that an archived day exports unchanged, or is refused, whatever happens to the cluster."""

import pytest

from support.hosts import Hosts
from support.recovery import SMALL_JOURNALS, restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.session import LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, open_session


@pytest.fixture
def start_archiving_cluster(start_exchange, tmp_path):
    """Return a function that starts a cluster whose archive is shared, and outlasts a restore."""
    return lambda *settings: start_exchange(f"record.archive_directory={tmp_path}/archive",
                                            *settings)


def archive_day(desk):
    """End the current day and archive it. Return its export."""
    day_number = desk.fetch_json("day show")["day_number"]
    desk.end_day()
    desk.run_command("orders archive --day-number", day_number)
    return desk.export_orders("--allow-gaps", "--day-number", day_number)  # It is not final.


def execute_match(cluster, symbol=SYMBOLS[0]):
    open_session(cluster, 10).enter_order(1, symbol=symbol)
    return open_session(cluster, 11).execute_order(1, side="S", symbol=symbol).match_number


def restart_in_new_generation(cluster):
    cluster.run_command("down")
    start_new_generation(cluster)


def add_engine(cluster):
    cluster.run_command("add-engine", "--on", "local")
    cluster.run_command("down")
    cluster.start_nodes()


def remove_manifests(tmp_path):
    """Leave the archive as 0.4.0 writes it."""
    for path in tmp_path.glob("archive/*/*/manifest"):
        path.unlink()


def export_archive(desk, day_number=1, generation=0):
    return desk.export_orders("--day-number", day_number, "--generation", generation)


def expect_refused_export(desk, *options, day_number=1, generation=0):
    return desk.run_command("orders export --day-number", day_number, "--generation", generation,
                            *options, expected_exit_code=1).stderr


def create_account(desk, account_id, firm):
    desk.run_command("account create", account_id, "--balance", 100_000)
    desk.run_command("account set-firm", account_id, firm)


def test_reused_account_id_shows_no_archived_order(start_archiving_cluster, tmp_path):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    for command in "firm create north", "firm create south", "account set-firm 1 south":
        desk.run_command(command)
    viewer = desk.create_operator("sam", "viewer", "south")
    cluster.run_command("backup", tmp_path / "backup")
    create_account(desk, 1001, "north")
    cluster.passwords["U01001"] = desk.apply_action("login create U01001 1001")["password"]
    for account_id in 1, 1001:
        open_session(cluster, account_id).enter_order(1)
    rows = archive_day(desk)
    restore_backup(cluster, tmp_path / "backup")
    create_account(desk, 1001, "south")

    options = ["--generation=0", "--day-number=1"]
    own_rows = [row for row in rows if row["account_id"] == "1"]
    assert own_rows and own_rows != rows
    assert viewer.export_orders(*options) == own_rows
    assert viewer.export_orders(*options, "--account-id=1001") == []
    assert desk.export_orders(*options, "--firm=south") == own_rows
    assert desk.export_orders(*options) == rows

    restart_in_new_generation(cluster)
    assert viewer.export_orders(*options) == own_rows
    assert viewer.export_orders(*options, "--account-id=1") == own_rows


@pytest.mark.parametrize("has_manifests", [True, False])
def test_export_is_unchanged_after_a_move_an_added_engine_and_two_generations(
        start_archiving_cluster, tmp_path, has_manifests):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    desk.apply_action("instrument add ALPHA 0.01 100 --engine 0")
    execute_match(cluster, "ALPHA")
    desk.run_command("market call")
    open_session(cluster, 1).enter_order(10, price=PRICE + 10_000)
    open_session(cluster, 2).enter_order(10, side="S", price=PRICE - 10_000)
    desk.run_command("market uncross")
    rows = archive_day(desk)
    if not has_manifests:
        remove_manifests(tmp_path)
    desk.run_command("instrument move", f"{SYMBOLS[0]}=1")
    restart_in_new_generation(cluster)
    assert export_archive(desk) == rows
    add_engine(cluster)
    desk.start_day()
    assert export_archive(desk) == rows
    restart_in_new_generation(cluster)
    assert export_archive(desk) == rows


@pytest.mark.parametrize("has_manifests", [True, False])
def test_export_is_unchanged_or_refused_after_a_restore_voids_an_engine_and_a_symbol(
        start_archiving_cluster, tmp_path, has_manifests):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    cluster.run_command("backup", tmp_path / "backup")
    add_engine(cluster)
    desk.end_day()
    desk.start_day()
    desk.apply_action("instrument add ALPHA 0.01 100 --engine 2")
    for symbol in "ALPHA", SYMBOLS[0]:
        execute_match(cluster, symbol)
    rows = archive_day(desk)
    if not has_manifests:
        remove_manifests(tmp_path)
    restore_backup(cluster, tmp_path / "backup")
    desk.run_command("instrument add BETA 0.01 100 --engine 0")
    assert "generation 0 had 3 engines" in expect_refused_export(desk, day_number=2)
    add_engine(cluster)
    if has_manifests:
        assert export_archive(desk, 2) == rows
    else:
        assert "lacks the symbol" in expect_refused_export(desk, day_number=2)


def test_day_in_which_an_earlier_generation_began_is_refused(start_archiving_cluster):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    execute_match(cluster)
    restart_in_new_generation(cluster)
    desk.end_day()
    desk.start_day()
    execute_match(cluster)
    rows = archive_day(desk)
    restart_in_new_generation(cluster)
    assert "generation 1 began in day 1" in expect_refused_export(desk, generation=1)
    assert export_archive(desk, 2, generation=1) == rows


@pytest.mark.parametrize("has_manifests", [True, False])
def test_shared_archive_shows_no_other_clusters_orders(start_archiving_cluster, tmp_path,
                                                       has_manifests):
    other_cluster, cluster = start_archiving_cluster(), start_archiving_cluster()
    execute_match(other_cluster)
    archive_day(RiskDesk(other_cluster))
    other_cluster.run_command("down")
    if not has_manifests:
        remove_manifests(tmp_path)
    restart_in_new_generation(cluster)
    assert "has 0 archives of this cluster" in expect_refused_export(RiskDesk(cluster))


@pytest.mark.parametrize("is_archived_again", [False, True])
def test_break_after_the_archiving_is_exported_or_reported(start_archiving_cluster,
                                                           is_archived_again):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    match_number = execute_match(cluster)
    archive_day(desk)
    desk.run_command("trades break", match_number, "--reason=error")
    if is_archived_again:
        desk.run_command("orders archive --day-number 1")
    desk.start_day()
    rows = desk.export_orders("--day-number=1")
    restart_in_new_generation(cluster)
    if is_archived_again:
        assert export_archive(desk) == rows
    else:
        assert "a trade break followed" in expect_refused_export(desk)


def test_archives_on_each_host_survive_the_replacement_of_all_hosts(init_exchange, watch_directory):
    def record_day():
        open_session(hosts.cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(8000)
        return archive_day(desk)

    hosts = Hosts(init_exchange, watch_directory, *SMALL_JOURNALS)
    desk = RiskDesk(hosts.cluster)
    first_rows = record_day()
    hosts.start_new_generation("abc", 1)
    desk.start_day()
    second_rows = record_day()
    desk.start_day()
    open_session(hosts.cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(8000)
    third_rows = desk.export_orders()

    for old_name, new_name in zip("abc", "def"):
        hosts.replace_host(old_name, new_name)
    desk = RiskDesk(hosts.cluster)
    assert export_archive(desk) == first_rows
    assert desk.export_orders("--day-number=2") == second_rows
    assert desk.export_orders() == third_rows


def test_export_of_an_ended_day_is_refused_until_nothing_can_change_it(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    match_number = execute_match(cluster)
    desk.end_day()
    assert "day 1 is not final" in desk.run_command("orders export", expected_exit_code=1).stderr
    assert "day 1 is not final" in desk.run_command("orders export --allow-gaps").stderr
    desk.run_command("trades break", match_number, "--reason=error")
    desk.start_day()
    result = desk.run_command("orders export --day-number=1")
    assert "final" not in result.stderr and result.stdout.count(",broken,") == 2


def archive_late_break(cluster, tmp_path, starts_next_day):
    """Stop the cluster in generation 1. Return the files that the archiving of a break added."""
    def list_segments():
        return set(tmp_path.glob("archive/*/engine-0/*.entries"))

    desk = RiskDesk(cluster)
    match_number = execute_match(cluster)
    archive_day(desk)
    intact_paths = list_segments()
    desk.run_command("trades break", match_number, "--reason=error")
    if starts_next_day:
        desk.start_day()
    desk.run_command("orders archive --day-number 1")
    restart_in_new_generation(cluster)
    assert [row["event"] for row in export_archive(desk)].count("broken") == 2
    cluster.run_command("down")
    return list_segments() - intact_paths


@pytest.mark.xfail(reason="corrupt_archive_omits_rows: only a manifest stores the archive's end",
                   raises=pytest.fail.Exception, strict=True)
def test_deleted_last_file_without_a_manifest_hides_no_break(start_archiving_cluster, tmp_path):
    cluster = start_archiving_cluster()
    for path in archive_late_break(cluster, tmp_path, starts_next_day=True):
        path.unlink()
    remove_manifests(tmp_path)
    cluster.start_nodes()
    rows = RiskDesk(cluster).export_orders("--day-number=1", "--generation=0", "--allow-gaps")
    if not {"broken", "gap"} & {row["event"] for row in rows}:
        pytest.fail("the export has neither the break nor a gap")


@pytest.mark.parametrize("damage, has_manifest, starts_next_day", [
    ("corrupt", True, True), ("truncate", True, False), ("remove", True, True),
    ("remove", True, False), ("corrupt", False, False), ("truncate", False, True)])
def test_damage_after_the_close_hides_no_break(start_archiving_cluster, tmp_path, damage,
                                               has_manifest, starts_next_day):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    for path in archive_late_break(cluster, tmp_path, starts_next_day):
        content = path.read_bytes()
        if damage == "remove":
            path.unlink()
        else:
            path.write_bytes(content[:64] + (bytes(len(content) - 64) if damage == "corrupt"
                                             else b""))
    if not has_manifest:
        remove_manifests(tmp_path)
    cluster.start_nodes()
    assert "the record of engine 0 lacks the events" in expect_refused_export(desk)
    rows = desk.export_orders("--day-number=1", "--generation=0", "--allow-gaps")
    assert "gap" in {row["event"] for row in rows}


def test_archiving_of_an_earlier_day_proves_nothing_about_a_later_one(start_archiving_cluster):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    desk.end_day()
    desk.start_day()
    match_number = execute_match(cluster)
    desk.end_day()
    desk.run_command("orders archive --day-number 1")
    desk.run_command("trades break", match_number, "--reason=error")
    desk.start_day()
    restart_in_new_generation(cluster)
    assert "no `orders archive` of it" in expect_refused_export(desk, day_number=2)


@pytest.mark.parametrize("trigger", [None, "earlier_day", "failed_archiving"])
def test_later_archiving_does_not_hide_a_late_break(start_exchange, trigger):
    cluster = start_exchange(*SMALL_JOURNALS)
    desk = RiskDesk(cluster)
    desk.end_day()
    desk.start_day()
    # The break must be in a later log segment than the end of day 1.
    open_session(cluster, LARGE_ACCOUNT_IDS[0]).generate_trade_reports(20_000, SYMBOLS[1])
    open_session(cluster, 10).enter_order(1, symbol=SYMBOLS[1])
    seller = open_session(cluster, 11)
    match_number = seller.execute_order(1, side="S", symbol=SYMBOLS[1]).match_number
    desk.end_day()
    desk.run_command("orders archive --day-number 2")
    desk.run_command("trades break", match_number, "--reason=error")
    if trigger == "earlier_day":
        desk.run_command("orders archive --day-number 1")
    elif trigger == "failed_archiving":
        cluster.nodes["engine-1-0"].kill()
        desk.run_command("orders archive --day-number 2", expected_exit_code=1)
    cluster.run_command("down")
    start_new_generation(cluster)
    rows = desk.export_orders("--day-number=2", "--generation=0", "--allow-gaps")
    if not {"broken", "gap"} & {value for row in rows for value in row.values()}:
        pytest.fail("the export has neither the break nor a gap")


def test_first_manifest_covers_the_days_that_an_earlier_release_archived(
        start_archiving_cluster, tmp_path):
    cluster = start_archiving_cluster()
    desk = RiskDesk(cluster)
    for _ in range(2):
        open_session(cluster, 10).enter_order(1)
        desk.end_day()
        desk.start_day()
    desk.run_command("orders archive --day-number 2")
    remove_manifests(tmp_path)
    desk.run_command("orders archive --day-number 1")
    restart_in_new_generation(cluster)
    assert export_archive(desk, day_number=2)
