"""Orders of every type, on instruments that pass through halts, calls and breaks."""

import itertools
import random
import string
import threading
import time
from collections import deque
from contextlib import closing, suppress
from typing import Any

from .cluster import TIMEOUT_SECONDS, Cluster
from .protocol import IMMEDIATE_OR_CANCEL, MARKET_PRICE, Request, Tag
from .record import Recorder
from .risk_desk import UNITS_PER_DOLLAR, RiskDesk
from .session import Login, Session

EVENT_PREFIX = "market_"
ACCOUNT_COUNT = 3
COLLAR_BPS = 150
VOLATILITY_BPS = 100
BAND = {"lower_band": "90", "upper_band": "110"}

Step = tuple[str, dict[str, Any]]


class MarketWorkload:
    """Has its own accounts and instruments, and its own event types in the record."""

    def __init__(self, cluster: Cluster, recorder: Recorder, addresses: list[str],
                 engine_count: int) -> None:
        self._recorder = recorder.add_prefix(EVENT_PREFIX)
        self._desk = RiskDesk(cluster, self._recorder)
        self._addresses = addresses
        self._match_numbers: deque[int] = deque(maxlen=10)  # The newest live ones.
        prefix = "".join(random.choices(string.ascii_uppercase, k=3))
        self.symbols = [f"AM{prefix}{engine_id}" for engine_id in range(engine_count)]
        for engine_id, symbol in enumerate(self.symbols):
            self._desk.apply_action("instrument/add", symbol=symbol, tick_size="1",
                                    reference_price="100", engine=engine_id, **BAND)
            result = self._desk.apply_action("instrument/set-rules", symbol=symbol,
                                             market_collar_bps=COLLAR_BPS)
        self._start_sequence = int(result["sequence"])
        self.logins = []
        first_id = random.randrange(10**8, 10**9 - ACCOUNT_COUNT)
        for index, account_id in enumerate(range(first_id, first_id + ACCOUNT_COUNT)):
            self._desk.apply_action("account/create", account_id=account_id, balance="10000")
            result = self._desk.apply_action("login/create", username=f"{prefix}M{index:02}",
                                             account_ids=[account_id])
            self.logins.append(Login(result["username"], result["password"], [account_id]))

    def run_trader(self, login: Login, seed: float, stop_event: threading.Event) -> None:
        generator = random.Random(seed)
        order_ids = itertools.count(1)
        while not stop_event.wait(0.05):
            session = Session(self._recorder, login, generator.choice(self._addresses))
            end_time = time.monotonic() + generator.uniform(0.5, 4)
            with suppress(OSError), closing(session):
                session.connect()
                while time.monotonic() < end_time and not stop_event.wait(0.02):
                    self._match_numbers.extend([
                        report.match_number for report in session.receive_reports(0)
                        if report.kind == "executed" and not report.is_restated])
                    session.send_requests([self._make_request(next(order_ids), generator)])

    def run_phases(self, symbol: str, seed: float, stop_event: threading.Event) -> None:
        """Each scenario starts and ends in continuous trading."""
        generator = random.Random(seed)
        reopening: list[Step] = [("call", {}), ("uncross", {})]
        scenarios: list[list[Step]] = [
            [("halt", {"cancel_orders": True}), ("resume", {})],
            [("halt", {}), *reopening],
            [("call", {"auction": "opening"}), ("uncross", {})],
            [("call", {"auction": "closing"}), ("uncross", {}), ("set-bands", BAND), *reopening],
            [("set-rules", {"volatility_bps": VOLATILITY_BPS, "volatility_call_ms": 50}),
             ("set-rules", {"volatility_bps": 0}), *reopening]]
        generator.shuffle(scenarios)
        for steps in itertools.cycle(scenarios):
            for login in self.logins:
                self._desk.apply_action("account/deposit", account_id=login.account_ids[0],
                                        amount="2000")
            if stop_event.wait(generator.uniform(0.5, 1.5)):
                return
            for name, arguments in steps:
                result = self._desk.apply_action(f"instrument/{name}", symbol=symbol, **arguments)
                self._recorder.add_event("result", symbol=symbol, result=result)
                stop_event.wait(generator.uniform(0, 0.8))

    def run_breaks(self, seed: float, stop_event: threading.Event) -> None:
        """Break recent matches, some of which are broken already."""
        generator = random.Random(seed)
        while not stop_event.wait(generator.uniform(0, 1)):
            if self._match_numbers:
                self._desk.run_action("trades/break", reason="audit",
                                      match_number=str(generator.choice(self._match_numbers)))

    def settle_accounts(self) -> None:
        """Cancel every order, and record each account's final answer and its trades."""
        for symbol in self.symbols:
            self._desk.apply_action("instrument/halt", symbol=symbol, cancel_orders=True)
        for login in self.logins:
            self._recorder.add_event("final_balance", account_id=login.account_ids[0],
                                     **self._fetch_final_balance(login))
            self._desk.export_trades(login.account_ids[0], self._start_sequence)

    def _fetch_final_balance(self, login: Login) -> dict[str, int]:
        """Wait until nothing is reserved. After the timeout, the checks report what is."""
        answer = {"reserved": -1, "filled": -1}
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while answer["reserved"] != 0 and time.monotonic() < deadline:
            session = Session(self._recorder, login, self._addresses[0])
            with suppress(OSError), closing(session):
                session.connect()
                while answer["reserved"] != 0 and time.monotonic() < deadline:
                    session.send_requests([Request("balance", 0)])
                    for report in session.receive_reports(1):
                        if Tag.RESERVED in report.options:
                            answer = {"reserved": report.options[Tag.RESERVED],
                                      "filled": report.options[Tag.FILLED]}
            time.sleep(0.05)
        return answer

    def _make_request(self, order_id: int, generator: random.Random) -> Request:
        weights = {"limit": 40, "post_only": 15, "minimum": 10, "fill_or_kill": 10, "market": 10,
                   "auction": 15, "mass_cancel": 3}
        [kind] = generator.choices(list(weights), list(weights.values()))
        symbol, side = generator.choice(self.symbols), generator.choice("BS")
        if kind == "mass_cancel":
            return Request(kind, 0, order_id, symbol=symbol)
        offset = generator.randint(-5, 2 if kind == "limit" else 4)
        order = Request("enter", 0, order_id, 0, symbol, side, generator.randint(2, 6),
                        (100 + (offset if side == "B" else -offset)) * UNITS_PER_DOLLAR,
                        is_post_only=kind == "post_only")
        if kind in ("minimum", "fill_or_kill"):
            order.time_in_force = IMMEDIATE_OR_CANCEL
            order.minimum_quantity = (order.quantity if kind == "fill_or_kill"
                                      else generator.randint(2, order.quantity))
        elif kind == "auction":
            order.cross = generator.choice("OCH")
        if kind == "market" or (kind == "auction" and generator.random() < 0.3):
            order.price = MARKET_PRICE
        return order
