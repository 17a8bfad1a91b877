"""Traders that keep their accounts at the limit while their sessions race one another."""

import itertools
import random
import string
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace

from .cluster import TIMEOUT_SECONDS
from .protocol import DAY, IMMEDIATE_OR_CANCEL, Report, Request, Tag, get_engine_id
from .record import Recorder
from .risk_desk import UNITS_PER_DOLLAR, WIDE_BAND, RiskDesk, format_amount
from .session import Login, Numbering, Session

INITIAL_BALANCE = 10_000 * UNITS_PER_DOLLAR
REFERENCE_PRICE = 100 * UNITS_PER_DOLLAR


@dataclass
class AccountState:
    """What one session knows of one account. Only the workload reads it; no check does."""

    account_id: int
    account_index: int
    orders: dict[int, Request] = field(default_factory=dict)
    live_execution_counts: Counter[int] = field(default_factory=Counter)
    fence_cursor: Counter[int] | None = None
    available_amount: int = 0


class Workload:
    """Creates its own accounts and instruments, so other traffic cannot affect the checks."""

    def __init__(self, desk: RiskDesk, recorder: Recorder, addresses: list[str],
                 engine_count: int, pair_count: int) -> None:
        self._recorder = recorder
        self._addresses = addresses
        prefix = "".join(random.choices(string.ascii_uppercase, k=3))
        first_id = random.randrange(10**9, 4 * 10**9)
        self.account_ids = list(range(first_id, first_id + 2 * pair_count + 1))
        self.symbols = [f"AU{prefix}{engine_id}" for engine_id in range(engine_count)]
        self._order_ids = {account_id: itertools.count(1) for account_id in self.account_ids}
        self._cursors = {account_id: Counter[int]() for account_id in self.account_ids}
        self._last_orders: dict[int, Request] = {}
        self.net_account_ids = self.account_ids[:2]
        self.firm_name = f"AUDIT-{first_id}"
        recorder.add_event("setup", account_ids=self.account_ids, balance=INITIAL_BALANCE,
                           symbols=self.symbols, net_account_ids=self.net_account_ids)
        desk.apply_action("firm/create", name=self.firm_name)
        for engine_id, symbol in enumerate(self.symbols):
            result = desk.apply_action("instrument/add", symbol=symbol, tick_size="0.0001",
                                       reference_price="100", engine=engine_id, **WIDE_BAND)
        self.start_sequence = int(result["sequence"])
        for account_id in self.account_ids:
            desk.apply_action("account/create", account_id=account_id, firm=self.firm_name,
                              balance=format_amount(INITIAL_BALANCE))
        for account_id in self.net_account_ids:
            desk.apply_action("account/set-mode", account_id=account_id, mode="net")
        usernames = (f"{prefix}{index:03}" for index in itertools.count())

        def create_login(*account_ids: int) -> Login:
            result = desk.apply_action("login/create", username=next(usernames),
                                       account_ids=account_ids)
            return Login(result["username"], result["password"], list(account_ids))

        # A two-account session stays connected, and sending, after one of its accounts has moved.
        self.login_groups = [
            [create_login(first), create_login(first + 1), create_login(first, first + 1)]
            for first in self.account_ids[:-1:2]]
        # No other session takes this account, so only a gateway can end its session.
        self.idle_login = create_login(self.account_ids[-1])

    def run_sessions(self, logins: list[Login], seed: float, stop_event: threading.Event) -> None:
        generator = random.Random(seed)
        runs = [generator.randrange(1, 10**9) for _ in range(2)]
        numbers = itertools.count(1)
        with ThreadPoolExecutor(16) as executor:
            futures = []
            while not stop_event.wait(generator.uniform(0.05, 1.2)):
                for _ in range(generator.choice([1, 1, 2])):
                    numbering = Numbering()
                    if generator.random() < 0.6:
                        [run] = generator.choices(runs, [4, 1])
                        numbering = Numbering(run, next(numbers), generator.random() < 0.3)
                    futures.append(executor.submit(
                        self._run_session, generator.choice(logins), numbering,
                        random.Random(generator.random()), stop_event))
                if generator.random() < 0.3:
                    futures.append(executor.submit(self._abandon_login, generator.choice(logins),
                                                   random.Random(generator.random())))
            for future in futures:
                future.result()

    def settle_account(self, login: Login) -> None:
        """Restate the account, cancel its orders, and probe its exact limit, at each gateway."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for address in self._addresses:
            order_ids: list[int] = []  # Stays empty after a timeout, which the checker reports.
            while not order_ids and time.monotonic() < deadline:
                with suppress(OSError), closing(Session(self._recorder, login, address)) as session:
                    order_ids = self._probe_limit(session, login.account_ids[0])
                time.sleep(0 if order_ids else 0.2)
            self._recorder.add_event("probe", account_id=login.account_ids[0], address=address,
                                     order_ids=order_ids)

    def _probe_limit(self, session: Session, account_id: int) -> list[int]:
        deadline = time.monotonic() + 10
        order_ids = self._order_ids[account_id]

        def fetch_reply(request: Request) -> Report:
            session.send_requests([request])
            while time.monotonic() < deadline:
                for report in session.receive_reports(0.1):
                    if (report.order_id == request.order_id if request.order_id
                            else report.kind == "answer"):
                        return report
            raise TimeoutError(f"no reply to {request}")

        session.connect()
        fetch_reply(Request("restate", 0, cursor=[0]))
        session.send_requests([Request("mass_cancel", 0, next(order_ids))])
        while (options := fetch_reply(Request("balance", 0)).options).get(Tag.RESERVED) != 0:
            time.sleep(0.05)
        # These buys are below every sell of the workload, so they rest.
        price = 50 * UNITS_PER_DOLLAR
        quantity, remainder = divmod(compute_buying_power(options), price)
        orders = [Request("enter", 0, next(order_ids), 0, self.symbols[0], "B", *terms)
                  for terms in [(quantity, price), (1, remainder), (1, 1)] if min(terms) > 0]
        if any(fetch_reply(order).reason >= 0x100 for order in orders):
            raise ConnectionError("the gateway is temporarily unavailable")
        return [order.order_id for order in orders]

    def _abandon_login(self, login: Login, generator: random.Random) -> None:
        """Close a plain login with an early order, without reading its answer."""
        address = generator.choice(self._addresses)
        with suppress(OSError), closing(Session(self._recorder, login, address)) as session:
            session.connect()
            session.send_requests(
                [self._make_order(AccountState(login.account_ids[0], 0), generator)])
            time.sleep(generator.choice([0, 0.001, 0.1]))

    def _run_session(self, login: Login, numbering: Numbering, generator: random.Random,
                     stop_event: threading.Event) -> None:
        if numbering.run != 0 and generator.random() < 0.2:
            stop_event.wait(generator.uniform(0, 2))  # Higher numbers overtake it.
        states = [AccountState(account_id, index)
                  for index, account_id in enumerate(login.account_ids)]
        end_time = time.monotonic() + generator.uniform(0.5, 8)
        address = generator.choice(self._addresses)
        session = Session(self._recorder, login, address, numbering)
        with suppress(OSError), closing(session):
            session.connect()
            is_plain = generator.random() < 0.15
            for state in states:
                session.send_requests(self._make_recovery_requests(state, is_plain, generator))
                if generator.random() < 0.5:
                    session.send_requests([self._make_order(state, generator)])
            session.record_flush()
            unread_sequence = 1
            while time.monotonic() < end_time and not stop_event.wait(generator.uniform(0, 0.02)):
                reports = session.receive_reports(0)
                for sequence, report in enumerate(reports, session.next_sequence - len(reports)):
                    if sequence == unread_sequence:
                        unread_sequence += 1
                        self._on_report(states[report.account_index], report)
                state = generator.choice(states)
                if is_plain or state.fence_cursor is not None or generator.random() < 0.1:
                    session.send_requests(self._make_requests(state, generator))
                if session.name and generator.random() < 0.01:
                    session.connect(max(1, unread_sequence - generator.randrange(20)))

    def _make_recovery_requests(self, state: AccountState, is_plain: bool,
                                generator: random.Random) -> list[Request]:
        """A plain client uses no extension to recover, so it has no execution cursor."""
        cursor = self._cursors[state.account_id]
        counts = [cursor[engine_id] for engine_id in range(len(self.symbols))]
        query = Request("query" if is_plain else "restate", state.account_index, cursor=counts,
                        has_balance_query=generator.random() < 0.5)
        return [query, *self._make_resend(state)]

    def _make_resend(self, state: AccountState) -> list[Request]:
        """Repeat the account's latest order, which another session may have sent."""
        order = self._last_orders.get(state.account_id)
        return [replace(order, account_index=state.account_index)] if order else []

    def _on_report(self, state: AccountState, report: Report) -> None:
        if report.is_ack:
            state.orders.pop(report.original_id, None)
            state.orders[report.order_id] = Request(
                "enter", state.account_index, report.order_id, 0, report.symbol, report.side,
                report.quantity, report.price)
        elif report.is_end_marker:
            state.fence_cursor = Counter(report.cursor)
        elif Tag.BALANCE in report.options:
            state.available_amount = compute_buying_power(report.options)
        elif report.kind == "modified":
            if order := state.orders.get(report.order_id):
                state.orders[order.order_id] = replace(order, quantity=report.quantity)
        elif report.kind not in ("answer", "mass_cancel") and not report.is_restated:
            if report.kind == "executed":
                state.live_execution_counts[get_engine_id(report.match_number)] += 1
            order = state.orders.pop(report.order_id, None)
            if order and report.kind != "rejected" and order.quantity > report.quantity:
                state.orders[order.order_id] = replace(order,
                                                       quantity=order.quantity - report.quantity)
        if state.fence_cursor is not None:
            self._cursors[state.account_id] = state.fence_cursor + state.live_execution_counts

    def _make_order(self, state: AccountState, generator: random.Random) -> Request:
        side = generator.choice("BS")
        return Request("enter", state.account_index, next(self._order_ids[state.account_id]), 0,
                       generator.choice(self.symbols), side, *draw_terms(side, generator))

    def _make_requests(self, state: AccountState, generator: random.Random) -> list[Request]:
        weights = {"enter": 22, "burst": 3, "limit": 6, "cancel": 27, "replace": 18, "resend": 4,
                   "modify": 5, "balance": 20, "mass_cancel": 0.3}
        [kind] = generator.choices(list(weights), list(weights.values()))
        index = state.account_index
        order_ids = self._order_ids[state.account_id]
        if kind == "balance":
            return [Request(kind, index)]
        if kind == "resend":
            return self._make_resend(state)
        if kind == "mass_cancel":
            return [Request(kind, index, next(order_ids), symbol=generator.choice(self.symbols))]
        if kind in ("cancel", "replace", "modify") and state.orders:
            original = generator.choice(list(state.orders.values()))
            if kind == "modify":
                return [Request(kind, index, original_id=original.order_id, side=original.side,
                                quantity=generator.randint(1, 3))]
            if kind == "cancel":
                quantity = generator.choice([0, 0, 0, original.quantity // 2])
                return [Request(kind, index, original_id=original.order_id, quantity=quantity)]
            orders = [Request(kind, index, next(order_ids), original.order_id, original.symbol,
                              original.side, *draw_terms(original.side, generator))]
        else:
            orders = [self._make_order(state, generator)
                      for _ in range(12 if kind == "burst" else 1)]
            if kind == "limit" and state.available_amount > 0:
                # Within a few units of the available amount, on either side of it.
                order = orders[0]
                order.side, order.quantity = "B", state.available_amount // REFERENCE_PRICE + 1
                order.price = state.available_amount // order.quantity + generator.randrange(2)
            state.orders.update((order.order_id, order) for order in orders)
        self._last_orders[state.account_id] = orders[-1]
        return orders


def compute_buying_power(options: dict[int, int]) -> int:
    gross_exposure = options[Tag.FILLED] + options[Tag.RESERVED]
    return options[Tag.BALANCE] - options.get(Tag.BUY_EXPOSURE, gross_exposure)


def draw_terms(side: str, generator: random.Random) -> tuple[int, int, str]:
    """Return a quantity, price and time in force. One order in six crosses the whole book."""
    is_aggressive = generator.random() < 1 / 6
    offset = (9 if is_aggressive else -generator.randint(1, 8)) * UNITS_PER_DOLLAR
    time_in_force = generator.choice([DAY, IMMEDIATE_OR_CANCEL]) if is_aggressive else DAY
    price = REFERENCE_PRICE + (offset if side == "B" else -offset)
    return generator.randint(1, 6), price, time_in_force
