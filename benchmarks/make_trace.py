#!/usr/bin/env python3
"""Writes a trace for `kestrel bench --trace`, whose volume the placement does not know.

Accounts and instruments are Zipf-distributed in a random order. The background traffic is Poisson,
with 32% day orders, 28% IOC orders, 32% cancels and 8% replaces. Each kind changes it:

  steady          The rate triples for 500 us in each 50 ms.
  open            The rate falls from 1.3 to 0.9 times its mean. About every 20 ms it is 2 to 5
                  times higher, for 50 to 500 us.
  at-limit        A third of the traffic is from 200 accounts whose balances fund 32 quotes. Each
                  enters a quote directly after it cancels one, and 5% of the quotes do not fit.
  cancel-waves    About every 100 ms, 4,000 resting orders are canceled within 0.5 ms.
  requote-waves   About every 50 ms, 4,000 requests within 0.5 ms move the quotes of 667 accounts,
                  half with replaces and half with cancels and new orders.
  hot-instrument  One instrument has 35% of the orders and a drifting price. It changes every 0.5 s.

The waves' sizes are those at 3M orders/s.
--burst-scale multiplies the duration of each burst or wave, and so its number of requests.
"""

import argparse
import heapq
import itertools
import math
import random
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

LEVEL_COUNT = 10  # Of each side.
REFERENCE_PRICE_TICKS = 10_000
RESTING_ORDERS_PER_INSTRUMENT = 40  # On average, with those that have been filled.
DEFAULT_BALANCE = 1_000_000_000
WAVE_DURATION_US = 500
WAVE_RATE_FACTOR = 8 / 3  # A wave's own rate, relative to the mean rate.
ORDER_COLUMNS = ("time_us,account_id,action,order_id,symbol,side,price,quantity,time_in_force,"
                 "original_order_id")
Key = TypeVar("Key")
# A time in microseconds, and a function that returns the other cells of the row.
Arrival = tuple[float, Callable[[], str]]


class Order(NamedTuple):
    account_id: int
    order_id: int
    symbol: str
    side: str


def draw_zipf_keys(keys: Sequence[Key]) -> Iterator[Key]:
    ranked_keys = random.sample(keys, len(keys))
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(keys) + 1)))
    while True:
        yield from random.choices(ranked_keys, cum_weights=weights, k=10_000)


def draw_arrivals(make_request: Callable[[], str],
                  get_rate: Callable[[float], float]) -> Iterator[Arrival]:
    """Yield Poisson arrivals. `get_rate` maps a time in microseconds to requests per second."""
    time_us = 0.0
    while True:
        yield time_us, make_request
        time_us += random.expovariate(get_rate(time_us) / 1e6)


def draw_waves(make_request: Callable[[], str], request_count: int, duration_us: float,
               mean_period_us: float) -> Iterator[Arrival]:
    start_us = 0.0
    while True:
        start_us += max(mean_period_us * random.uniform(0.5, 1.5), duration_us)
        for offset in sorted(random.random() for _ in range(request_count)):
            yield start_us + offset * duration_us, make_request


class TraceGenerator:
    """The state of the clients. Each `generate_` method returns the arrival streams of one kind."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.rate: float = options.rate
        self.duration_us: float = 1e6 * options.row_count / options.rate
        self.burst_scale: float = options.burst_scale
        self.wave_request_count = math.ceil(
            WAVE_RATE_FACTOR * self.rate / 1e6 * WAVE_DURATION_US * self.burst_scale)
        self.symbols = [f"S{index}" for index in range(options.instrument_count)]
        self.mid_prices = dict.fromkeys(self.symbols, REFERENCE_PRICE_TICKS)
        self.balances = dict.fromkeys(range(1, options.account_count + 1), DEFAULT_BALANCE)
        self.account_draws = draw_zipf_keys(list(self.balances))
        self.symbol_draws = draw_zipf_keys(self.symbols)
        self.last_order_ids = [0] * (options.account_count + 1)
        self.max_resting_count = RESTING_ORDERS_PER_INSTRUMENT * len(self.symbols)
        self.resting_orders: list[Order] = []

    def create_order(self, account_id: int, symbol: str, side: str) -> Order:
        self.last_order_ids[account_id] += 1
        return Order(account_id, self.last_order_ids[account_id], symbol, side)

    def format_order(self, order: Order, level: int, quantity: int, time_in_force: str = "day",
                     original: Order | None = None) -> str:
        """`level` is the number of ticks from the mid price. A negative one crosses the book."""
        ticks = self.mid_prices[order.symbol] + (-level if order.side == "buy" else level)
        return (f"{order.account_id},{'replace' if original else 'new'},{order.order_id},"
                f"{order.symbol},{order.side},{ticks / 100:.2f},{quantity},{time_in_force},"
                f"{original.order_id if original else ''}")

    def pop_resting_order(self) -> Order:
        orders, index = self.resting_orders, int(random.random() * len(self.resting_orders))
        orders[index], orders[-1] = orders[-1], orders[index]
        return orders.pop()

    def make_cancel(self) -> str:
        order = self.pop_resting_order()
        return f"{order.account_id},cancel,{order.order_id}"

    def make_background_request(self) -> str:
        draw = random.random()
        is_immediate = draw < 0.28
        original = self.pop_resting_order() if draw > 0.92 and self.resting_orders else None
        if original:
            order = self.create_order(original.account_id, original.symbol, original.side)
        elif not is_immediate and len(self.resting_orders) > self.max_resting_count:
            return self.make_cancel()
        else:
            order = self.create_order(next(self.account_draws), next(self.symbol_draws),
                                      "buy" if random.getrandbits(1) else "sell")
        level, quantity = 1 + int(random.random() * LEVEL_COUNT), 1 + random.getrandbits(1)
        if is_immediate:
            return self.format_order(order, -level, quantity, "ioc")
        self.resting_orders.append(order)
        return self.format_order(order, level, quantity, original=original)

    def draw_background_with_waves(self, make_request: Callable[[], str],
                                   mean_period_us: float) -> list[Iterator[Arrival]]:
        background_rate = max(self.rate - 1e6 * self.wave_request_count / mean_period_us,
                              self.rate / 2)
        return [draw_arrivals(self.make_background_request, lambda _: background_rate),
                draw_waves(make_request, self.wave_request_count,
                           WAVE_DURATION_US * self.burst_scale, mean_period_us)]

    def generate_steady(self) -> list[Iterator[Arrival]]:
        period_us, burst_us, factor = 50_000, 500 * self.burst_scale, 3
        base_rate = self.rate / (1 + (factor - 1) * burst_us / period_us)
        return [draw_arrivals(self.make_background_request, lambda time_us: base_rate * (
            factor if time_us % period_us >= period_us - burst_us else 1))]

    def generate_open(self) -> list[Iterator[Arrival]]:
        start_us, end_us, factor = 0.0, 0.0, 1.0

        def get_rate(time_us: float) -> float:
            nonlocal start_us, end_us, factor
            if time_us >= end_us:
                start_us = time_us + random.expovariate(1 / 20_000)
                end_us = start_us + random.uniform(50, 500) * self.burst_scale
                factor = random.uniform(2, 5)
            decay = 0.9 + 0.4 * math.exp(-5 * time_us / self.duration_us)
            return self.rate * decay * (factor if time_us >= start_us else 1)

        return [draw_arrivals(self.make_background_request, get_rate)]

    def generate_at_limit(self) -> list[Iterator[Arrival]]:
        quote_count = 32
        account_ids = list(self.balances)
        random.shuffle(account_ids)
        maker_count = min(200, len(account_ids) // 2)
        self.account_draws = draw_zipf_keys(account_ids[maker_count:])
        maker_draws = draw_zipf_keys(account_ids[:maker_count])
        for account_id in account_ids[:maker_count]:
            self.balances[account_id] = quote_count * REFERENCE_PRICE_TICKS // 100

        def generate_requests() -> Iterator[str]:
            # The quotes are buys below the background's prices, so no fill uses up a balance.
            quotes: dict[int, deque[Order]] = {key: deque() for key in account_ids[:maker_count]}
            for account_id in maker_draws:
                is_full = len(quotes[account_id]) == quote_count
                is_excess = is_full and random.random() < 0.05
                if is_full and not is_excess:
                    yield f"{account_id},cancel,{quotes[account_id].popleft().order_id}"
                order = self.create_order(account_id, next(self.symbol_draws), "buy")
                if not is_excess:
                    quotes[account_id].append(order)
                yield self.format_order(order, LEVEL_COUNT + random.randint(1, 5), 1)

        return [draw_arrivals(self.make_background_request, lambda _: self.rate * 2 / 3),
                draw_arrivals(generate_requests().__next__, lambda _: self.rate / 3)]

    def generate_cancel_waves(self) -> list[Iterator[Arrival]]:
        return self.draw_background_with_waves(
            lambda: self.make_cancel() if self.resting_orders else self.make_background_request(),
            100_000)

    def generate_requote_waves(self) -> list[Iterator[Arrival]]:
        def generate_requests() -> Iterator[str]:
            maker_count = min(max(self.wave_request_count // 6, 1), len(self.balances))
            quotes = [Order(account_id, 0, symbol, side)
                      for account_id in random.sample(list(self.balances), maker_count)
                      for symbol in itertools.islice(self.symbol_draws, 2)
                      for side in ("buy", "sell")]
            for index in itertools.cycle(range(len(quotes))):
                old = quotes[index]
                is_replace = old.order_id > 0 and old.account_id % 2 == 0
                if old.order_id > 0 and not is_replace:
                    yield f"{old.account_id},cancel,{old.order_id}"
                quotes[index] = order = self.create_order(old.account_id, old.symbol, old.side)
                # Beyond the background's prices, so that each quote is live at the next wave.
                yield self.format_order(order, LEVEL_COUNT + random.randint(1, 5), 1,
                                        original=old if is_replace else None)

        return self.draw_background_with_waves(generate_requests().__next__, 50_000)

    def generate_hot_instrument(self) -> list[Iterator[Arrival]]:
        def draw_symbols(other_draws: Iterator[str]) -> Iterator[str]:
            while True:
                hot_symbol = random.choice(self.symbols)
                for index in range(math.ceil(0.6 * self.rate / 2)):  # 60% of requests draw one.
                    if index % 2_000 == 0:
                        price = self.mid_prices[hot_symbol] + random.choice((-1, 1))
                        if abs(price - REFERENCE_PRICE_TICKS) < REFERENCE_PRICE_TICKS // 20:
                            self.mid_prices[hot_symbol] = price
                    yield hot_symbol if random.random() < 0.35 else next(other_draws)

        self.symbol_draws = draw_symbols(self.symbol_draws)
        return self.generate_steady()


KINDS = {
    "steady": TraceGenerator.generate_steady,
    "open": TraceGenerator.generate_open,
    "at-limit": TraceGenerator.generate_at_limit,
    "cancel-waves": TraceGenerator.generate_cancel_waves,
    "requote-waves": TraceGenerator.generate_requote_waves,
    "hot-instrument": TraceGenerator.generate_hot_instrument,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--kind", choices=KINDS, default="steady")
    parser.add_argument("--burst-scale", type=float, default=1)
    parser.add_argument("--rate", type=float, default=3e6, help="mean orders per second")
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument("--account-count", type=int, default=40_000)
    parser.add_argument("--instrument-count", type=int, default=600)
    parser.add_argument("--seed", type=int, help="default: random")
    options = parser.parse_args()
    random.seed(options.seed)
    generator = TraceGenerator(options)
    arrivals = heapq.merge(*KINDS[options.kind](generator), key=lambda arrival: arrival[0])
    directory = options.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "accounts.csv").write_text("account_id,balance\n" + "".join(
        f"{account_id},{balance}\n" for account_id, balance in generator.balances.items()))
    (directory / "instruments.csv").write_text("symbol,tick_size,reference_price\n" + "".join(
        f"{symbol},0.01,{REFERENCE_PRICE_TICKS // 100}\n" for symbol in generator.symbols))
    with (directory / "orders.csv").open("w") as file:
        print(ORDER_COLUMNS, file=file)
        file.writelines(f"{int(time_us)},{make_request()}\n"
                        for time_us, make_request in itertools.islice(arrivals, options.row_count))


if __name__ == "__main__":
    main()
