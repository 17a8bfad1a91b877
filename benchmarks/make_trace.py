#!/usr/bin/env python3
"""Writes a trace for `kestrel bench --trace`, whose volume the placement does not know.

Accounts and instruments are Zipf-distributed in a random order. Arrivals are Poisson, at three
times the rate for 500 us in each 50 ms. The mix is 32% day orders, 28% IOC orders, 32% cancels and
8% replaces.
"""

import argparse
import itertools
import random
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeVar

BURST_PERIOD_US = 50_000
BURST_DURATION_US = 500
BURST_FACTOR = 3
LEVEL_COUNT = 10  # Of each side.
RESTING_ORDERS_PER_INSTRUMENT = 40  # On average, with those that have been filled.
ORDER_COLUMNS = ("time_us,account_id,action,order_id,symbol,side,price,quantity,time_in_force,"
                 "original_order_id")
Key = TypeVar("Key")


def draw_zipf_keys(keys: Sequence[Key]) -> Iterator[Key]:
    ranked_keys = random.sample(keys, len(keys))
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(keys) + 1)))
    while True:
        yield from random.choices(ranked_keys, cum_weights=weights, k=10_000)


def draw_times_us(rate: float) -> Iterator[int]:
    base_rate = rate / 1e6 / (1 + (BURST_FACTOR - 1) * BURST_DURATION_US / BURST_PERIOD_US)
    time_us = 0.0
    while True:
        yield int(time_us)
        is_in_burst = time_us % BURST_PERIOD_US >= BURST_PERIOD_US - BURST_DURATION_US
        time_us += random.expovariate(base_rate * (BURST_FACTOR if is_in_burst else 1))


def generate_rows(rate: float, account_count: int, symbols: list[str]) -> Iterator[str]:
    prices = {side: [f"{100 + sign * level / 100:.2f}" for level in range(1, LEVEL_COUNT + 1)]
              for side, sign in (("buy", -1), ("sell", 1))}
    account_ids, symbol_draws = draw_zipf_keys(range(1, account_count + 1)), draw_zipf_keys(symbols)
    last_order_ids = [0] * (account_count + 1)
    max_resting_count = RESTING_ORDERS_PER_INSTRUMENT * len(symbols)
    resting_orders: list[tuple[int, int, str, str]] = []
    for time_us in draw_times_us(rate):
        draw = random.random()
        original_id: int | str = ""
        is_immediate = draw < 0.28
        is_replace = draw > 0.92 and bool(resting_orders)
        if is_replace or (not is_immediate and len(resting_orders) > max_resting_count):
            index = random.randrange(len(resting_orders))
            resting_orders[index], resting_orders[-1] = resting_orders[-1], resting_orders[index]
            account_id, original_id, symbol, side = resting_orders.pop()
            if not is_replace:
                yield f"{time_us},{account_id},cancel,{original_id}\n"
                continue
        else:
            account_id, symbol = next(account_ids), next(symbol_draws)
            side = "buy" if random.random() < 0.5 else "sell"
        last_order_ids[account_id] = order_id = last_order_ids[account_id] + 1
        if not is_immediate:
            resting_orders.append((account_id, order_id, symbol, side))
        price_side = ("sell" if side == "buy" else "buy") if is_immediate else side
        yield (f"{time_us},{account_id},{'replace' if is_replace else 'new'},{order_id},{symbol},"
               f"{side},{random.choice(prices[price_side])},{1 + random.getrandbits(1)},"
               f"{'ioc' if is_immediate else 'day'},{original_id}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--rate", type=float, default=3e6, help="mean orders per second")
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument("--account-count", type=int, default=40_000)
    parser.add_argument("--instrument-count", type=int, default=600)
    parser.add_argument("--seed", type=int, help="default: random")
    options = parser.parse_args()
    random.seed(options.seed)
    symbols = [f"S{index}" for index in range(options.instrument_count)]
    directory = options.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "accounts.csv").write_text("account_id,balance\n" + "".join(
        f"{index + 1},1000000000\n" for index in range(options.account_count)))
    (directory / "instruments.csv").write_text("symbol,tick_size,reference_price\n" + "".join(
        f"{symbol},0.01,100\n" for symbol in symbols))
    with (directory / "orders.csv").open("w") as file:
        print(ORDER_COLUMNS, file=file)
        rows = generate_rows(options.rate, options.account_count, symbols)
        file.writelines(itertools.islice(rows, options.row_count))


if __name__ == "__main__":
    main()
