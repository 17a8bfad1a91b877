"""Checks the events of MarketWorkload against the market rules. See docs/market.md."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any

from .history import NEVER, History
from .market_workload import COLLAR_BPS, EVENT_PREFIX, VOLATILITY_BPS
from .protocol import DAY, MARKET_PRICE, Report, Request, decode_report
from .record import Event
from .risk_desk import UNITS_PER_DOLLAR, parse_amount

AUCTION_NAMES = {"O": "opening", "C": "closing", "H": "reopening"}
MAX_PRICE = 110 * UNITS_PER_DOLLAR


@dataclass
class Fill:
    sequence: int
    quantity: int
    price: int
    liquidity: str
    match_number: int

    @property
    def is_in_auction(self) -> bool:
        return self.liquidity in AUCTION_NAMES.values()


@dataclass
class Order:
    request: Request
    send_index: int
    ack_index: int = NEVER
    fills: list[Fill] = field(default_factory=list)
    breaks: list[Fill] = field(default_factory=list)  # Their quantities are negative.

    def list_taken_prices(self) -> list[int]:
        return [fill.price for fill in self.fills if fill.liquidity == "taker"]


@dataclass
class Action:
    arguments: Event
    start_index: int
    end_index: int = NEVER
    sequence: int = NEVER
    result: dict[str, Any] = field(default_factory=dict)


@dataclass
class SessionReports:
    account_id: int
    start_index: int
    reports: list[Report] = field(default_factory=list)


class MarketHistory:
    def __init__(self, events: list[Event]) -> None:
        self.orders: dict[int, dict[int, Order]] = defaultdict(dict)  # By account and order id.
        self.symbol_actions: dict[str, list[Action]] = defaultdict(list)
        self.credits: dict[int, list[Action]] = defaultdict(list)
        self.final_balances: dict[int, Event] = {}
        self.break_actions: dict[int, list[Action]] = defaultdict(list)  # By match number.
        self.sessions: dict[str, SessionReports] = {}
        self._actions: dict[str, Action] = {}
        for index, event in enumerate(events):
            if event["type"].startswith(EVENT_PREFIX):
                self._add_event(index, event["type"].removeprefix(EVENT_PREFIX), event)

    def list_orders(self, symbol: str) -> list[Order]:
        return [order for orders in self.orders.values() for order in orders.values()
                if order.request.symbol == symbol]

    def _add_event(self, index: int, event_type: str, event: Event) -> None:
        if event_type == "session":
            self.sessions[event["session"]] = SessionReports(event["account_ids"][0], index)
        elif event_type == "request" and event["request"]["kind"] == "enter":
            order = Order(Request(**event["request"]), index)
            self.orders[self.sessions[event["session"]].account_id][order.request.order_id] = order
        elif event_type == "report":
            report = decode_report(bytes.fromhex(event["message"]))
            session = self.sessions[event["session"]]
            session.reports.append(report)
            if report.is_ack:
                self.orders[session.account_id][report.order_id].ack_index = index
        elif event_type == "action":
            action = self._actions[event["request_id"]] = Action(event, index)
            if "symbol" in event:
                self.symbol_actions[event["symbol"]].append(action)
            elif "account_id" in event:
                self.credits[event["account_id"]].append(action)
            elif "match_number" in event:
                self.break_actions[int(event["match_number"])].append(action)
        elif event_type == "outcome":
            action = self._actions[event["request_id"]]
            action.end_index, action.sequence = index, event["sequence"]
        elif event_type == "result":
            self.symbol_actions[event["symbol"]][-1].result = event["result"]
        elif event_type == "final_balance":
            self.final_balances[event["account_id"]] = event
        elif event_type == "trades":
            for row in event["rows"]:
                order = self.orders[event["account_id"]][int(row["order_id"])]
                (order.breaks if row["liquidity"] == "broken" else order.fills).append(Fill(
                    int(row["sequence"]), int(row["quantity"]), parse_amount(row["price"]),
                    row["liquidity"], int(row["match_number"])))


def check_order(history: History, order: Order) -> None:
    request, fills, taken_prices = order.request, order.fills, order.list_taken_prices()
    quantity = sum(fill.quantity for fill in fills)
    sign = 1 if request.side == "B" else -1
    history.check_rule("fill_within_order_terms", quantity <= request.quantity and (
        request.price == MARKET_PRICE
        or all(sign * fill.price <= sign * request.price for fill in fills)), order=order)
    if request.is_post_only:
        history.check_rule("post_only_never_takes", not taken_prices, order=order)
    if request.minimum_quantity:
        history.check_rule("minimum_quantity_is_met", quantity >= request.minimum_quantity,
                           order=order)
    if request.cross != "N":
        history.check_rule("auction_order_trades_only_in_its_auction", all(
            fill.liquidity == AUCTION_NAMES[request.cross] for fill in fills), order=order)
    elif request.time_in_force != DAY:
        history.check_rule("immediate_order_never_rests", len(taken_prices) == len(fills),
                           order=order)
    if request.price == MARKET_PRICE and taken_prices:
        history.check_rule("market_order_within_collar", 10_000 * abs(
            taken_prices[-1] - taken_prices[0]) <= COLLAR_BPS * taken_prices[0], order=order)


def check_auction(history: History, orders: list[Order], action: Action, end_sequence: int) -> None:
    fills = [fill for order in orders for fill in order.fills
             if fill.is_in_auction and action.sequence < fill.sequence < end_sequence]
    history.coverage["auction_fills"] += len(fills)
    history.check_rule(
        "auction_has_its_reported_price_and_quantity",
        sum(fill.quantity for fill in fills) == 2 * action.result["auction_quantity"]
        and all(fill.price == parse_amount(action.result["auction_price"]) for fill in fills),
        action=action, fills=fills)


def check_phase(history: History, orders: list[Order], action: Action, next_action: Action,
                is_closed: bool) -> None:
    """`action` binds the orders that are both sent and acked between the two actions."""
    name = action.arguments["action"].removeprefix("instrument/")
    bound_orders = [order for order in orders if action.end_index < order.send_index
                    and order.ack_index < next_action.start_index]
    if name == "halt" or is_closed:
        history.check_rule("halted_or_closed_instrument_accepts_nothing", not bound_orders,
                           action=action, orders=bound_orders)
    for order in bound_orders:
        prices = order.list_taken_prices()
        if name == "call":
            history.check_rule("call_matches_nothing", not prices, action=action, order=order)
        elif action.arguments.get("volatility_bps") and prices:
            history.check_rule("sweep_within_volatility_band", 10_000 * (max(prices) - min(prices))
                               <= 2 * VOLATILITY_BPS * MAX_PRICE, order=order)
    if action.arguments.get("cancel_orders"):
        survivors = [order for order in orders if order.ack_index < action.end_index
                     and any(fill.sequence > next_action.sequence for fill in order.fills)]
        history.check_rule("halt_cancels_every_order", not survivors, orders=survivors)
    if name == "uncross":
        check_auction(history, orders, action, next_action.sequence)


def check_credit(history: History, market: MarketHistory, account_id: int) -> None:
    changes = [(action.sequence,
                parse_amount(action.arguments.get("amount") or action.arguments["balance"]))
               for action in market.credits[account_id]]
    fills = [(fill.sequence, -fill.quantity * fill.price)
             for order in market.orders[account_id].values() for fill in order.fills + order.breaks]
    available_amount = 0
    for sequence, change in sorted(changes + fills):
        available_amount += change
        history.check_rule("P1_auctions_stay_within_balance", available_amount >= 0,
                           account_id=account_id, sequence=sequence)
    answer = market.final_balances[account_id]
    history.check_rule("auctions_leak_no_reservation", (answer["reserved"], answer["filled"])
                       == (0, -sum(change for _, change in fills)), answer=answer)


def check_exported_breaks(history: History, market: MarketHistory, order: Order) -> None:
    expected = [(fill.match_number, -fill.quantity, fill.price) for fill in order.fills
                for action in market.break_actions.get(fill.match_number, []) if action.sequence]
    history.coverage["broken_fills"] += len(expected)
    history.check_rule("applied_break_reverses_its_fills_once", len(set(expected)) == len(expected)
                       and sorted(expected) == sorted((row.match_number, row.quantity, row.price)
                                                      for row in order.breaks), order=order)


def check_reported_breaks(history: History, market: MarketHistory, session: SessionReports) -> None:
    """Each session is a plain one, so it gets the whole day before its first answer."""
    orders = market.orders[session.account_id]
    counts: Counter[tuple[str, int, int]] = Counter()
    for report in session.reports:
        key = report.order_id, report.match_number
        counts[report.kind, *key] += 1
        if report.kind == "broken":
            history.check_rule(
                "break_is_reported_once_after_its_execution",
                counts["broken", *key] == counts["executed", *key] == 1 and any(
                    row.match_number == report.match_number
                    for row in orders[report.order_id].breaks), report=report)
    if any(report.kind == "answer" for report in session.reports):
        missing = [row for order_id, order in orders.items() for row in order.breaks
                   if not counts["broken", order_id, row.match_number]
                   and any(action.sequence and action.end_index < session.start_index
                           for action in market.break_actions[row.match_number])]
        history.check_rule("new_session_gets_every_break", not missing, missing=missing)


def check_market(history: History, events: list[Event]) -> None:
    market = MarketHistory(events)
    for symbol, actions in market.symbol_actions.items():
        orders = market.list_orders(symbol)
        for order in orders:
            if order.fills:
                check_order(history, order)
                check_exported_breaks(history, market, order)
        for previous, action, next_action in zip(actions, actions[1:], actions[2:]):
            check_phase(history, orders, action, next_action,
                        is_closed=previous.arguments.get("auction") == "closing")
    for account_id in market.final_balances:
        check_credit(history, market, account_id)
    for session in market.sessions.values():
        check_reported_breaks(history, market, session)
