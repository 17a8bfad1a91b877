"""Logon, limits and startup errors of `kestrel-fix`, seen through a raw socket."""

import contextlib
import re
import resource
import shutil
import socket
import sqlite3
import subprocess
import time

import pytest

from support.fix import FIX_PORT, check_fields, format_fields, make_order, parse_message
from support.session import get_credentials, open_session
from support.waiting import TIMEOUT_SECONDS


class RawConnection:
    def __init__(self, adapter, next_number=1):
        self.socket = socket.create_connection((adapter.host, FIX_PORT), TIMEOUT_SECONDS)
        self.username, self.password = get_credentials(adapter.cluster, 1)
        self.next_number = next_number
        self._input = ""

    def send_message(self, fields, suffix=""):
        header = dict(MsgType=None, MsgSeqNum=self.next_number, SenderCompID=self.username,
                      SendingTime=time.strftime("%Y%m%d-%H:%M:%S", time.gmtime()),
                      TargetCompID="KESTREL")
        self.next_number += 1
        body = format_fields(header | fields, "\x01") + suffix
        data = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
        self.socket.sendall(data + b"10=%03d\x01" % (sum(data) % 256))

    def send_logon(self, **fields):
        self.send_message(dict(MsgType="A", EncryptMethod=0, HeartBtInt=300, Username=self.username,
                               Password=self.password) | fields)
        return self

    def receive_message(self):
        """Return None if the adapter has closed the connection."""
        while not (match := re.search("\x0110=...\x01", self._input)):
            if not (data := self.socket.recv(1 << 16)):
                return None
            self._input += data.decode()
        text, self._input = self._input[:match.end()], self._input[match.end():]
        return parse_message(text)

    def expect_message(self, **expected_fields):
        return check_fields(self.receive_message(), expected_fields)

    def log_out(self):
        self.send_message(dict(MsgType=5))
        self.expect_message(MsgType=5)
        assert self.receive_message() is None


def log_on(adapter, next_number=1, **expected_fields):
    connection = RawConnection(adapter, next_number).send_logon()
    connection.expect_message(MsgType="A", **expected_fields)
    return connection


def test_refused_logons_name_the_cause_and_change_nothing(fix_adapter):
    log_on(fix_adapter).log_out()
    for fields, expected_text in [
        (dict(Password="wrong"), "rejected the username or password"),
        (dict(Password=None), "rejected the username or password"),
        (dict(Password=fix_adapter.cluster.passwords["U00002"]), "rejected the username"),
        (dict(Password="x" * 11), "Password (554)"),
        (dict(Username="U00002"), "Username (553)"),
        (dict(Username="u00001", SenderCompID="u00001"), "upper case"),
        (dict(TargetCompID="OTHER"), "TargetCompID (56)"),
        (dict(HeartBtInt=0), "HeartBtInt (108)"),
        (dict(MsgType="D"), "MsgType (35)"),
    ]:
        connection = RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y", **fields)
        assert expected_text in connection.expect_message(MsgType=5)["Text"]
        assert connection.receive_message() is None
    connection = RawConnection(fix_adapter, next_number=3).send_logon(Password="wrong")
    assert connection.receive_message() is None
    log_on(fix_adapter, next_number=3, MsgSeqNum=3)


def test_second_connection_does_not_disturb_the_first(fix_adapter):
    connection = log_on(fix_adapter)
    RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y").expect_message(
        MsgType=5, Text="the login has another FIX connection")
    parties = "453=2|448=FIRM|447=D|452=1|448=TRADER|447=D|452=11|".replace("|", "\x01")
    connection.send_message(make_order("a"), parties)
    connection.expect_message(ExecType=0, MsgSeqNum=2)


def test_ouch_login_ends_the_fix_session(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=0)
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10}
    assert "another login" in connection.expect_message(MsgType=5)["Text"]


def test_logout_during_a_gap_does_not_skip_the_missing_request(fix_adapter):
    connection = log_on(fix_adapter)
    connection.next_number += 1
    connection.log_out()
    log_on(fix_adapter, connection.next_number).expect_message(MsgType=2, BeginSeqNo=2)


def resend_order(connection, client_order_id, number):
    fields = dict(MsgSeqNum=number, PossDupFlag="Y", OrigSendingTime="20000101-00:00:00")
    connection.send_message(fields | make_order(client_order_id))
    connection.next_number -= 1


def test_resent_order_that_never_arrived_is_entered(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=0)
    connection.log_out()
    connection = log_on(fix_adapter, connection.next_number + 1)
    resend_order(connection, "b", connection.expect_message(MsgType=2)["BeginSeqNo"])
    connection.expect_message(ExecType=0, ClOrdID="b")


@pytest.mark.parametrize("has_old_copy", [False, True])
def test_resend_makes_no_second_order_after_the_state_is_lost(fix_adapter, tmp_path, has_old_copy):
    log_on(fix_adapter).log_out()
    shutil.copytree(fix_adapter.state_directory, tmp_path / "old")
    connection = log_on(fix_adapter, next_number=3)
    connection.send_message(make_order("a"))
    execution_id = connection.expect_message(ExecType=0)["ExecID"]
    fix_adapter.stop_process()
    shutil.rmtree(fix_adapter.state_directory)
    if has_old_copy:
        shutil.copytree(tmp_path / "old", fix_adapter.state_directory)
    fix_adapter.start_process()

    connection = log_on(fix_adapter, connection.next_number)
    begin_number = connection.expect_message(MsgType=2)["BeginSeqNo"]
    assert connection.expect_message(ExecType="D", ClOrdID="OUCH-1")["ExecID"] != execution_id
    resend_order(connection, "a", begin_number)
    assert "possible_duplicate" in connection.expect_message(ExecType=8, OrdRejReason=6)["Text"]

    fix_adapter.stop_process()
    fix_adapter.start_process()
    connection = RawConnection(fix_adapter).send_logon(ResetSeqNumFlag="Y")
    connection.expect_message(MsgType="A")
    connection.send_message(dict(PossResend="Y") | make_order("a"))
    connection.expect_message(ExecType=8, OrdRejReason=6)
    connection.send_message(make_order("b"))
    connection.expect_message(ExecType=0)
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10, 2: 10}


def test_malformed_and_oversized_input_closes_only_its_connection(fix_adapter):
    for data, expected_text in [(b"8=FIX.4.4\x019=x\x01", "BodyLength (9) is malformed"),
                                (b"8=FIX.4.4\x019=99999\x01" + b"x" * 5000, "exceeds 4096 bytes")]:
        connection = RawConnection(fix_adapter)
        connection.socket.sendall(data)
        assert connection.receive_message() is None
        fix_adapter.wait_for_log_message(expected_text)
    log_on(fix_adapter)


def test_order_that_cannot_be_stored_reaches_no_gateway(fix_adapter):
    connection = log_on(fix_adapter)
    connection.send_message(make_order("a"))
    connection.expect_message(ExecType=0)
    log_size = (fix_adapter.state_directory / "fix.sqlite-wal").stat().st_size
    resource.prlimit(fix_adapter.process.pid, resource.RLIMIT_FSIZE, (log_size, log_size))
    connection.send_message(make_order("b"))
    assert connection.receive_message() is None
    assert fix_adapter.process.wait(TIMEOUT_SECONDS) == 1
    fix_adapter.wait_for_log_message("cannot update")
    assert open_session(fix_adapter.cluster).restated_orders == {1: 10}
    fix_adapter.start_process()
    log_on(fix_adapter, connection.next_number).expect_message(MsgType=2, BeginSeqNo=3)


def test_state_that_is_in_use_or_of_another_version_is_refused(fix_adapter):
    def read_startup_error():
        result = subprocess.run([*fix_adapter.command, "--port=0"], capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
        assert result.returncode == 1
        return result.stderr

    fix_adapter.stop_process()
    fix_adapter.start_process()  # The lock must not depend on a first write.
    assert "database is locked" in read_startup_error()
    fix_adapter.stop_process()
    path = fix_adapter.state_directory / "fix.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 2")
    assert "schema version is 2; expected 1" in read_startup_error()


def test_default_address_is_loopback(fix_adapter):
    fix_adapter.stop_process()
    with subprocess.Popen([*fix_adapter.command, "--port=0"], stderr=subprocess.PIPE) as process:
        first_line = process.stderr.readline()
        process.terminate()
    assert b"listening on 127.0.0.1:" in first_line
