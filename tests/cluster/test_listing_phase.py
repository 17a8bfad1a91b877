"""An instrument that is added to a market in a call, a halt or the close starts in that state."""

import pytest

from kestrel_client import RejectReason
from support.cluster import kill_nodes
from support.recovery import restore_backup, start_new_generation
from support.risk_desk import RiskDesk
from support.session import SYMBOLS, open_session
from support.waiting import wait_for_value
from test_archives import add_engine
from test_rolling_upgrade import set_max_rule_version, wait_for_activation


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


def fetch_phase(desk, symbol="NEW"):
    status = desk.fetch_json("instrument status", symbol)
    return status["phase"], status["auction"]


def add_instrument(desk, *options, symbol="NEW"):
    """Return its phase and auction."""
    desk.apply_action("instrument add", symbol, "0.01", "100", *options)
    return fetch_phase(desk, symbol)


def expect_auction(cluster, desk, symbol="NEW"):
    """Two orders that cross must wait for the market's uncross."""
    session = open_session(cluster)
    session.enter_order(3, symbol=symbol)
    session.enter_order(3, side="S", symbol=symbol)
    desk.apply_action("market uncross")
    assert desk.fetch_json("instrument status", symbol)["auction_quantity"] == 3


def test_added_imported_and_relisted_instruments_wait_for_the_open(cluster, desk, tmp_path):
    desk.end_day()
    desk.apply_action("market call")
    desk.apply_action("instrument delist", SYMBOLS[0])
    assert add_instrument(desk, symbol=SYMBOLS[0]) == ("call", "opening")
    desk.start_day()
    path = tmp_path / "listings.csv"
    path.write_text("symbol,tick_size,reference_price\nAAA,0.01,100\nBBB,0.01,100\n")
    desk.apply_action("instrument import", path)
    assert [fetch_phase(desk, symbol) for symbol in ["AAA", "BBB"]] == [("call", "opening")] * 2
    expect_auction(cluster, desk, "AAA")
    assert add_instrument(desk) == ("continuous", None)


def test_closing_call_survives_a_halt_and_a_failover(cluster, desk):
    desk.apply_action("market call --auction closing")
    desk.apply_action("market halt")
    kill_nodes([cluster.find_leader("sequencer"), cluster.find_leader("engine-0")])
    assert add_instrument(desk) == ("call", "closing")
    open_session(cluster, 2).expect_order_reject(RejectReason.HALTED, symbol="NEW")
    desk.apply_action("market resume")
    expect_auction(cluster, desk)


def test_instrument_that_is_added_after_the_close_waits_for_the_next_day(cluster, desk):
    desk.apply_action("market call --auction closing")
    desk.apply_action("market uncross")
    assert add_instrument(desk) == ("closed", None)
    open_session(cluster, 2).expect_order_reject(RejectReason.MARKET_CLOSED, symbol="NEW")
    desk.end_day()
    desk.start_day()
    assert fetch_phase(desk) == add_instrument(desk, symbol="LATER") == ("continuous", None)


def test_timed_call_of_an_added_instrument_ends_by_itself(cluster, desk):
    desk.end_day()
    desk.apply_action("market call --duration-ms 200")
    assert add_instrument(desk) == ("call", "opening")
    desk.start_day()
    for symbol in ["NEW", *SYMBOLS]:
        wait_for_value(lambda symbol=symbol: fetch_phase(desk, symbol), ("continuous", None))
    assert add_instrument(desk, symbol="LATER") == ("continuous", None)


def test_market_uncross_ends_a_call_that_every_instrument_has_left(cluster, desk):
    desk.apply_action("market call")
    for row in desk.fetch_json("market status")["instruments"]:
        desk.apply_action("instrument uncross", row["symbol"])
    desk.apply_action("market uncross")
    assert add_instrument(desk) == ("continuous", None)


def test_added_engine_joins_the_call(cluster, desk):
    add_engine(cluster)
    desk.end_day()
    desk.apply_action("market call")
    desk.start_day()
    assert add_instrument(desk, "--engine", 2) == ("call", "opening")
    expect_auction(cluster, desk)


@pytest.mark.parametrize("commands, expected_phase", [
    (["call"], ("call", "opening")),
    (["call --duration-ms 3600000", "halt"], ("call", "opening")),
    (["call", "uncross"], ("continuous", None)),
    (["call --auction closing", "uncross"], ("closed", None)),
])
@pytest.mark.parametrize("procedure", ["new_generation", "activation", "restore_of_earlier_rules"])
def test_market_phase_survives(start_exchange, tmp_path, procedure, commands, expected_phase):
    cluster = start_exchange(*([] if procedure == "new_generation" else ["max_rule_version=3"]))
    desk = RiskDesk(cluster)
    for command in commands:
        desk.apply_action(f"market {command}")
    if procedure == "new_generation":
        cluster.run_command("down")
        start_new_generation(cluster)
    elif procedure == "activation":
        set_max_rule_version(cluster, 4)
        wait_for_activation(cluster, 4)
    else:
        cluster.run_command("backup", tmp_path / "backup")
        restore_backup(cluster, tmp_path / "backup")
    is_halted = commands[-1] == "halt" and procedure != "restore_of_earlier_rules"
    assert desk.fetch_json("market status")["halted"] == is_halted
    assert add_instrument(desk) == expected_phase


@pytest.mark.xfail(raises=AssertionError, strict=True,
                   reason="journal/bugs/activation_leaves_market_call.md")
def test_timed_call_ends_although_it_was_halted_before_the_activation(start_exchange):
    cluster = start_exchange("max_rule_version=3")
    desk = RiskDesk(cluster)
    for command in ["halt", "call --duration-ms 1000", "halt"]:
        desk.apply_action(f"market {command}")
    set_max_rule_version(cluster, 4)
    wait_for_activation(cluster, 4)
    desk.apply_action("market resume")
    wait_for_value(lambda: {row["phase"] for row
                            in desk.fetch_json("market status")["instruments"]}, {"continuous"})
    assert add_instrument(desk) == ("continuous", None)
