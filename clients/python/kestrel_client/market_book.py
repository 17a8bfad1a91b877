"""The displayed orders of one engine's instruments, as its ITCH messages describe them."""

import collections
import dataclasses
import heapq
from typing import NamedTuple

from . import itch
from .errors import DecodeError

MAX_TRADE_COUNT = 32


class Level(NamedTuple):
    price: int
    quantity: int
    order_count: int


class Trade(NamedTuple):
    match_number: int
    timestamp: int
    quantity: int
    price: int


class _AuctionTrade(Trade):
    """An auction's total. The feed does not say how much of it a break voids, so it stays."""

    __slots__ = ()


@dataclasses.dataclass(slots=True)
class BookOrder:
    symbol: str
    side: str  # B or S.
    quantity: int
    price: int


class BookInstrument:
    """`state` is that of itch.TradingAction. `trades` has the newest first; a snapshot has none."""

    def __init__(self, symbol: str) -> None:
        self.symbol = symbol
        self.state = "H"
        self.reason = ""
        self.trades: collections.deque[Trade] = collections.deque(maxlen=MAX_TRADE_COUNT)
        self._levels: dict[str, dict[int, Level]] = {"B": {}, "S": {}}

    @property
    def best_bid(self) -> Level | None:
        return max(self._levels["B"].values(), default=None)

    @property
    def best_offer(self) -> Level | None:
        return min(self._levels["S"].values(), default=None)

    def list_bids(self, max_count: int = 10) -> list[Level]:
        """Return the best levels, the best first."""
        return heapq.nlargest(max_count, self._levels["B"].values())

    def list_offers(self, max_count: int = 10) -> list[Level]:
        return heapq.nsmallest(max_count, self._levels["S"].values())

    def change_level(self, order: BookOrder, quantity: int, order_count: int) -> None:
        levels = self._levels[order.side]
        if old_level := levels.pop(order.price, None):
            quantity += old_level.quantity
            order_count += old_level.order_count
        if order_count:
            levels[order.price] = Level(order.price, quantity, order_count)


class MarketBook:
    def __init__(self) -> None:
        self.instruments: dict[str, BookInstrument] = {}  # By symbol.
        self.orders: dict[int, BookOrder] = {}  # By reference. At one price the lower has priority.
        self.system_code = ""  # Of the last itch.SystemEvent; Q while the market is open.
        self._located: dict[int, BookInstrument] = {}

    def get_symbol(self, locate: int) -> str:
        return self._located[locate].symbol

    def apply_message(self, message: itch.Message) -> None:
        """Raise DecodeError if `message` contradicts the book, which is then invalid."""
        try:
            self._apply_message(message)
        except KeyError:
            raise DecodeError(f"{message} contradicts the book") from None

    def _apply_message(self, message: itch.Message) -> None:
        match message:
            case itch.AddOrder():
                self._add_order(message.order_reference, BookOrder(
                    message.symbol, message.side, message.quantity, message.price))
            case itch.OrderDelete():
                self._reduce_order(message.order_reference)
            case itch.OrderExecuted():
                order = self._reduce_order(message.order_reference, message.quantity)
                self._add_trade(message, order.price)
            case itch.OrderReplace():
                order = self._reduce_order(message.original_reference)
                self._add_order(message.order_reference, BookOrder(
                    order.symbol, order.side, message.quantity, message.price))
            case itch.OrderCancel():
                self._reduce_order(message.order_reference, message.quantity)
            case itch.OrderExecutedWithPrice():
                self._reduce_order(message.order_reference, message.quantity)
                if message.printable == "Y":
                    self._add_trade(message, message.price)
            case itch.CrossTrade() if message.quantity:
                self._add_trade(message, message.price)
            case itch.BrokenTrade():
                trades = self._located[message.locate].trades
                for trade in [old for old in trades if old.match_number == message.match_number]:
                    if not isinstance(trade, _AuctionTrade):
                        trades.remove(trade)
            case itch.TradingAction():
                instrument = self._located[message.locate]
                instrument.state, instrument.reason = message.state, message.reason
            case itch.Directory():
                self._located[message.locate] = self.instruments.setdefault(
                    message.symbol, BookInstrument(message.symbol))
            case itch.SystemEvent():
                self.system_code = message.code

    def _add_order(self, reference: int, order: BookOrder) -> None:
        if reference in self.orders:
            raise DecodeError(f"order {reference} is already in the book")
        self.instruments[order.symbol].change_level(order, order.quantity, 1)
        self.orders[reference] = order

    def _reduce_order(self, reference: int, quantity: int | None = None) -> BookOrder:
        order = self.orders[reference]
        quantity = order.quantity if quantity is None else quantity
        if quantity > order.quantity:
            raise DecodeError(f"order {reference} has {order.quantity} shares, not {quantity}")
        order.quantity -= quantity
        self.instruments[order.symbol].change_level(order, -quantity, 0 if order.quantity else -1)
        if not order.quantity:
            del self.orders[reference]
        return order

    def _add_trade(
        self, message: itch.OrderExecuted | itch.OrderExecutedWithPrice | itch.CrossTrade,
        price: int,
    ) -> None:
        trade_type = _AuctionTrade if isinstance(message, itch.CrossTrade) else Trade
        self._located[message.locate].trades.appendleft(
            trade_type(message.match_number, message.timestamp, message.quantity, price))
