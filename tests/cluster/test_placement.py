"""Tests moving instruments between engines, and adding an engine to a running cluster."""

import socket

from kestrel_client.messages import Executed
from support.cluster import Cluster
from support.risk_desk import RiskDesk
from support.session import PRICE, SYMBOLS, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_until


def fetch_engines(desk):
    return {row["symbol"]: row["engine"]
            for row in desk.fetch_json("instrument list")["instruments"]}


def trade_and_get_engine(cluster, symbol):
    """Return the engine that matches a new trade of `symbol`."""
    session = open_session(cluster, 7)
    session.enter_order(1, symbol=symbol)
    session.enter_order(1, symbol=symbol, side="S")
    return session.expect_report(Executed).match_number >> 56


def test_proposed_moves_apply_between_days_and_survive_a_restart(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    for symbol in ["HOT", "WARM"]:
        desk.apply_action(f"instrument add {symbol} 0.01 100 --engine 0")
    session = open_session(cluster)
    session.generate_trade_reports(60, "HOT")
    session.generate_trade_reports(40, "WARM")
    session.wait_for_exposure(filled=100 * PRICE)
    proposal = desk.fetch_json("instrument propose-moves")
    assert [row["sampled_trades"] for row in proposal["engines"]] == [50, 0]
    assert sorted(row["after_moves"] for row in proposal["engines"]) == [20, 30]
    moves = proposal["moves"]
    symbol = moves.removesuffix("=1")
    desk.expect_refusal("wrong_market_phase", "instrument move", moves)

    desk.end_day()
    engines = fetch_engines(desk)
    assert "NOSUCH" in desk.expect_refusal("unknown_instrument", "instrument move",
                                           f"{moves} NOSUCH=0")
    desk.expect_refusal("invalid_argument", "instrument move", f"{moves} {SYMBOLS[0]}=2")
    desk.expect_refusal("invalid_argument", "instrument move", f"{moves} {moves}")
    desk.expect_refusal("invalid_argument", "instrument move", symbol)
    desk.apply_action(f"instrument call {SYMBOLS[0]}")
    desk.expect_refusal("wrong_market_phase", "instrument move", f"{moves} {SYMBOLS[0]}=1")
    assert fetch_engines(desk) == engines
    desk.apply_action("instrument move", moves)
    assert moves in str(desk.fetch_audit_records())
    desk.start_day()
    assert trade_and_get_engine(cluster, symbol) == 1

    cluster.run_command("down")
    cluster.start_nodes()
    assert trade_and_get_engine(cluster, symbol) == 1
    wait_until(lambda: [row["symbol"] for row in desk.fetch_json("market prices")["prices"]]
               == sorted(engines))


def test_trade_is_broken_after_its_instrument_has_moved(start_exchange):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    session = open_session(cluster)
    session.enter_order(1)
    session.enter_order(1, side="S")
    match_number = session.expect_report(Executed).match_number
    desk.end_day()
    desk.apply_action("instrument move", f"{SYMBOLS[0]}={1 - (match_number >> 56)}")
    desk.apply_action("trades break", match_number, "--reason=erroneous price")
    open_session(cluster, is_market_closed=True).wait_for_exposure(filled=0)


def test_engine_is_added_under_load_and_takes_over_every_instrument(start_exchange, transport):
    cluster = start_exchange()
    desk = RiskDesk(cluster)
    with BackgroundLoad(cluster) as load:
        cluster.run_command("add-engine", "--on", "local")
        for subcommand in ["reload", "up", "restart"]:
            cluster.run_command(subcommand)
        load.wait_for_trades()
    cluster = Cluster(cluster.directory)
    desk.end_day()
    desk.start_day()
    desk.end_day()
    desk.apply_action("instrument move", " ".join(f"{symbol}=2" for symbol in fetch_engines(desk)))
    desk.start_day()
    assert trade_and_get_engine(cluster, SYMBOLS[0]) == 2
    moves = desk.fetch_json("instrument propose-moves --engines 2")["moves"].split()
    assert len(moves) == len(fetch_engines(desk))


def test_gateway_without_an_added_engine_stops_at_the_open(start_exchange):
    cluster = start_exchange()
    cluster.run_command("add-engine", "--on", "local")
    for subcommand in ["reload", "up"]:
        cluster.run_command(subcommand)
    cluster.run_command("restart", *(name for name in cluster.nodes if name != "gateway-1"))
    desk = RiskDesk(cluster)
    desk.end_day()
    # `day start` is refused if the admin node can connect to the gateway.
    port = cluster.gateways[1].http_address.split(":")[1]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            f"http_port = {port}\n", f"http_port = {closed_port.getsockname()[1]}\n"))
        desk.run_command(desk.format_day_command("start"))
    wait_until(lambda: "the market has 3 engines" in cluster.gateways[1].log_path.read_text())
    open_session(cluster).enter_order(1)
