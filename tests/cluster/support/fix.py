"""Runs `kestrel-fix` and its clients: QuickFIX initiators and raw sockets."""

import collections
import contextlib
import http.client
import json
import os
import queue
import re
import resource
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from xml.etree import ElementTree

from kestrel_client import SystemEvent

from .cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from .risk_desk import RiskDesk
from .session import SYMBOLS, get_credentials
from .waiting import TIMEOUT_SECONDS, Deadline, wait_until

DICTIONARY_PATH = REPOSITORY_DIRECTORY / "src/fix/dictionary/FIX44.xml"
TAGS = {field.get("name"): int(field.get("number"))
        for field in ElementTree.parse(DICTIONARY_PATH).find("fields")}
NAMES = {str(tag): name for name, tag in TAGS.items()}
SESSION_TYPES = set("A01245")  # Reject is not among them, so that tests see it.
FIX_PORT = 9878  # Free, because each cluster has its own loopback address.
HTTP_PORT = 9879
START_HOUR = time.gmtime().tm_hour


def format_fields(fields, separator):
    return "".join(f"{TAGS[name]}={value}{separator}"
                   for name, value in fields.items() if value is not None)


def parse_message(text):
    fields = (field.split("=", 1) for field in text.split("\x01") if "=" in field)
    return {NAMES.get(tag, tag): value for tag, value in fields}


def make_order(client_order_id, **fields):
    return dict(MsgType="D", ClOrdID=client_order_id, Symbol=SYMBOLS[0], Side=1, OrdType=2,
                OrderQty=10, Price=100, TransactTime=format_time()) | fields


def make_cancel(client_order_id, original_id, **fields):
    return make_order(client_order_id, MsgType="F", OrigClOrdID=original_id, OrdType=None,
                      Price=None, **fields)


def make_mass_cancel(client_order_id):
    return dict(MsgType="q", ClOrdID=client_order_id, MassCancelRequestType=7,
                TransactTime=format_time())


def make_status_request(client_order_id, **fields):
    return dict(MsgType="H", ClOrdID=client_order_id, Symbol=SYMBOLS[0], Side=1) | fields


def format_time(offset_seconds=0):
    return time.strftime("%Y%m%d-%H:%M:%S", time.gmtime(time.time() + offset_seconds))


def wait_for_next_second():
    """Return the current FIX time, once it is at least 0.5 s after this call despite truncation."""
    min_time = format_time(1.5)
    wait_until(lambda: format_time() >= min_time)
    return format_time()


def check_fields(message, expected_fields):
    assert ({name: message.get(name) for name in expected_fields}
            == {name: str(value) for name, value in expected_fields.items()}), message
    return message


def format_admin_urls(cluster):
    return ",".join(f"http://{node.http_address}" for node in cluster.get_nodes("admin"))


class Adapter:
    name, port, http_port = "fix", FIX_PORT, HTTP_PORT

    def __init__(self, cluster, options=()):
        self.cluster = cluster
        self.host = cluster.config["hosts"][0]["address"]
        self.state_directory = cluster.directory / self.name
        self.log_path = cluster.directory / f"{self.name}.log"
        self.command = [BUILD_DIRECTORY / "kestrel-fix", "--state-directory", self.state_directory,
                        *self.list_cluster_options(), *options]
        self.initiators = []
        self.start_process()

    def list_cluster_options(self):
        return ["--gateways", ",".join(self.cluster.gateway_addresses)]

    def start_process(self):
        with open(self.log_path, "w") as log:
            # The adapter would keep ignoring a SIGHUP that the test run ignores, as under nohup.
            self.process = subprocess.Popen(
                ["env", "--default-signal=HUP", *self.command, "--address", self.host,
                 f"--port={self.port}", f"--http-port={self.http_port}"], stderr=log)
        self.wait_for_log_message("listening on")

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.process.wait(TIMEOUT_SECONDS)

    def wait_for_log_message(self, text):
        wait_until(lambda: json.dumps(text)[1:-1] in self.log_path.read_text(), f"the log {text!r}")

    def fetch_metric(self, name):
        connection = http.client.HTTPConnection(self.host, self.http_port, timeout=TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            connection.request("GET", "/status")
            return json.load(connection.getresponse())["metrics"][name]

    def start_initiator(self, login=1, **settings):
        self.initiators.append(Initiator(self, login, settings))
        return self.initiators[-1]

    def close(self):
        for initiator in self.initiators:
            initiator.close()
        self.stop_process()


class DropCopy(Adapter):
    name, port, http_port = "drop-copy", FIX_PORT + 2, HTTP_PORT + 2

    def list_cluster_options(self):
        return ["--drop-copy", "--admin-urls", format_admin_urls(self.cluster)]


class Initiator:
    """A QuickFIX process that logs on and reconnects. Its sequence numbers outlive it."""

    def __init__(self, adapter, login, extra_settings):
        username, password = get_credentials(adapter.cluster, login)
        settings = dict(
            ConnectionType="initiator", BeginString="FIX.4.4", SenderCompID=username,
            TargetCompID="KESTREL", Username=username, Password=password, HeartBtInt=30,
            SocketConnectHost=adapter.host, SocketConnectPort=adapter.port, SocketNodelay="Y",
            ReconnectInterval=1, DataDictionary=DICTIONARY_PATH, **make_session_times(),
            FileStorePath=adapter.cluster.directory / "initiator") | extra_settings
        path = adapter.cluster.directory / f"{username}.cfg"
        lines = [f"{name}={value}" for name, value in settings.items()]
        path.write_text("\n".join(["[DEFAULT]", *lines, "[SESSION]", ""]))
        self.process = subprocess.Popen([BUILD_DIRECTORY / "fix_initiator", path], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1)
        self.event_counts = collections.Counter()  # Of "logon" and "logout".
        self._lines = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read_output, daemon=True)
        self._reader.start()

    def wait_for_logon(self, logon_count=1):
        wait_until(lambda: self.event_counts["logon"] >= logon_count, f"logon {logon_count}")
        return self

    def send_message(self, fields):
        self.process.stdin.write(format_fields(fields, "|") + "\n")

    def send_order(self, client_order_id, **fields):
        self.send_message(make_order(client_order_id, **fields))

    def send_mass_cancel(self, client_order_id, request_type, **fields):
        self.send_message(dict(MsgType="q", ClOrdID=client_order_id, TransactTime=format_time(),
                               MassCancelRequestType=request_type) | fields)

    def send_replace(self, client_order_id, original_id, **fields):
        self.send_order(client_order_id, MsgType="G", OrigClOrdID=original_id, **fields)

    def send_cancel(self, client_order_id, original_id, **fields):
        self.send_message(make_cancel(client_order_id, original_id, **fields))

    def enter_order(self, client_order_id, **fields):
        self.send_order(client_order_id, **fields)
        return self.expect_message(ExecType=0, OrdStatus=0, ClOrdID=client_order_id)

    def receive_message(self):
        """Return the next application message or Reject."""
        deadline = Deadline("a FIX message")
        while True:
            deadline.check()
            line = self._lines.get(timeout=TIMEOUT_SECONDS)
            assert not line.startswith("error"), f"QuickFIX refused a message: {line}"
            if (message := parse_message(line))["MsgType"] not in SESSION_TYPES:
                return message

    def expect_message(self, **expected_fields):
        return check_fields(self.receive_message(), expected_fields)

    def log_out(self):
        self.process.stdin.close()
        assert self.process.wait(TIMEOUT_SECONDS) == 0

    def drain_messages(self):
        """Return the application messages that are unread once the process has ended."""
        self._reader.join(TIMEOUT_SECONDS)
        messages = [parse_message(self._lines.get()) for _ in range(self._lines.qsize())]
        return [message for message in messages if message["MsgType"] not in SESSION_TYPES]

    def close(self):
        self.process.kill()
        self.process.wait()

    def _read_output(self):
        for line in self.process.stdout:
            if line.startswith("log"):
                self.event_counts[line.strip()] += 1
            else:
                self._lines.put(line)


class RawConnection:
    """Answers each TestRequest when it reads it, unless `is_answering` is false."""

    def __init__(self, adapter, next_number=1, login=1, tls_context=None):
        self.socket = socket.create_connection((adapter.host, adapter.port), TIMEOUT_SECONDS)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=adapter.host)
        self.username, self.password = get_credentials(adapter.cluster, login)
        self.next_number = next_number
        self.is_answering = True
        self.last_number = 0  # The MsgSeqNum of the last message read.
        self._has_unacknowledged_reports = False
        self._input = ""

    def encode_message(self, fields, suffix=""):
        header = dict(MsgType=None, MsgSeqNum=self.next_number, SenderCompID=self.username,
                      SendingTime=format_time(), TargetCompID="KESTREL")
        self.next_number += 1
        body = format_fields(header | fields, "\x01") + suffix
        data = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode("latin-1")
        return data + b"10=%03d\x01" % (sum(data) % 256)

    def send_message(self, fields, suffix=""):
        self.socket.sendall(self.encode_message(fields, suffix))

    def send_before_framing_error(self, *messages):
        """Make the adapter close the connection while `messages` are in its input queue."""
        self.socket.sendall(b"".join(map(self.encode_message, messages)) + b"8=FIX.4.4\x019=x\x01")

    def send_logon(self, **fields):
        self.send_message(dict(MsgType="A", EncryptMethod=0, HeartBtInt=300, Username=self.username,
                               Password=self.password) | fields)
        return self

    def receive_message(self):
        """Return None if the adapter has closed the connection."""
        while (message := self._read_message()) and message["MsgType"] == "1" and self.is_answering:
            self.answer_test_request(message)
        return message

    def answer_test_request(self, message):
        self._has_unacknowledged_reports = False
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            self.send_message(dict(MsgType=0, TestReqID=message["TestReqID"]))

    def acknowledge_reports(self):
        """Return once the adapter has stored that this client has the reports read so far."""
        if self._has_unacknowledged_reports:
            self.answer_test_request(check_fields(self._read_message(), dict(MsgType=1)))
        self.send_message(dict(MsgType=1, TestReqID="stored"))
        self.expect_message(MsgType=0, TestReqID="stored")

    def _read_message(self):
        while not (match := re.search("\x0110=...\x01", self._input)):
            if not (data := self.socket.recv(1 << 16)):
                return None
            self._input += data.decode("latin-1")
        text, self._input = self._input[:match.end()], self._input[match.end():]
        message = parse_message(text)
        self.last_number = int(message["MsgSeqNum"])
        self._has_unacknowledged_reports |= message["MsgType"] not in SESSION_TYPES | {"3"}
        return message

    def expect_message(self, **expected_fields):
        return check_fields(self.receive_message(), expected_fields)

    def enter_order(self, client_order_id, **fields):
        self.send_message(make_order(client_order_id, **fields))
        return self.expect_message(ExecType=0, ClOrdID=client_order_id)

    def resend_order(self, client_order_id, number, first_time="20000101-00:00:00", **fields):
        self.resend_message(make_order(client_order_id, **fields), number, first_time)

    def resend_message(self, fields, number, first_time, **header_fields):
        header = dict(MsgSeqNum=number, PossDupFlag="Y", OrigSendingTime=first_time)
        self.send_message(header | header_fields | fields)
        self.next_number -= 1

    def send_gap_fill(self, number, next_number):
        self.resend_message(dict(MsgType=4, GapFillFlag="Y", NewSeqNo=next_number), int(number),
                            format_time())

    def skip_to_message(self, **expected_fields):
        """Return the first message that has `expected_fields`."""
        while True:
            message = self.receive_message()
            assert message, f"the connection closed before {expected_fields}"
            if all(message.get(name) == str(value) for name, value in expected_fields.items()):
                return message

    def wait_until_recovered(self, **fields):
        """Wait until the adapter has reconciled its orders, and then has no report to send."""
        self.send_message(make_status_request("unused") | fields)
        self.expect_message(ExecType="I", OrdRejReason=5)

    def log_out(self):
        self.send_message(dict(MsgType=5))
        self.expect_message(MsgType=5)
        assert self.receive_message() is None


def log_on(adapter, next_number=1, login=1, **expected_fields):
    connection = RawConnection(adapter, next_number, login).send_logon()
    connection.expect_message(MsgType="A", **expected_fields)
    return connection


@contextlib.contextmanager
def open_connections(adapter: Adapter, logins: Iterable[int]) -> Iterator[list[RawConnection]]:
    """Log on all `logins` at once."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        connections = [RawConnection(adapter, login=login).send_logon() for login in logins]
        for connection in connections:
            stack.enter_context(connection.socket)
        for connection in connections:
            connection.expect_message(MsgType="A")
        yield connections


def log_on_with_reset(adapter):
    connection = RawConnection(adapter).send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    return connection


@contextlib.contextmanager
def pause_adapter(adapter):
    adapter.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, adapter.process.pid, os.WSTOPPED)
    yield
    adapter.process.send_signal(signal.SIGCONT)


def roll_day(cluster, observer):
    desk = RiskDesk(cluster)
    for verb, expected_code in [("end", "E"), ("start", "S")]:
        desk.run_command(desk.format_day_command(verb))
        observer.expect_report(SystemEvent, code=expected_code)


def sell_single_shares(session, trade_count):
    """Execute `trade_count` sells of one share, a multiple of 100, against a resting buy."""
    for _ in range(trade_count // 100):
        session.send_requests(*(session.make_order(1, side="S") for _ in range(100)))
        for _ in range(200):
            session.receive_report()


def make_session_times():
    """Return settings whose daily sequence number reset is at least six hours away."""
    boundary = "00:00:00" if 6 <= START_HOUR < 18 else "12:00:00"
    return dict(StartTime=boundary[:-1] + "1", EndTime=boundary)
