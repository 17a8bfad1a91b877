"""Tests what the risk desk's confirmations and figures mean, and the addition of an engine."""

import tomllib

from kestrel_client import Rejected
from support.cluster import Cluster, kill_nodes
from support.risk_desk import RiskDesk
from support.session import PRICE, SYMBOLS, open_session
from support.waiting import wait_until


def test_order_sent_after_a_confirmed_control_is_refused_by_a_lagging_gateway(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    sessions = [open_session(cluster, account_id) for account_id in (1, 2)]
    cluster.gateways[0].pause()
    desk.run_command("account restrict 1", SYMBOLS[0])
    desk.run_command("account set-limits 2 --max-order-quantity 1")
    for session in sessions:
        session.send_requests(*(session.make_order(2) for _ in range(20)))
    cluster.gateways[0].resume()
    for session in sessions:
        for _ in range(20):
            session.expect_report(Rejected)
        session.wait_for_exposure()


def test_nothing_is_confirmed_while_an_engine_is_down(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    kill = desk.start_command("account kill 2 --request-id kill-1 --timeout 12")
    restriction = f"account restrict 1 {SYMBOLS[0]} --request-id restrict-1"
    result = desk.run_command(restriction + " --timeout 12", expected_exit_code=2)
    assert "not yet confirmed by engine-1:" in result.stderr
    assert kill.wait() == 2
    account = desk.fetch_json("account show 2")
    assert (account["killed"], account["kill_pending"]) == (False, True)

    cluster.start_nodes()
    assert desk.fetch_json(restriction)["duplicate"]
    assert desk.fetch_json("account kill 2 --request-id kill-1")["duplicate"]
    account = desk.fetch_json("account show 2")
    assert (account["killed"], account["kill_pending"]) == (True, False)


def test_usage_includes_the_resting_orders_of_a_disconnected_account(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    session = open_session(cluster)
    for symbol in SYMBOLS:
        session.enter_order(4500, symbol=symbol)
    cluster.gateways[0].kill()
    seller = open_session(cluster, 2, gateway_index=1)
    seller.execute_order(300, side="S")
    seller.wait_for_exposure(filled=300 * PRICE)

    account = desk.fetch_json("account show 1")
    assert [account[name] for name in ("filled", "reserved", "available", "open_order_count")] == [
        "30000.0000", "870000.0000", "100000.0000", 2]
    top_row = desk.fetch_json("account top --limit 1")["accounts"][0]
    assert (top_row["account_id"], top_row["used_percent"]) == (1, "90.00")
    kill_nodes(cluster.get_nodes("engine-1"))
    assert desk.fetch_json("account list --limit 1")["accounts"][0]["used_percent"] is None


def format_engine_nodes(config_text, engine_index):
    config = tomllib.loads(config_text)
    first_port = 1 + max(config["multicast_port"], *(node["http_port"] for node in config["nodes"]))
    return "".join(
        f'\n[[nodes]]\nname = "engine-{engine_index}-{replica}"\nhost = "local"\n'
        f"udp_port = {first_port + 2 * replica}\nhttp_port = {first_port + 2 * replica + 1}\n"
        for replica in range(3))


def test_engine_is_added_by_day_start_and_cannot_be_removed_by_the_config(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    desk.end_day()
    desk.start_day()
    desk.end_day()
    closed_day = desk.fetch_json("day show")
    cluster.run_command("down")
    config_path = cluster.directory / "cluster.toml"
    original_text = config_path.read_text()
    extended_text = original_text + format_engine_nodes(original_text, 2)
    config_path.write_text(extended_text)
    cluster = Cluster(cluster.directory)
    cluster.start_nodes()
    assert desk.fetch_json("day show") == closed_day
    desk.expect_refusal("invalid_argument", "instrument add NEW 0.01 100 --engine 2")
    desk.start_day()
    desk.apply_action("instrument add NEW 0.01 100 --engine 2")
    open_session(cluster).enter_order(1, symbol="NEW")

    cluster.run_command("down")
    config_path.write_text(original_text)
    cluster.run_command("up", "--timeout", 0)
    wait_until(lambda: any("the log has 3 engines" in message
                           for node in cluster.get_nodes("sequencer")
                           for message in node.read_log_messages()))
    kill_nodes(Cluster(cluster.directory).nodes.values())  # Without the stopped engine-2.
    config_path.write_text(extended_text)
    cluster.start_nodes()
    assert desk.fetch_json("day show")["engine_count"] == 3
    open_session(cluster).wait_for_exposure(reserved=PRICE)


def test_admin_node_without_an_added_engine_reports_no_partial_total(start_exchange):
    cluster = start_exchange(options=["--admins", 2])
    desk = RiskDesk(cluster)
    desk.end_day()
    config = cluster.config_path.read_text()
    kill_nodes([node for name, node in cluster.nodes.items() if name != "admin-1"])
    cluster.config_path.write_text(config + format_engine_nodes(config, 2))
    cluster.start_nodes()
    desk.start_day()
    desk.apply_action("instrument add NEW 0.01 100 --engine 2")
    open_session(cluster).enter_order(3, symbol="NEW")
    cluster.gateways[0].kill()

    def fetch_reserved(name):
        return desk.fetch_json("account show 1 --url",
                               f"http://{cluster.nodes[name].http_address}")["reserved"]

    wait_until(lambda: fetch_reserved("admin-0") == "300.0000", "the engines' total")
    assert fetch_reserved("admin-1") is None
