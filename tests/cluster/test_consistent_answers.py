"""Tests that an answer describes one current state, and only the controls that are in effect."""

import json
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from decimal import Decimal

import pytest

from kestrel_client import Client, Executed, SessionConfig, TradingStatus
from kestrel_client.messages import Canceled, CancelOrder
from support.recovery import expect_failure, start_new_generation
from support.risk_desk import RiskDesk
from support.session import SYMBOLS, get_credentials, open_session
from support.waiting import TIMEOUT_SECONDS, wait_until
from test_request_outcomes import execute_match, post_action


def mark_open_bug(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception, strict=True)


def fail_unless_equal(actual, expected):
    if actual != expected:
        pytest.fail(f"expected {expected}, got {actual}")


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def add_engine(cluster, skipped_node_name=None):
    cluster.run_command("add-engine", "--on", "local")
    for subcommand in ["reload", "up"]:
        cluster.run_command(subcommand)
    cluster.run_command("restart", *(name for name in cluster.nodes if name != skipped_node_name))


@contextmanager
def move_credit_continuously(node):
    is_done = threading.Event()

    def move_credit():
        while not is_done.is_set():
            values = {"account_id": 1, "to_account_id": 2, "amount": "0.0001",
                      "request_id": str(uuid.uuid4())}
            assert post_action(node, "firm move-credit", values)[0] == 200

    with ThreadPoolExecutor() as executor:
        mover = executor.submit(move_credit)
        try:
            yield
        finally:
            is_done.set()
        mover.result()


def test_credit_is_conserved_while_it_moves_between_shards(start_exchange):
    cluster = start_exchange(options=["--account-services=4"])
    desk, node = RiskDesk(cluster), cluster.nodes["admin-0"]
    desk.run_command("firm create NORTH")
    for account_id in (1, 2):
        desk.run_command("account set-firm", account_id, "NORTH")
        desk.run_command("account kill", account_id)  # Its withdrawals then need no gateway.
    for index in (1, 3):  # The second shard is read later.
        cluster.nodes[f"account-service-{index}"].set_fault_rules(
            {"kinds": ["snapshot_request"], "delay_ms": 20})
    with move_credit_continuously(node):
        credits = {desk.fetch_json("firm show NORTH")["credit"] for _ in range(20)}
    assert credits == {"2000000.0000"}


def test_listed_balances_are_of_one_sequence_while_credit_moves(cluster, desk):
    desk.run_command("firm create NORTH")
    for account_id in (1, 2):
        desk.run_command("account set-firm", account_id, "NORTH")
    session = open_session(cluster)  # Only account 1 has a gateway's view, which is read later.
    session.enter_order(1)
    cluster.gateways[0].set_fault_rules({"kinds": ["exposure_request"], "delay_ms": 20})
    with move_credit_continuously(cluster.nodes["admin-0"]):
        lists = [desk.fetch_json(f"account {query} --firm NORTH")["accounts"]
                 for query in ["list", "top"] * 5]
    assert {sum(Decimal(row["balance"]) for row in rows) for rows in lists} == {2_000_000}


def test_exposure_from_the_engines_is_that_of_one_instant(cluster, desk):
    desk.apply_action("account set-mode 1 net")
    session = open_session(cluster)
    session.enter_order(10, symbol=SYMBOLS[1])
    open_session(cluster, 2, 1).enter_order(10)
    for prefix in ("gateway", "engine-0"):
        cluster.set_fault_rules(prefix, {"kinds": ["exposure_request"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        query = executor.submit(desk.fetch_json, "account show 1")
        # By its third request, engine 1 has usually answered.
        wait_until(lambda: sum(cluster.fetch_metrics("engine-0", "fault_dropped_total")) >= 3,
                   "the query of the engines")
        session.enter_order(10, symbol=SYMBOLS[1])
        session.execute_order(10, side="S")
        cluster.set_fault_rules("engine-0")
        assert query.result()["buy_exposure"] in ("1000.0000", "2000.0000", None)


@pytest.mark.parametrize("mode", ["gross", "net"])
def test_account_has_the_mode_and_credit_of_its_sequence(cluster, desk, mode):
    open_session(cluster).enter_order(10)
    gateway = cluster.gateways[0]
    gateway.set_fault_rules({"kinds": ["exposure_request"], "drop": 1})
    with ThreadPoolExecutor() as executor:
        query = executor.submit(desk.fetch_json, "account show 1")
        wait_until(lambda: gateway.fetch_metric("fault_dropped_total") > 0, "the owner's query")
        mode_sequence = desk.fetch_json("account set-mode 1", mode)["sequence"]
        desk.run_command("account deposit 1 500")
        account = query.result()
    assert account["mode"] == (mode if account["sequence"] >= mode_sequence else "gross")
    assert account["credit"] == account["balance"]


def test_account_has_no_reservation_after_a_confirmed_cancel(cluster, desk):
    session = open_session(cluster)
    session.enter_order(10)
    cluster.gateways[0].set_fault_rules({"sources": ["engine"], "drop": 1})
    desk.apply_action("account cancel-orders 1")
    account = desk.fetch_json("account show 1")
    assert account["reserved"] == "0.0000" and "reserved" not in account["owner"]
    assert desk.fetch_json("account list --limit 1")["accounts"][0]["reserved"] == "0.0000"


def test_account_has_no_stale_reservation_while_its_engine_does_not_answer(cluster, desk):
    session = open_session(cluster)
    session.enter_order(10)
    cluster.gateways[0].set_fault_rules({"sources": ["engine"], "drop": 1})
    desk.apply_action("account cancel-orders 1")
    for node in cluster.get_nodes("engine-0"):
        node.pause()
    account = desk.fetch_json("account show 1")
    assert account["reserved"] is None and account["owner"]["state"] == "lagging"
    assert desk.fetch_json("account list --limit 1")["accounts"][0]["reserved"] is None
    assert desk.fetch_json("firm show default")["used"] is None


def test_silent_engine_hides_no_reservation_that_it_cannot_have_released(cluster, desk):
    desk.apply_action("account set-engines 1 1")
    sessions = [open_session(cluster, account_id) for account_id in (1, 2)]
    sessions[0].enter_order(10, symbol=SYMBOLS[1])
    for node in cluster.get_nodes("engine-0"):
        node.pause()
    assert [desk.fetch_json("account show", account_id)["reserved"] for account_id in (1, 2)] == [
        "1000.0000", "0.0000"]


def test_silent_engine_hides_no_account_that_is_near_its_limit(cluster, desk):
    desk.apply_action("account set-balance 7 1000")
    open_session(cluster, 7).enter_order(10, symbol=SYMBOLS[1])
    for node in cluster.get_nodes("engine-0"):
        node.pause()
    [account] = desk.fetch_json("account top --limit 1")["accounts"]
    assert (account["account_id"], account["warning"], account["reserved"]) == (7, True, None)
    assert desk.fetch_json("firm show default")["account_warning_count"] == 1


def stop_owner_and_other_engine(cluster, desk):
    """Account 7 uses its whole balance at engine 1, which is its only engine."""
    desk.apply_action("account set-balance 7 1000")
    desk.apply_action("account set-engines 7 1")
    open_session(cluster, 7).enter_order(10, symbol=SYMBOLS[1])
    for node in [cluster.gateways[0], *cluster.get_nodes("engine-0")]:
        node.pause()


def test_silent_engine_hides_no_account_without_an_owner_that_is_near_its_limit(cluster, desk):
    stop_owner_and_other_engine(cluster, desk)
    [account] = desk.fetch_json("account top --limit 1")["accounts"]
    assert (account["account_id"], account["warning"]) == (7, True)
    assert desk.fetch_json("firm show default")["account_warning_count"] == 1


@mark_open_bug("top_omits_disconnected_account: no admin node has a removed engine's counters")
def test_engine_outside_its_set_hides_no_reservation_of_an_account_without_an_owner(cluster, desk):
    stop_owner_and_other_engine(cluster, desk)
    fail_unless_equal(desk.fetch_json("account show 7")["reserved"], "1000.0000")


def test_depth_has_no_order_after_its_confirmed_cancel(cluster, desk):
    session = open_session(cluster)
    session.enter_order(10)
    leader = cluster.find_leader("engine-0")
    backups = set(cluster.get_nodes("engine-0")) - {leader}
    wait_until(lambda: json.loads(leader.send_request(
        "GET", "/internal/v1/feed/depth?symbol=SYM000&levels=1")[1])["bids"], "the leader's book")
    leader.set_fault_rules({"drop": 1})
    for node in backups:
        node.set_fault_rules({"sources": [leader.name], "drop": 1})
    desk.run_command("account cancel-orders 1")
    for node in backups:
        node.pause()
    for query in ("depth?symbol=SYM000", "prices"):
        assert cluster.nodes["admin-0"].send_request("GET", f"/api/v1/market/{query}")[0] == 503


def test_lowered_balance_retains_a_filled_order_once(cluster, desk):
    buyer, seller = open_session(cluster), open_session(cluster, 2)
    buyer.enter_order(50)
    for node in cluster.get_nodes("engine-1"):
        node.pause()
    command = "account set-balance 1 0 --request-id lower"
    wait_until(lambda: "not yet confirmed by engine-1" in desk.run_command(
        command + " --timeout 1", expected_exit_code=2).stderr, "engine 0's report")
    seller.execute_order(50, side="S")
    buyer.expect_report(Executed)
    wait_until(lambda: len(desk.export_trades()) == 2, "the trade")
    for node in cluster.get_nodes("engine-1"):
        node.resume()
    desk.run_command(command)
    assert desk.fetch_json("account show 1")["credit"] == "5000.0000"


@pytest.mark.parametrize("mode", ["gross", "net"])
def test_lowered_balance_retains_nothing_for_an_order_that_moves_between_engines(cluster, desk,
                                                                                 mode):
    desk.apply_action("account set-mode 1", mode)
    session = open_session(cluster)
    order_id = session.enter_order(60)
    cluster.set_fault_rules("engine-1", {"sources": ["sequencer"], "drop": 1})
    command = "account set-balance 1 10000 --request-id lower"
    wait_until(lambda: "not yet confirmed by engine-1" in desk.run_command(
        command + " --timeout 1", expected_exit_code=2).stderr, "engine 0's report")
    session.send_requests(CancelOrder(order_id, 0))
    session.expect_report(Canceled, order_id=order_id)
    session.enter_order(60, symbol=SYMBOLS[1])
    cluster.set_fault_rules("engine-1")
    desk.run_command(command)
    assert desk.fetch_json("account show 1")["credit"] == "10000.0000"


@mark_open_bug("superseded-in-doubt: no generation can show that it has lost nothing")
def test_action_without_a_later_one_is_not_superseded(cluster, desk):
    values = {"username": "U00001", "enabled": True,
              "issue_time": desk.fetch_json("action time")["issue_time"]}
    cluster.run_command("down")
    start_new_generation(cluster)
    fail_unless_equal(post_action(cluster.nodes["admin-0"], "login update", values)[0], 200)


def test_controls_of_a_delisted_instrument_are_not_shown_for_its_successor(desk):
    def list_controls():
        account = desk.fetch_json("account show 1")
        return (account["restricted_symbols"], len(account["position_limits"]),
                "SYM000" in desk.run_command("account export").stdout)

    def set_controls():
        desk.run_command("account restrict 1 SYM000")
        desk.run_command("account set-position-limit 1 --symbol SYM000 --max-long 1")

    set_controls()
    desk.end_day()
    desk.run_command("instrument delist SYM000")
    desk.run_command("instrument add SYM000 1 100")
    assert list_controls() == ([], 0, False)
    set_controls()
    assert list_controls() == (["SYM000"], 1, True)


def test_new_session_lists_a_delisted_symbol_as_closed(cluster, desk):
    desk.end_day()
    desk.apply_action("instrument delist SYM000")
    desk.start_day()
    desk.apply_action("instrument halt SYM001")
    config = SessionConfig(login_timeout=TIMEOUT_SECONDS, reports_trading_status=True)
    with Client(cluster.gateway_addresses, *get_credentials(cluster, 9), config=config) as client:
        status = client.wait_for_event(TradingStatus, TIMEOUT_SECONDS)
    assert (status.symbol, status.state) == ("SYM000", "C")


def test_prices_list_a_moved_symbol_once(cluster, desk):
    execute_match(cluster)
    desk.end_day()
    desk.run_command("instrument move SYM000=1")
    wait_until(lambda: cluster.nodes["admin-0"].send_request(
        "GET", "/api/v1/market/depth?symbol=SYM000")[0] == 200, "the new engine's feed")
    symbols = [row["symbol"] for row in desk.fetch_json("market prices")["prices"]]
    assert symbols == sorted(set(symbols)) and "SYM000" in symbols


def test_prices_list_a_symbol_once_that_is_relisted_on_its_engine(cluster, desk):
    def list_last_prices():
        return [row["last"] for row in desk.fetch_json("market prices")["prices"]
                if row["symbol"] == "SYM000"]

    execute_match(cluster)
    wait_until(lambda: None not in list_last_prices(), "the trade's price")
    desk.end_day()
    desk.run_command("instrument delist SYM000")
    desk.run_command("instrument add SYM000 1 50 --engine 0")
    wait_until(lambda: None in list_last_prices(), "the new instrument's row")
    assert list_last_prices() == [None]


def test_closed_account_takes_no_position_limit(desk):
    desk.run_command("account kill 1")
    desk.run_command("account close 1")
    desk.expect_refusal("account_closed", "account set-position-limit 1 --max-long 1")


def test_one_action_moves_thousands_of_instruments(desk, tmp_path):
    symbols = [f"NEW{index:05}" for index in range(2000)]
    path = tmp_path / "instruments.csv"
    path.write_text("symbol,tick_size,reference_price,engine\n"
                    + "".join(f"{symbol},1,100,0\n" for symbol in symbols))
    desk.run_command("instrument import", path)
    desk.end_day()
    desk.run_command("instrument move", " ".join(f"{symbol}=1" for symbol in symbols))
    assert {row["engine"] for row in desk.fetch_json("instrument list")["instruments"]
            if row["symbol"].startswith("NEW")} == {1}


def test_default_engine_of_an_instrument_is_one_that_the_market_has(cluster, desk):
    add_engine(cluster)
    commands = [f"instrument add NEW{index} 1 100 --request-id add-{index}" for index in range(10)]
    replies = [desk.fetch_json(command) for command in commands]
    desk.end_day()
    desk.start_day()
    assert [desk.fetch_json(command) for command in commands] == [
        reply | {"duplicate": True} for reply in replies]


def test_new_generation_refuses_a_config_without_an_engine_of_the_market(cluster, desk):
    add_engine(cluster)
    desk.end_day()
    desk.start_day()
    cluster.run_command("down")
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.partition('[[nodes]]\nname = "engine-2-0"')[0])
    assert "the market has 3" in expect_failure("new-generation", cluster.directory,
                                                "--accept-data-loss")
    cluster.config_path.write_text(text)
    cluster.start_nodes()


@pytest.mark.parametrize("name", ["gateway-1", "sequencer-2"])
def test_day_does_not_start_while_a_paused_node_lacks_an_added_engine(cluster, desk, name):
    add_engine(cluster, skipped_node_name=name)
    desk.end_day()
    cluster.nodes[name].pause()
    try:
        text = desk.expect_refusal("restart_required", "day start --day-number 2")
    finally:
        cluster.nodes[name].kill()
    assert f"restart {name} (it runs, but does not answer)" in text
    desk.start_day()


def test_day_does_not_start_while_a_gateway_lacks_an_added_engine(cluster, desk):
    add_engine(cluster, skipped_node_name="gateway-1")
    desk.end_day()
    assert "restart gateway-1 with" in desk.expect_refusal("restart_required",
                                                           "day start --day-number 2")
    cluster.run_command("restart", "gateway-1")
    desk.start_day()
