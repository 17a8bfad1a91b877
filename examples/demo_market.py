"""Lists DEMO, and trades with market_maker.py through auctions, a volatility halt and a break.

Usage: demo_market.py KESTREL CLUSTER_DIRECTORY
"""

import contextlib
import json
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import kestrel_client as kestrel
from market_maker import QUOTE_QUANTITY, MarketMaker

SYMBOL = "DEMO"
TICK_SIZE = kestrel.parse_price("0.01")
MAKER_ID, TAKER_ID = 900_000_001, 900_000_002
TIMEOUT_SECONDS = 60


class DemoMarket:
    """Plays the risk desk and the market maker's counterparty."""

    def __init__(self, executable: Path, directory: Path, resources: contextlib.ExitStack,
                 step_seconds: float = 0.5) -> None:
        self._executable = executable
        self._directory = directory
        self._step_seconds = step_seconds
        self._run_command("instrument add", SYMBOL, "0.01", "100")
        self._run_command("instrument set-rules --volatility-bps 200", SYMBOL)
        self._maker_client = resources.enter_context(self._create_client("maker", MAKER_ID))
        self._taker = resources.enter_context(self._create_client("taker", TAKER_ID))
        self._feed = resources.enter_context(
            kestrel.MarketDataClient(self._run_command("market feeds")["feeds"]))
        self._maker = MarketMaker(self._maker_client, self._feed, SYMBOL, TICK_SIZE,
                                  kestrel.parse_price("100"))

    def run_round(self) -> None:
        self._run_command("instrument call --auction opening", SYMBOL)
        self._run_auction("opening auction")
        self._print_step("continuous trading")
        for _ in range(20):
            self._cross_spread(random.randint(1, QUOTE_QUANTITY // 2),
                               kestrel.TimeInForce.IMMEDIATE_OR_CANCEL)
            self._wait_steps(1)

        # The sweep takes the offer. Its next match would be 3% higher, so trading pauses.
        far_price = self._wait_for_offer() * 103 // 100 // TICK_SIZE * TICK_SIZE
        self._enter_order(kestrel.Side.SELL, 1, far_price)
        self._enter_order(kestrel.Side.BUY, QUOTE_QUANTITY + 1, far_price)
        self._wait_until(lambda: self._get_state() == "P")
        match_number = self._feed.get_instrument(SYMBOL).trades[0].match_number
        self._run_command("account cancel-orders", TAKER_ID)
        self._run_auction("volatility halt")
        self._run_command("trades break --reason demo", match_number)
        self._print_step(f"broke match {match_number}")

        self._run_command("instrument call --auction closing", SYMBOL)
        self._run_auction("closing auction")
        self._wait_steps(6)
        self._wait_until(lambda: not self._maker.quotes)

    def _run_auction(self, name: str) -> None:
        self._print_step(name)
        self._cross_spread(1, kestrel.TimeInForce.DAY)
        self._wait_steps(10)
        self._wait_for_offer()
        self._run_command("instrument uncross", SYMBOL)

    def _cross_spread(self, quantity: int, time_in_force: kestrel.TimeInForce) -> None:
        """The side tends to return the market maker's position to 0."""
        is_buy = self._maker.position > random.randint(-QUOTE_QUANTITY, QUOTE_QUANTITY)
        price = self._wait_for_offer() + (10 if is_buy else -10) * TICK_SIZE
        self._enter_order(kestrel.Side.BUY if is_buy else kestrel.Side.SELL, quantity, price,
                          time_in_force)

    def _enter_order(self, side: kestrel.Side, quantity: int, price: int,
                     time_in_force: kestrel.TimeInForce = kestrel.TimeInForce.DAY) -> None:
        self._wait_until(self._taker.is_account_ready)
        order_id = self._taker.enter_order(SYMBOL, side, quantity, price,
                                           time_in_force=time_in_force)
        self._taker.wait_for_event(kestrel.Accepted, TIMEOUT_SECONDS, order_id=order_id)

    def _wait_for_offer(self) -> int:
        """Return its price, once both quotes rest."""
        quotes = self._maker.quotes.values()
        self._wait_until(lambda: [quote.is_pending for quote in quotes] == [False, False])
        return max(quote.price for quote in quotes)

    def _get_state(self) -> str | None:
        return self._feed.get_instrument(SYMBOL).state if self._feed.is_current() else None

    def _wait_steps(self, step_count: int) -> None:
        end_time = time.monotonic() + step_count * self._step_seconds
        self._wait_until(lambda: time.monotonic() >= end_time)

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self._taker.poll_events()
            self._maker.poll_events(0.005)
            self._maker.update_quotes()
            if condition():
                return
        raise TimeoutError(f"the market of {SYMBOL} did not advance for {TIMEOUT_SECONDS} s")

    def _print_step(self, text: str) -> None:
        self._wait_steps(1)  # The position may lack the previous step's reports.
        print(f"{SYMBOL}: {text}; the market maker holds {self._maker.position}", flush=True)

    def _create_client(self, username: str, account_id: int) -> kestrel.Client:
        self._run_command("account create --balance 100000000", account_id)
        self._run_command("account set-mode", account_id, "net")
        login = self._run_command("login create", username, account_id)
        status = json.loads(subprocess.check_output(
            [self._executable, "cluster", "status", self._directory, "--json"]))
        addresses = [node["address"] for node in status["nodes"] if node["role"] == "gateway"]
        return kestrel.Client(addresses, login["username"], login["password"])

    def _run_command(self, command: str, *arguments: object) -> Any:
        return json.loads(subprocess.check_output([
            self._executable, *command.split(), *map(str, arguments), "--json",
            f"--config={self._directory}"]))


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as resources:
        market = DemoMarket(Path(sys.argv[1]), Path(sys.argv[2]), resources)
        while True:
            market.run_round()


if __name__ == "__main__":
    main()
