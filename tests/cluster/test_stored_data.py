"""Data that a release has stored opens, whole, in this build. See tests/fixtures."""

import csv

import pytest

from kestrel_client import MarketDataClient, parse_price
from kestrel_client.messages import AccountQuery, AccountQueryResponse, Executed
from support.cluster import kill_nodes
from support.feed import fetch_feeds
from support.risk_desk import RiskDesk
from support.session import SYMBOLS, open_session, send_login
from support.stored_data import (
    SECRET_ACTIONS, check_stored_state, check_trades, extract_cluster, load_expected_state,
)
from support.waiting import wait_for_value, wait_until
from test_rolling_upgrade import wait_for_activation


@pytest.fixture(params=["cb9feb4", "22a83c2", "452669b", "03d0eda", "1d88627", "4b5ebc73"])
def release(request):
    return request.param


@pytest.fixture
def stored_state(release):
    return load_expected_state(release)


@pytest.fixture
def archive_name():
    return "cluster.tar.xz"


@pytest.fixture
def stopped_cluster(release, archive_name, tmp_path, watch_directory):
    cluster = extract_cluster(release, archive_name, tmp_path / "cluster")
    watch_directory(cluster.directory)
    return cluster


@pytest.fixture
def stored_cluster(stopped_cluster):
    stopped_cluster.start_nodes()
    return stopped_cluster


def test_stored_state_is_whole_also_after_a_crash_and_a_clean_restart(stored_cluster, stored_state):
    check_stored_state(stored_cluster, stored_state)
    kill_nodes(stored_cluster.nodes.values())
    stored_cluster.start_nodes()
    check_stored_state(stored_cluster, stored_state)
    stored_cluster.run_command("down")
    stored_cluster.start_nodes()
    check_stored_state(stored_cluster, stored_state)


def test_first_feed_session_has_the_stored_instruments_and_orders(stored_cluster, stored_state):
    expected_states = {instrument["symbol"]: "H" if instrument["halted"] else "T"
                       for instrument in stored_state["instruments"]}
    expected_quantities = sorted(
        quantity for account_id in [1, 2, 3, 5, 6, 7]
        for quantity in open_session(stored_cluster, account_id).restated_orders.values())
    assert "NEW" in expected_states and expected_quantities
    with MarketDataClient(fetch_feeds(RiskDesk(stored_cluster)), uses_snapshots=False) as client:
        def read_books():
            client.poll_events()
            return ({symbol: instrument.state for book in client.get_books()
                     for symbol, instrument in book.instruments.items()},
                    sorted(order.quantity for book in client.get_books()
                           for order in book.orders.values()))

        wait_for_value(read_books, (expected_states, expected_quantities))


def test_order_record_replays_the_stored_logs(stored_cluster):
    desk = RiskDesk(stored_cluster)
    listed_orders = desk.fetch_json("orders list --firm default")["orders"]
    for account_id in [1, 2, 3, 5, 6, 7]:
        assert open_session(stored_cluster, account_id).restated_orders == {
            order["order_id"]: order["open_quantity"] for order in listed_orders
            if order["account_id"] == account_id}
    desk.end_day()
    expired_rows = [row for row in desk.export_orders("--allow-gaps") if row["reason"] == "expired"]
    assert listed_orders and len(expired_rows) >= len(listed_orders)


def test_new_generation_keeps_the_stored_trades_without_an_upgrade(stopped_cluster, stored_state):
    stopped_cluster.run_command("new-generation", "--accept-data-loss", "--generation=1")
    stopped_cluster.start_nodes()
    kept_rows = RiskDesk(stopped_cluster).export_trades()
    with open(stopped_cluster.directory / "voided-executions.generation-0.csv", newline="") as file:
        voided_rows = list(csv.DictReader(file))
    assert len(voided_rows) == 2  # The trade that is still queued at its engine.
    for row in kept_rows + voided_rows:
        del row["sequence"]
    check_trades(kept_rows + voided_rows, stored_state)


@pytest.mark.parametrize("release, archive_name", [("cb9feb4", "closed_day.tar.xz")])
@pytest.mark.parametrize("has_hole", [False, True])
def test_day_that_the_first_release_closed_has_only_its_own_executions(stored_cluster, has_hole):
    def fetch_day_flags(query):
        session = send_login(stored_cluster)
        session.expect_login()
        session.send_requests(query)
        flags = []
        while not isinstance(report := session.receive_report(), AccountQueryResponse):
            if isinstance(report, Executed):
                flags.append(report.is_of_current_day)
        assert not report.is_history_unavailable
        return flags

    def check_executions():
        assert len(fetch_day_flags(AccountQuery())) == 4
        cursor_query = AccountQuery(is_restated=True, execution_cursor={0: 0})
        assert fetch_day_flags(cursor_query) == [False] * 4 + [True] * 4

    kill_nodes(stored_cluster.gateways)  # The first ones may have seen the whole stream.
    stored_cluster.start_nodes()
    check_executions()
    wait_until(lambda: not list(stored_cluster.directory.glob("data/*/trades.v1.*")))
    stored_cluster.run_command("down")
    for node in stored_cluster.get_nodes("sequencer") if has_hole else []:
        (node.data_directory / "trades.v2.n8192-00000000000000008193.segment").unlink()
    stored_cluster.run_command("new-generation", "--accept-data-loss", "--generation=1")
    stored_cluster.start_nodes()
    check_executions()


def test_stored_orders_trade_and_stored_transfers_do_not_apply_again(stored_cluster, stored_state):
    check_stored_state(stored_cluster, stored_state)
    desk = RiskDesk(stored_cluster)
    for command in ["account deposit 1 500 --request-id wire-1",
                    "account withdraw 2 250 --request-id wire-2",
                    "account deposit 3 0.0001 --request-id wire-3"]:
        assert desk.fetch_json(command)["duplicate"]
    desk.expect_refusal("request_id_conflict", "account deposit 1 501 --request-id wire-1")

    price = parse_price("102")
    session = open_session(stored_cluster, 9)
    execution = session.execute_order(15, symbol=SYMBOLS[1], price=price)
    assert execution.match_number == int(stored_state["trades"][-1]["match_number"]) + 1
    session.wait_for_exposure(filled=15 * price)
    open_session(stored_cluster, 2).wait_for_exposure(filled=4 * parse_price("108") + 35 * price)


@pytest.mark.parametrize("release", ["cb9feb4", "22a83c2"])
def test_stored_request_id_returns_its_outcome_but_no_password(stored_cluster):
    """Only these releases wrote such an id to the audit record."""
    desk = RiskDesk(stored_cluster)
    record, = [record for record in desk.fetch_audit_records("--limit", 1000)
               if record["action"] == "login create"]
    reply = desk.fetch_json("login create north 1001 3 --request-id", record["request_id"])
    assert (reply["duplicate"], reply["sequence"]) == (True, record["sequence"])
    assert reply["password"] is None


@pytest.mark.parametrize("release, archive_name", [("4b5ebc73", "secret_actions.tar.xz")])
def test_repeat_returns_no_secret_whose_first_caller_is_unknown(stored_cluster):
    wait_for_activation(stored_cluster, 4)
    operator = RiskDesk(stored_cluster).create_operator("bob", "admin")
    for action, secret_key in 2 * SECRET_ACTIONS:
        reply = operator.fetch_json(action)
        assert reply["duplicate"] and reply[secret_key] is None


def test_engine_is_added_to_a_stored_cluster(stored_cluster):
    desk = RiskDesk(stored_cluster)
    desk.end_day()
    stored_cluster.run_command("down")
    config = stored_cluster.config
    engine_index = len(stored_cluster.get_nodes("engine")) // 3
    port = max(config["multicast_port"], *(node["http_port"] for node in config["nodes"])) + 1
    with open(stored_cluster.config_path, "a") as file:
        for index in range(3):
            file.write(f'[[nodes]]\nname = "engine-{engine_index}-{index}"\n'
                       f'host = "{config["hosts"][0]["name"]}"\n'
                       f"udp_port = {port + 2 * index}\nhttp_port = {port + 2 * index + 1}\n")
    stored_cluster.start_nodes()
    desk.start_day()
    desk.apply_action("instrument add ADDED 0.01 100 --engine", engine_index)
    open_session(stored_cluster, 9).enter_order(1, symbol="ADDED")
