"""Quotes one instrument post-only, around the feed's last trade, until it is interrupted.

Usage: market_maker.py FEEDS_JSON USERNAME PASSWORD SYMBOL TICK FIRST_PRICE HOST:PORT...
FEEDS_JSON has the output of `kestrel market feeds --json`. The account trades nothing else.
"""

import contextlib
import json
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import kestrel_client as kestrel

QUOTE_QUANTITY = 100
HALF_SPREAD_TICKS = 2
MAX_POSITION = 2000
REJECT_BACKOFF_SECONDS = 0.1


@dataclass
class Quote:
    side: kestrel.Side
    price: int
    open_quantity: int
    is_pending: bool = True  # Its order or its cancel has no answer yet.


@dataclass(frozen=True)
class Fill:
    order_id: int
    signed_quantity: int  # Negative for a sell.
    price: int


class MarketMaker:
    """`quotes` and `fills` follow the reports, so they stay exact through every failover."""

    def __init__(self, client: kestrel.Client, market: kestrel.MarketDataClient, symbol: str,
                 tick_size: int, first_price: int) -> None:
        self.quotes: dict[int, Quote] = {}  # By order id.
        self.fills: dict[tuple[int, bool], Fill] = {}  # By match number, and whether it is a buy.
        self.position = 0
        self._client = client
        self._market = market
        self._symbol = symbol
        self._tick_size = tick_size
        self._fair_price = first_price
        self._resume_time = 0.0

    def poll_events(self, timeout: float) -> None:
        self._market.poll_events()
        for event in self._client.poll_events(timeout):
            self._apply_event(event)

    def update_quotes(self) -> None:
        """Cancel each quote that is off its target price, and quote each side that has none."""
        if not self._client.is_account_ready():
            return
        target_prices = self._compute_target_prices()
        for order_id, quote in self.quotes.items():
            if not quote.is_pending and quote.price != target_prices.get(quote.side):
                quote.is_pending = True
                self._client.cancel_order(order_id)
        quoted_sides = {quote.side for quote in self.quotes.values()}
        for side, price in target_prices.items():
            if side not in quoted_sides and time.monotonic() >= self._resume_time:
                order_id = self._client.enter_order(self._symbol, side, QUOTE_QUANTITY, price,
                                                    is_post_only=True)
                self.quotes[order_id] = Quote(side, price, QUOTE_QUANTITY)

    def _compute_target_prices(self) -> dict[kestrel.Side, int]:
        """Return no price while the feed is not current, or the instrument is halted or closed."""
        try:
            instrument = self._market.get_instrument(self._symbol)
        except kestrel.NotReadyError:
            return {}
        if instrument.state == "H":
            return {}
        if instrument.trades:
            self._fair_price = instrument.trades[0].price
        bid = self._fair_price - HALF_SPREAD_TICKS * self._tick_size
        offer = self._fair_price + HALF_SPREAD_TICKS * self._tick_size
        prices = {}
        if self.position < MAX_POSITION:
            best_offer = instrument.best_offer
            prices[kestrel.Side.BUY] = min(bid, best_offer.price - self._tick_size
                                           if best_offer else bid)
        if self.position > -MAX_POSITION:
            best_bid = instrument.best_bid
            prices[kestrel.Side.SELL] = max(offer, best_bid.price + self._tick_size
                                            if best_bid else offer)
        return prices

    def _apply_event(self, event: kestrel.Event) -> None:
        match event:
            case kestrel.Accepted():
                self.quotes[event.order_id].is_pending = False
            case kestrel.Executed():
                self._add_fill(event)
            case kestrel.BrokenTrade():
                if fill := self.fills.pop((event.match_number, event.order_side == "B"), None):
                    self.position -= fill.signed_quantity
            case kestrel.Canceled():
                self._reduce_quote(event.order_id, event.quantity)
            case kestrel.Rejected():
                self.quotes.pop(event.order_id, None)
                self._resume_time = time.monotonic() + REJECT_BACKOFF_SECONDS
            case kestrel.OrderResolution():  # A new session says what has become of each order.
                self.quotes.pop(event.order_id, None)
                if order := event.restated_order:
                    self.quotes[event.order_id] = Quote(kestrel.Side(order.side), order.price,
                                                        event.open_quantity, is_pending=False)

    def _add_fill(self, report: kestrel.Executed) -> None:
        # A restated execution names its side, and a resolution then gives the open quantity.
        is_buy = (report.order_side or self.quotes[report.order_id].side) == kestrel.Side.BUY
        fill = Fill(report.order_id, report.quantity if is_buy else -report.quantity, report.price)
        self.fills[report.match_number, is_buy] = fill
        self.position += fill.signed_quantity
        if not report.is_restated:
            self._reduce_quote(report.order_id, report.quantity)

    def _reduce_quote(self, order_id: int, quantity: int) -> None:
        self.quotes[order_id].open_quantity -= quantity
        if self.quotes[order_id].open_quantity == 0:
            del self.quotes[order_id]


def main() -> None:
    if len(sys.argv) < 8:
        sys.exit(__doc__)
    feeds_path, username, password, symbol, tick, first_price, *gateway_addresses = sys.argv[1:]
    with (kestrel.MarketDataClient(json.loads(Path(feeds_path).read_text())["feeds"]) as market,
          kestrel.Client(gateway_addresses, username, password) as client):
        maker = MarketMaker(client, market, symbol, kestrel.parse_price(tick),
                            kestrel.parse_price(first_price))
        with contextlib.suppress(KeyboardInterrupt):
            while True:
                maker.poll_events(timeout=0.01)
                maker.update_quotes()
        client.cancel_orders(symbol)
    print(f"{len(maker.fills)} fills, position {maker.position}")


if __name__ == "__main__":
    main()
