"""Runs `kestrel-fix` and QuickFIX initiators."""

import collections
import json
import queue
import signal
import subprocess
import threading
import time

from .cluster import BUILD_DIRECTORY
from .session import SYMBOLS, get_credentials
from .waiting import TIMEOUT_SECONDS, Deadline, wait_until

TAGS = dict(
    Account=1, AvgPx=6, BeginSeqNo=7, ClOrdID=11, CumQty=14, ExecID=17, ExecInst=18, LastPx=31,
    LastQty=32, MsgSeqNum=34, MsgType=35, OrderID=37, OrderQty=38, OrdStatus=39, OrdType=40,
    OrigClOrdID=41, PossDupFlag=43, Price=44, SenderCompID=49, SendingTime=52, Side=54, Symbol=55,
    TargetCompID=56, Text=58, TimeInForce=59, PossResend=97, EncryptMethod=98, CxlRejReason=102,
    OrdRejReason=103, HeartBtInt=108, ResetSeqNumFlag=141, Headline=148, ExecType=150,
    LeavesQty=151, RefTagID=371, BusinessRejectReason=380, CxlRejResponseTo=434, Username=553,
    Password=554, OrigSendingTime=122)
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
                OrderQty=10, Price=100) | fields


def check_fields(message, expected_fields):
    assert ({name: message.get(name) for name in expected_fields}
            == {name: str(value) for name, value in expected_fields.items()}), message
    return message


class Adapter:
    def __init__(self, cluster, options=()):
        self.cluster = cluster
        self.host = cluster.config["hosts"][0]["address"]
        self.state_directory = cluster.directory / "fix"
        self.log_path = cluster.directory / "fix.log"
        self.command = [BUILD_DIRECTORY / "kestrel-fix", "--state-directory", self.state_directory,
                        "--gateways", ",".join(cluster.gateway_addresses), *options]
        self.initiators = []
        self.start_process()

    def start_process(self):
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                [*self.command, "--address", self.host, f"--http-port={HTTP_PORT}"], stderr=log)
        self.wait_for_log_message("listening on")

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.process.wait(TIMEOUT_SECONDS)

    def wait_for_log_message(self, text):
        wait_until(lambda: json.dumps(text)[1:-1] in self.log_path.read_text(), f"the log {text!r}")

    def start_initiator(self, login=1, **settings):
        self.initiators.append(Initiator(self, login, settings))
        return self.initiators[-1]

    def close(self):
        for initiator in self.initiators:
            initiator.close()
        self.stop_process()


class Initiator:
    """A QuickFIX process that logs on and reconnects. Its sequence numbers outlive it."""

    def __init__(self, adapter, login, extra_settings):
        username, password = get_credentials(adapter.cluster, login)
        settings = dict(
            ConnectionType="initiator", BeginString="FIX.4.4", SenderCompID=username,
            TargetCompID="KESTREL", Username=username, Password=password, HeartBtInt=30,
            SocketConnectHost=adapter.host, SocketConnectPort=FIX_PORT, SocketNodelay="Y",
            ReconnectInterval=1, UseDataDictionary="N", **make_session_times(),
            FileStorePath=adapter.cluster.directory / "initiator") | extra_settings
        path = adapter.cluster.directory / f"{username}.cfg"
        lines = [f"{name}={value}" for name, value in settings.items()]
        path.write_text("\n".join(["[DEFAULT]", *lines, "[SESSION]", ""]))
        self.process = subprocess.Popen([BUILD_DIRECTORY / "fix_initiator", path], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1)
        self.event_counts = collections.Counter()  # Of "logon" and "logout".
        self._lines = queue.SimpleQueue()
        threading.Thread(target=self._read_output, daemon=True).start()

    def wait_for_logon(self, logon_count=1):
        wait_until(lambda: self.event_counts["logon"] >= logon_count, f"logon {logon_count}")
        return self

    def send_order(self, client_order_id, **fields):
        self.process.stdin.write(format_fields(make_order(client_order_id, **fields), "|") + "\n")

    def send_replace(self, client_order_id, original_id, **fields):
        self.send_order(client_order_id, MsgType="G", OrigClOrdID=original_id, **fields)

    def send_cancel(self, client_order_id, original_id, **fields):
        self.send_order(client_order_id, MsgType="F", OrigClOrdID=original_id, OrdType=None,
                        Price=None, **fields)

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

    def close(self):
        self.process.kill()
        self.process.wait()

    def _read_output(self):
        for line in self.process.stdout:
            if line.startswith("log"):
                self.event_counts[line.strip()] += 1
            else:
                self._lines.put(line)


def make_session_times():
    """Return settings whose daily sequence number reset is at least six hours away."""
    boundary = "00:00:00" if 6 <= START_HOUR < 18 else "12:00:00"
    return dict(StartTime=boundary[:-1] + "1", EndTime=boundary)
