"""Loopback gateways that share one exchange state and follow docs/protocol.md."""

import socket
import socketserver
import threading
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import replace

from kestrel_client import SessionConfig, Side, messages, ouch, soup

PASSWORD = "secret"
HEARTBEAT_INTERVAL = 0.02
ACCOUNT_COUNT = 2
CONFIG = SessionConfig(silence_timeout=30, login_timeout=30, retry_interval=0)


def open_order(client, account_index=0):
    order_id = client.enter_order("AB", Side.BUY, 100, 5, account_index=account_index)
    client.wait_for_event(messages.Accepted, order_id=order_id, account_index=account_index)
    return order_id


class MockExchange:
    """The orders of one login, and its one current session."""

    def __init__(self):
        self.lock = threading.RLock()
        self.orders = {}  # Accepted reports with current quantities, by (account_index, order_id).
        self.highest_order_ids = defaultdict(int)
        self.executions = []
        self.fence_execution_count = 0
        self.session_count = 0
        self.session_packets = []
        self.connection = None
        self.drops_requests = False  # Until the next login.
        self.drops_output = False  # Until the next login.
        self.answers_queries = True
        self.supports_numbered_logins = True
        self.login_names = []  # Such as "T1" or "R2", or the session name of a resume.
        self.debug_texts = []
        self.last_logins = {}  # (run, number, prior epoch), by account index.

    def add_foreign_login(self, account_indexes=range(ACCOUNT_COUNT)):
        """Give accounts to another client, with no report to the current session."""
        with self.lock:
            self.session_count += 1  # It is also the epoch.
            self.last_logins.update(dict.fromkeys(account_indexes, (0, 0, 0)))

    def grant_accounts(self, session_name, number):
        """Apply the sequencer's rule, and return the grant packets."""
        packets, run = b"", int(session_name[1:], 36)
        for index in range(ACCOUNT_COUNT):
            last_run, last_number, prior_epoch = self.last_logins.get(index, (run, 0, 0))
            if last_number > number if last_run == run else session_name[0] == "R":
                continue
            prior_epoch = prior_epoch if last_run == run else self.session_count
            self.last_logins[index] = run, number, prior_epoch
            packets += soup.encode_grant(soup.Grant(index, self.session_count + 1, prior_epoch))
        return packets

    def log_in(self, connection, login):
        session_name, sequence_number = login.position
        self.login_names.append(session_name if session_name.isdigit()
                                else f"{session_name[0]}{sequence_number}")
        is_numbered = self.supports_numbered_logins and session_name[0] in "TR"
        if login.password != PASSWORD or not (is_numbered
                                              or session_name == str(self.session_count)):
            reason = soup.SESSION_UNAVAILABLE if login.password == PASSWORD else soup.NOT_AUTHORIZED
            connection.sendall(soup.encode_packet(soup.LOGIN_REJECTED, reason))
            return
        if is_numbered:
            grant_packets = self.grant_accounts(session_name, number=sequence_number)
            connection.sendall(grant_packets or soup.encode_packet(soup.END_OF_SESSION))
            if not grant_packets:
                return
            sequence_number = 1
            self.send_packet(soup.encode_packet(soup.END_OF_SESSION))
            self.session_count += 1
            self.fence_execution_count = len(self.executions)
            self.session_packets = [ouch.encode_packet(replace(order, is_restated=True))
                                    for order in self.orders.values()]
        self.connection = connection
        self.drops_requests = self.drops_output = False
        position = soup.SessionPosition(str(self.session_count), sequence_number)
        self.send_packet(soup.encode_login_accepted(position))
        self.send_packet(b"".join(self.session_packets[sequence_number - 1:]))

    def send_packet(self, packet):
        if self.connection and not self.drops_output:
            with suppress(OSError):
                self.connection.sendall(packet)

    def send_report(self, report):
        self.session_packets.append(ouch.encode_packet(report))
        self.send_packet(self.session_packets[-1])

    def drop_connection(self):
        self.connection.shutdown(socket.SHUT_RDWR)

    def execute_order(self, order_id, quantity, engine_id=1):
        with self.lock:
            order = self.orders.pop((0, order_id))
            if order.quantity > quantity:
                self.orders[0, order_id] = replace(
                    order, quantity=order.quantity - quantity,
                    executed_quantity=order.executed_quantity + quantity)
            match_number = engine_id << 56 | len(self.executions)
            self.executions.append(messages.Executed(order_id, quantity, match_number=match_number))
            self.send_report(self.executions[-1])

    def on_request(self, request):
        index = request.account_index
        match request:
            case messages.EnterOrder(order_id) if order_id > self.highest_order_ids[index]:
                self.highest_order_ids[index] = order_id
                self.orders[index, order_id] = messages.Accepted(
                    order_id, request.side, request.quantity, request.symbol, request.price,
                    account_index=index)
                self.send_report(self.orders[index, order_id])
            case messages.CancelOrder(order_id) if (index, order_id) in self.orders:
                quantity = self.orders.pop((index, order_id)).quantity
                self.send_report(messages.Canceled(order_id, quantity, account_index=index))
            case messages.AccountQuery() if self.answers_queries:
                self.answer_query(request)

    def answer_query(self, query):
        if self.last_logins[query.account_index][0] == 0:
            self.send_report(messages.AccountQueryResponse(1, account_index=query.account_index))
            return
        cursor = Counter()
        client_cursor = query.execution_cursor
        for execution in self.executions[:self.fence_execution_count]:
            engine_id = execution.match_number >> 56
            cursor[engine_id] += 1
            if client_cursor is not None and cursor[engine_id] > client_cursor.get(engine_id, 0):
                self.send_report(replace(execution, is_restated=True))
        self.send_report(messages.AccountQueryResponse(
            self.highest_order_ids[query.account_index] + 1, execution_cursor=cursor,
            balance=7 if query.is_balance_query else None, account_index=query.account_index))


class ConnectionHandler(socketserver.BaseRequestHandler):
    def handle(self):
        reader = soup.PacketReader()
        self.request.settimeout(HEARTBEAT_INTERVAL)
        with suppress(ConnectionError):
            while data := self.receive_data():
                for packet in reader.read_packets(data):
                    self.on_packet(*packet)

    def receive_data(self):
        exchange = self.server.exchange
        while True:
            with suppress(TimeoutError):
                return self.request.recv(4096)
            with exchange.lock:
                if exchange.connection is self.request:
                    exchange.send_packet(soup.encode_packet(soup.SERVER_HEARTBEAT))

    def on_packet(self, packet_type, payload):
        exchange = self.server.exchange
        with exchange.lock:
            is_current = exchange.connection is self.request and not exchange.drops_requests
            if packet_type == soup.LOGIN_REQUEST:
                exchange.log_in(self.request, soup.decode_login_request(payload))
            elif packet_type == soup.DEBUG:
                exchange.debug_texts.append(payload)
            elif packet_type == soup.UNSEQUENCED_DATA and is_current:
                exchange.on_request(ouch.decode_request(payload))


class MockGateway(socketserver.ThreadingTCPServer):
    """Acts as a paused gateway until `start_serving`: connections wait in the listen queue."""

    daemon_threads = True

    def __init__(self, exchange):
        super().__init__(("127.0.0.1", 0), ConnectionHandler)
        self.exchange = exchange
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.thread = threading.Thread(target=self.serve_forever, args=[HEARTBEAT_INTERVAL])

    def start_serving(self):
        self.thread.start()

    def server_close(self):
        if self.thread.is_alive():
            self.shutdown()
        super().server_close()
