"""Applications of the Python client that keep their own record of orders and executions."""

import collections
import concurrent.futures
import threading

from kestrel_client import (
    Accepted, AccountReady, Canceled, Client, Executed, OrderResolution, RecoveryOutcome, Rejected,
    RejectReason, ResolvedState, SessionConfig, Side, parse_price,
)

from .session import LARGE_ACCOUNT_IDS, PRICE, SYMBOLS, get_credentials, open_session
from .waiting import TIMEOUT_SECONDS, Deadline, wait_until

LOAD_SYMBOLS = ["SYM006", "SYM007"]  # One at each engine; other sessions do not trade them.
# An order expires if it waits over a second for its group.
TEMPORARY_REASONS = {RejectReason.UNAVAILABLE, RejectReason.STREAM_GAP, RejectReason.OVERLOADED,
                     RejectReason.EXPIRED}


class Trader:
    """Enters affordable day orders and never cancels them."""

    def __init__(self, cluster, account_id, gateway_index=0):
        self.client = Client(cluster.gateway_addresses, *get_credentials(cluster, account_id),
                             config=SessionConfig(silence_timeout=1, login_timeout=TIMEOUT_SECONDS))
        self.unanswered_ids = set()
        self.accepted_ids = set()
        self.executions = {}  # By match number.
        self.rejects = []
        self._orders = {}  # (quantity, price) by order id.
        self._cluster = cluster
        self._account_id = account_id
        self.move_to_gateway(gateway_index)

    def move_to_gateway(self, gateway_index):
        self.client.move_to_gateway(gateway_index)
        self.client.wait_until_ready(TIMEOUT_SECONDS)
        self.process_events()

    def send_order(self, quantity, side=Side.BUY, symbol=SYMBOLS[0], price=PRICE):
        order_id = self.client.enter_order(symbol, side, quantity, price)
        self._orders[order_id] = quantity, price
        self.unanswered_ids.add(order_id)
        return order_id

    def process_events(self):
        for event in self.client.poll_events(0.001):
            match event:
                case OrderResolution(state=ResolvedState.NOT_LIVE):
                    assert event.order_id not in self.accepted_ids, "an acked order was lost"
                    self.unanswered_ids.remove(event.order_id)
                case Accepted() | OrderResolution(was_unanswered=True):
                    self.unanswered_ids.remove(event.order_id)
                    self.accepted_ids.add(event.order_id)
                case Rejected():
                    assert event.reason in TEMPORARY_REASONS
                    self.rejects.append(event)
                    self.unanswered_ids.remove(event.order_id)
                case Executed():
                    assert event.match_number not in self.executions, "an execution was doubled"
                    self.executions[event.match_number] = event
                case AccountReady():
                    assert event.outcome == RecoveryOutcome.COMPLETE
                case Canceled():
                    raise AssertionError(f"unrequested cancel: {event}")

    def verify_account(self):
        """Log out, and return a new session whose open orders and exposure match the record."""
        self.client.log_out()
        open_quantities = collections.Counter(
            {order_id: self._orders[order_id][0] for order_id in self.accepted_ids})
        for execution in self.executions.values():
            open_quantities[execution.order_id] -= execution.quantity
        session = open_session(self._cluster, self._account_id)
        assert collections.Counter(session.restated_orders) == open_quantities
        session.wait_for_exposure(
            reserved=sum(quantity * self._orders[order_id][1]
                         for order_id, quantity in open_quantities.items()),
            filled=sum(report.quantity * report.price for report in self.executions.values()))
        return session


def wait_for_answers(traders):
    """Poll `traders` in turn until all are logged in and have no unanswered order."""
    deadline = Deadline("answers to all orders")
    while any(trader.unanswered_ids or not trader.client.is_account_ready() for trader in traders):
        deadline.check()
        for trader in traders:
            trader.process_events()


class BackgroundLoad:
    """While the context is open, two accounts on different gateways trade at both engines.

    On exit, every acked order must be open or executed, and every trade counted once on each side.
    """

    def __init__(self, cluster):
        self._buyer = Trader(cluster, LARGE_ACCOUNT_IDS[0], gateway_index=0)
        self._seller = Trader(cluster, LARGE_ACCOUNT_IDS[1], gateway_index=1)
        self._traders = [self._buyer, self._seller]
        self._stop_event = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(1)

    def __enter__(self):
        self._trade_batch()
        self._future = self._executor.submit(self._trade_until_stopped)
        return self

    def __exit__(self, exception_type, *_):
        self._stop_event.set()
        self._executor.shutdown()
        if exception_type is None:
            self._future.result()
            self._verify_accounts()

    def wait_for_trades(self, trade_count=100):
        """Wait for `trade_count` more trades at each engine."""
        def count_trades():
            if self._future.done():
                self._future.result()
            return collections.Counter(number >> 56 for number in list(self._buyer.executions))

        expected_counts = count_trades() + collections.Counter({0: trade_count, 1: trade_count})
        wait_until(lambda: count_trades() >= expected_counts, f"{trade_count} trades an engine")

    def list_rejects(self):
        return self._buyer.rejects + self._seller.rejects

    def _trade_until_stopped(self):
        while not self._stop_event.wait(0.01):
            self._trade_batch()

    def _trade_batch(self):
        for symbol in LOAD_SYMBOLS:
            self._buyer.send_order(1, Side.BUY, symbol, parse_price("90"))  # Normally rests.
            for _ in range(5):
                self._buyer.send_order(1, Side.BUY, symbol)
                self._seller.send_order(1, Side.SELL, symbol)
        wait_for_answers(self._traders)

    def _verify_accounts(self):
        for trader in self._traders:
            trader.move_to_gateway(1)  # The restatement delivers the executions in transit.
        assert self._buyer.executions.keys() ^ self._seller.executions.keys() == set()
        for trader in self._traders:
            trader.verify_account()
