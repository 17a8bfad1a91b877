"""A raw OUCH connection with no failover, validation or heartbeats."""

import collections
import itertools
import socket

from kestrel_client import ouch, parse_price, soup
from kestrel_client.connection import resolve_address
from kestrel_client.messages import (
    Accepted, AccountQuery, AccountQueryResponse, EnterOrder, Executed, Rejected, SystemEvent,
)
from kestrel_client.values import RejectReason

from .waiting import TIMEOUT_SECONDS, Deadline, wait_for_value

# The reference data of the `start_exchange` fixture. The price band is 90 to 110.
BALANCE = parse_price("1000000")
PRICE = parse_price("100")
FULL_QUANTITY = BALANCE // PRICE
SYMBOLS = ["SYM000", "SYM001"]  # By engine.
LARGE_ACCOUNT_IDS = [99, 100]  # No test exhausts their balances.


def get_credentials(cluster, login):
    """`login` is a username, or the id of an account whose own login is meant."""
    username = login if isinstance(login, str) else f"U{login:05}"
    return username, cluster.passwords[username]


class RawSession:
    def __init__(self, gateway):
        self.socket = socket.create_connection(resolve_address(gateway.client_address),
                                               TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.position = soup.SessionPosition()
        self.next_order_id = 1
        self.restated_orders = {}  # Open quantity by order id.
        self._reader = soup.PacketReader()
        self._packets = collections.deque()

    def receive_packet(self, skip_heartbeats=True):
        """Return the next packet, or None if the gateway has closed the connection."""
        deadline = Deadline("a packet")
        while True:
            while not self._packets:
                deadline.check()
                if not (data := self.socket.recv(1 << 16)):
                    return None
                self._packets.extend(self._reader.read_packets(data))
            packet = self._packets.popleft()
            if packet.packet_type == soup.SEQUENCED_DATA:
                name, sequence_number = self.position
                self.position = soup.SessionPosition(name, sequence_number + 1)
            if packet.packet_type != soup.SERVER_HEARTBEAT or not skip_heartbeats:
                return packet

    def expect_packet(self, packet_type):
        packet = self.receive_packet()
        assert packet and packet.packet_type == packet_type
        return packet.payload

    def receive_report(self):
        return ouch.decode_report(self.expect_packet(soup.SEQUENCED_DATA))

    def expect_report(self, report_type, **expected_fields):
        """Return the next report, which must match."""
        report = self.receive_report()
        assert isinstance(report, report_type)
        assert {name: getattr(report, name) for name in expected_fields} == expected_fields
        return report

    def expect_login(self):
        self.position = soup.decode_login_accepted(self.expect_packet(soup.LOGIN_ACCEPTED))
        if self.position.sequence_number == 1:
            self.expect_report(SystemEvent, code="S")

    def receive_restatement(self, reports_breaks=False):
        """Wait until the first account is active, and record its open orders.

        Without `reports_breaks`, the query is that of release 0.3.1, and a break ends the session.
        """
        self.send_requests(AccountQuery(is_restated=True, reports_breaks=reports_breaks))
        while isinstance(report := self.receive_report(), Accepted):
            assert report.is_restated and report.order_id not in self.restated_orders
            self.restated_orders[report.order_id] = report.quantity
        self.next_order_id = report.next_order_id

    def allocate_order_id(self):
        self.next_order_id += 1
        return self.next_order_id - 1

    def make_order(self, quantity, side="B", symbol=SYMBOLS[0], price=PRICE, **fields):
        return EnterOrder(self.allocate_order_id(), side, quantity, symbol, price, **fields)

    def send_requests(self, *requests):
        self.socket.sendall(b"".join(map(ouch.encode_packet, requests)))

    def send_order(self, quantity, **fields):
        order = self.make_order(quantity, **fields)
        self.send_requests(order)
        return order.order_id

    def enter_order(self, quantity, **fields):
        """Send an order that must be accepted, and return its id."""
        return self.expect_report(Accepted, order_id=self.send_order(quantity, **fields)).order_id

    def execute_order(self, quantity, **fields):
        """Send an order that must fill in one execution, and return that report."""
        order_id = self.enter_order(quantity, **fields)
        return self.expect_report(Executed, order_id=order_id, quantity=quantity)

    def expect_order_reject(self, reason, quantity=1, **fields):
        self.expect_report(Rejected, order_id=self.send_order(quantity, **fields), reason=reason)

    def generate_trade_reports(self, report_count, symbol=SYMBOLS[0], batch_sizes=(1000,)):
        """Self-trade an even `report_count` of reports, each of which adds PRICE to `filled`.

        The number of matches of each sweep cycles through `batch_sizes`.
        """
        remaining_count = report_count // 2
        batch_size_cycle = itertools.cycle(batch_sizes)
        while match_count := min(next(batch_size_cycle), remaining_count):
            remaining_count -= match_count
            self.send_requests(*(self.make_order(1, "B", symbol) for _ in range(match_count)),
                               self.make_order(match_count, "S", symbol))
            report_types = collections.Counter(
                self.expect_packet(soup.SEQUENCED_DATA)[:1] for _ in range(3 * match_count + 1))
            assert report_types == {Accepted.TYPE: match_count + 1, Executed.TYPE: 2 * match_count}

    def fill_sequencer_log(self, report_count, symbol=SYMBOLS[0]):
        """As generate_trade_reports, with about 26 bytes of log a report.

        The first of every eight sweeps is packed, as on a busy cluster. The others are too small.
        """
        self.generate_trade_reports(report_count, symbol, batch_sizes=(8, *7 * [7]))

    def query_balance(self, account_index=0):
        self.send_requests(AccountQuery(is_balance_query=True, account_index=account_index))
        response = self.expect_report(AccountQueryResponse, account_index=account_index)
        assert response.reserved + response.filled <= response.balance
        return response

    def wait_for_exposure(self, reserved=0, filled=0, account_index=0):
        """Wait, because the trade stream may reach the gateway after an engine's response."""
        def query_exposure():
            response = self.query_balance(account_index)
            return response.reserved, response.filled

        wait_for_value(query_exposure, (reserved, filled))

    def spend_remaining_balance(self, expected_quantity, **fields):
        """Check that the account can buy `expected_quantity` at PRICE, and no more."""
        self.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, expected_quantity + 1, **fields)
        return self.enter_order(expected_quantity, **fields)


def send_login(cluster, login=1, gateway_index=0, position=soup.SessionPosition()):
    """Connect and send a login request, without waiting for its answer."""
    session = RawSession(cluster.gateways[gateway_index])
    session.socket.sendall(soup.encode_login_request(*get_credentials(cluster, login), position))
    return session


def open_session(cluster, login=1, gateway_index=0, is_market_closed=False, reports_breaks=False):
    """Return a new session whose first account is active."""
    session = send_login(cluster, login, gateway_index)
    session.expect_login()
    if is_market_closed:
        session.expect_report(SystemEvent, code="E")
    session.receive_restatement(reports_breaks)
    return session
