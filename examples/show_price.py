"""Waits until SYMBOL has a resting order, and prints its best prices from the market data feed.

Usage: kestrel market feeds --json | show_price.py SYMBOL
"""

import json
import sys

import kestrel_client as kestrel

symbol, = sys.argv[1:]

with kestrel.MarketDataClient(json.load(sys.stdin)["feeds"]) as market:
    instrument = market.get_instrument(symbol)
    while not (instrument.best_bid or instrument.best_offer):
        market.poll_events(timeout=1.0)
        market.wait_until_current()
        instrument = market.get_instrument(symbol)
    for side_name, level in ("bid", instrument.best_bid), ("offer", instrument.best_offer):
        if level:
            print(f"{side_name} {level.quantity} at {kestrel.format_price(level.price)}")
