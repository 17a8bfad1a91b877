"""Runs examples/market_maker.py through a whole trading day, with faults."""

import collections
import contextlib
import signal
import subprocess
import sys

import pytest

import demo_market
import market_maker
from kestrel_client import (
    Client, MarketDataClient, SessionConfig, Side, TimeInForce, format_price, parse_price,
)
from support.cluster import KESTREL
from support.feed import fetch_feeds
from support.fix import DropCopy
from support.session import LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, get_credentials, open_session
from support.waiting import TIMEOUT_SECONDS, Deadline, wait_until

SYMBOL = SYMBOLS[0]
TICK = parse_price("0.01")
MAKER_ID, TAKER_ID = 1, LARGE_ACCOUNT_IDS[0]


@pytest.fixture
def cluster(start_exchange):
    return start_exchange()


@pytest.fixture
def drop_copy(cluster, desk):
    """Return a session that gets the market maker's reports."""
    desk.run_command("firm create MAKERS")
    desk.run_command("account set-firm", MAKER_ID, "MAKERS")
    cluster.passwords["copy"] = desk.create_operator("copy", "viewer", "MAKERS").token
    server = DropCopy(cluster)
    yield server.start_initiator("copy").wait_for_logon()
    server.close()


class Market:
    """The market maker and a counterparty. Both advance only within this class's methods."""

    def __init__(self, cluster, desk, resources):
        def connect_client(account_id, addresses):
            config = SessionConfig(silence_timeout=1, login_timeout=TIMEOUT_SECONDS)
            client = Client(addresses, *get_credentials(cluster, account_id), config=config)
            client.wait_until_ready(TIMEOUT_SECONDS)
            return resources.enter_context(client)

        self.desk = desk
        self.feed = resources.enter_context(MarketDataClient(fetch_feeds(desk)))
        self.maker_client = connect_client(MAKER_ID, cluster.gateway_addresses)
        self.taker = connect_client(TAKER_ID, cluster.gateway_addresses[1:])
        self.maker = market_maker.MarketMaker(self.maker_client, self.feed, SYMBOL, TICK, PRICE)

    def run_until(self, condition, description):
        deadline = Deadline(description)
        while not condition():
            deadline.check(f"quotes: {self.maker.quotes}")
            self.maker.poll_events(0.005)
            self.maker.update_quotes()
            self.taker.poll_events()

    def wait_for_state(self, state):
        self.run_until(lambda: self.feed.is_current()
                       and self.feed.get_instrument(SYMBOL).state == state, f"state {state}")

    def wait_for_quotes(self, fair_price):
        spread = market_maker.HALF_SPREAD_TICKS * TICK
        self.run_until(
            lambda: sorted((quote.price, quote.is_pending) for quote in self.maker.quotes.values())
            == [(fair_price - spread, False), (fair_price + spread, False)], "two quotes")

    def wait_for_fills(self, fill_count):
        self.run_until(lambda: len(self.maker.fills) == fill_count, f"{fill_count} fills")

    def send_order(self, side, quantity, price, **terms):
        self.run_until(self.taker.is_account_ready, "the taker's login")
        self.taker.enter_order(SYMBOL, side, quantity, price, **terms)

    def take_offer(self, fair_price):
        """Buy a part of the offer around `fair_price`, and return the next fair price."""
        self.wait_for_quotes(fair_price)
        price = fair_price + market_maker.HALF_SPREAD_TICKS * TICK
        self.send_order(Side.BUY, 30, price, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL)
        return price

    def check_book(self):
        """Only the market maker has open orders."""
        def list_levels(levels):
            return [(format_price(level.price), level.quantity) for level in levels]

        expected_levels = [[(format_price(quote.price), quote.open_quantity)
                            for quote in self.maker.quotes.values() if quote.side == side]
                           for side in [Side.BUY, Side.SELL]]

        def has_expected_book():
            book = self.feed.is_current() and self.feed.get_instrument(SYMBOL)
            return book and expected_levels == [list_levels(book.list_bids()),
                                                list_levels(book.list_offers())]

        self.run_until(has_expected_book, "the quotes on the feed")
        account = self.desk.fetch_json("account show", MAKER_ID)
        orders = self.desk.fetch_json("orders list --account-id", MAKER_ID)["orders"]
        assert {order["order_id"]: (parse_price(order["price"]), order["open_quantity"])
                for order in orders} == {order_id: (quote.price, quote.open_quantity)
                                         for order_id, quote in self.maker.quotes.items()}
        assert parse_price(account["reserved"]) == sum(
            quote.price * quote.open_quantity for quote in self.maker.quotes.values())


def sum_exported_fills(rows):
    """Return the fills that no later row has broken."""
    quantities = collections.Counter()
    for row in rows:
        key = (int(row["match_number"]), row["side"] == "buy")
        quantities[key, int(row["order_id"]), parse_price(row["price"])] += int(row["quantity"])
    return {key: market_maker.Fill(order_id, quantity if key[1] else -quantity, price)
            for (key, order_id, price), quantity in quantities.items() if quantity != 0}


def receive_copied_fills(drop_copy, row_count):
    """Return them as rows of the trade export."""
    rows = []
    while len(rows) < row_count:
        report = drop_copy.receive_message()
        if report["ExecType"] in "FH":
            sign = "-" if report["ExecType"] == "H" else ""
            rows.append({"match_number": report["SecondaryExecID"], "price": report["LastPx"],
                         "side": "buy" if report["Side"] == "1" else "sell",
                         "quantity": sign + report["LastQty"]})
    return rows


def test_market_maker_stays_exact_through_a_day_with_faults(cluster, desk, drop_copy):
    desk.apply_action("account set-mode", MAKER_ID, "net")
    desk.apply_action("market set-rules --volatility-bps 200 --volatility-call-ms 600000")
    desk.apply_action("market call --auction opening")
    with contextlib.ExitStack() as resources:
        market = Market(cluster, desk, resources)
        market.wait_for_quotes(PRICE)
        price = PRICE + 2 * TICK
        market.send_order(Side.BUY, 60, price)
        market.run_until(lambda: desk.fetch_json("account show", TAKER_ID)["open_order_count"],
                         "the taker's order")
        assert desk.apply_action("instrument uncross", SYMBOL)["auction_quantity"] == 60
        market.wait_for_fills(1)

        market.wait_for_quotes(price)
        cluster.gateways[0].kill()
        price = market.take_offer(price)  # The market maker has yet to notice the crash.
        market.wait_for_fills(2)
        assert market.maker_client.gateway_index == 1

        market.wait_for_quotes(price)
        cluster.find_leader("engine-0").kill()
        cluster.find_leader("engine-0")
        price = market.take_offer(price)
        market.wait_for_fills(3)
        market.wait_for_quotes(price)
        market.check_book()

        # A sweep takes the offer, and its next match would be outside the volatility band.
        outlier = open_session(cluster, 2, 1)
        far_price = parse_price("105")
        outlier.enter_order(10, side="S", price=far_price)
        market.send_order(Side.BUY, market_maker.QUOTE_QUANTITY + 10, far_price)
        market.wait_for_state("P")
        market.wait_for_fills(4)
        erroneous_match = max(market.maker.fills)[0]
        market.wait_for_quotes(price + 2 * TICK)
        result = desk.apply_action("instrument uncross", SYMBOL)
        assert result["auction_quantity"] == 10
        price = parse_price(result["auction_price"])
        market.wait_for_fills(5)
        desk.apply_action("account cancel-orders 2")

        desk.apply_action("trades break", erroneous_match, "--reason=erroneous sweep")
        market.wait_for_fills(4)
        market.wait_for_quotes(price)
        market.check_book()

        desk.apply_action("instrument call --auction closing", SYMBOL)
        market.send_order(Side.SELL, 50, price - 2 * TICK)
        market.run_until(lambda: desk.fetch_json("account show", TAKER_ID)["open_order_count"],
                         "the taker's order")
        assert desk.apply_action("instrument uncross", SYMBOL)["auction_quantity"] == 50
        market.wait_for_fills(5)
        desk.end_day()
        market.run_until(lambda: not market.maker.quotes, "the end of the quotes")
        market.check_book()

    rows = desk.export_trades("--account-id", MAKER_ID, "--day-number", 1)
    assert [row["liquidity"] for row in rows] == [
        "opening", "maker", "maker", "maker", "reopening", "broken", "closing"]
    assert market.maker.fills == sum_exported_fills(rows)
    order_rows = desk.export_orders("--allow-gaps", "--day-number", 1)
    assert "gap" not in {row["event"] for row in order_rows}
    assert market.maker.fills == sum_exported_fills(
        row | {"quantity": f"-{row['quantity']}"} if row["event"] == "broken" else row
        for row in order_rows if row["account_id"] == str(MAKER_ID) and row["match_number"])
    copied_rows = receive_copied_fills(drop_copy, len(rows))
    assert copied_rows == [{name: row[name] for name in copied_rows[0]} for row in rows]
    positions = desk.fetch_json("account positions", MAKER_ID)["positions"]
    assert market.maker.position == positions[0]["position"] == -80


def test_market_maker_program_cancels_its_quotes_at_an_interrupt(cluster, desk, tmp_path):
    feeds_path = tmp_path / "feeds.json"
    feeds_path.write_text(desk.run_command("market feeds --json").stdout)
    # A shell's background job inherits an ignored SIGINT.
    command = ["env", "--default-signal=INT", sys.executable, market_maker.__file__, feeds_path,
               *get_credentials(cluster, 1), SYMBOL, "0.01", "100", *cluster.gateway_addresses]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True,
                          env={"PYTHONPATH": ":".join(sys.path)}) as process:
        try:
            wait_until(lambda: desk.fetch_json("account show 1")["open_order_count"] == 2)
            process.send_signal(signal.SIGINT)
            assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == "0 fills, position 0\n"
        finally:
            process.kill()
    assert desk.fetch_json("account show 1")["open_order_count"] == 0


def test_demo_shows_each_kind_of_trade_in_every_round(cluster, desk):
    with contextlib.ExitStack() as resources:
        demo = demo_market.DemoMarket(KESTREL, cluster.directory, resources, step_seconds=0)
        for _ in range(2):
            after = desk.fetch_last_sequence()
            demo.run_round()
            assert {row["liquidity"] for row in desk.export_trades("--after", after)} == {
                "opening", "maker", "taker", "reopening", "broken", "closing"}
