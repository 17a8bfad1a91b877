"""Login, heartbeats, resume and failover. Follows the same rules as the C++ ClientSession."""

import binascii
import secrets
import time
from collections.abc import Sequence
from dataclasses import dataclass

from . import ouch, soup
from .account import Account
from .backoff import FailoverBackoff
from .connection import Address, Connection
from .errors import BackPressureError, DecodeError, StoppedError
from .events import ConnectionClosed, Event, Stopped, StopReason
from .messages import AccountQueryResponse, Rejected, Report, Request, SystemEvent, TradingStatus
from .probe import GatewayProbe
from .signals import defer_signals
from .status_tracker import StatusTracker
from .values import RejectReason


@dataclass(frozen=True)
class SessionConfig:
    """Times are in seconds."""

    silence_timeout: float = 0.3  # The least; it grows after a silence and at a busy gateway.
    login_timeout: float = 1.0  # From connect to Login Accepted; heartbeats extend it.
    retry_interval: float = 0.05  # Bounds the first delay after every gateway has failed in turn.
    heartbeat_interval: float = 1.0
    max_output_bytes: int = 4 << 20  # For Enter and Replace; other requests may use twice it.
    return_interval: float = 30.0  # Between attempts to return after a failover; 0 for never.
    reports_trading_status: bool = False  # Delivers a TradingStatus for each change.


class Session:
    """Appends to `events` everything that the application must receive."""

    def __init__(self, addresses: Sequence[Address], credentials: tuple[str, str],
                 account_count: int, config: SessionConfig) -> None:
        self.events: list[Event] = []
        self.accounts = [Account(index, self._send_request, self.events.append)
                         for index in range(account_count)]
        self.gateway_index = 0
        self.is_batching = False
        self.is_takeover_pending = True  # From the start or a move, until Login Accepted.
        self.last_close_cause = "none"
        # The most restated reports of one session, so that repeated logins are no progress.
        self.max_restated_count = 0
        self._restated_count = 0
        self._addresses = addresses
        self._credentials = credentials
        self._config = config
        self._connection: Connection | None = None
        self._reader = soup.PacketReader()
        self._position = soup.SessionPosition()
        self._resumable_gateway_index: int | None = None
        self._stop_reason: StopReason | None = None
        self._is_logged_in = False
        self._is_login_disabled = False  # By a debug packet of the current connection.
        self._run = 1 + secrets.randbelow(soup.RUN_LIMIT - 1)  # Identifies this object's logins.
        self._backoff = FailoverBackoff(config.silence_timeout, config.retry_interval, self._run)
        self._login_number = 0  # Of the newest login that was not a resume.
        self._session_login_number = 0  # Of the login that started the session of `_position`.
        self._login_grants: dict[int, soup.Grant] = {}  # By account index, for Login Accepted.
        self._pending_login_sequence = b""  # Of those grants.
        self._login_sequence = b""  # Of the newest session's grants.
        self._session_account_ids: set[int | None] = set()  # Those that it took, used or not.
        # The accounts, used or not, that another client has taken since the last takeover. A
        # reconnect excludes them, because the sequencer of a new generation lacks that login.
        self._moved_indexes: set[int] = set()
        self._home_gateway_index = 0  # The application's choice.
        self._probe = GatewayProbe(credentials, config.return_interval)
        self._statuses = StatusTracker()
        self._failure_count = 0
        self._preferred_gateway_index = 0
        self._deadline = 0.0  # Of the next connect, the login or the silence, by state.
        self._is_deadline_extended = False
        self._heartbeat_deadline = 0.0
        self._login_time = 0.0

    def are_all_accounts_ready(self) -> bool:
        return all(account.is_ready for account in self.accounts)

    def has_pending_reductions(self) -> bool:
        return any(account.has_pending_reductions() for account in self.accounts)

    def has_dropped_reductions(self) -> bool:
        return any(account.has_dropped_reductions for account in self.accounts)

    def is_running(self) -> bool:
        return self._stop_reason is None

    def has_logged_out(self) -> bool:
        return self._stop_reason is StopReason.LOGGED_OUT

    def require_running(self) -> None:
        if self._stop_reason is not None:
            raise StoppedError(self._stop_reason.value)

    def require_output_capacity(self, is_order: bool = False) -> None:
        max_size = self._config.max_output_bytes * (1 if is_order else 2)
        if self._connection and len(self._connection.output) >= max_size:
            raise BackPressureError(f"{len(self._connection.output)} bytes are unwritten")

    def process_events(self, timeout: float) -> None:
        """Wait at most `timeout` seconds for input or a timer, and handle it."""
        with defer_signals():
            self.require_running()
            self._return_to_home_gateway()
            now = time.monotonic()
            if self._connection is None and now >= self._deadline:
                self._open_connection()
                return
            if self._is_logged_in and now >= self._heartbeat_deadline:
                self._heartbeat_deadline = now + self._config.heartbeat_interval
                self._send_packet(soup.encode_packet(soup.CLIENT_HEARTBEAT))
        if self._is_logged_in:
            timeout = min(timeout, self._heartbeat_deadline - now)
        timeout = max(0.0, min(timeout, self._deadline - now))
        if (connection := self._connection) is None:
            time.sleep(timeout)
        else:
            try:
                connection.wait_for_io(timeout)
            except (OSError, KeyError, ValueError):
                if connection is self._connection:  # Otherwise a signal handler has closed it.
                    raise
            self._process_connection(connection, now)

    def flush_output(self) -> None:
        if self._connection is not None and self._is_logged_in and not self.is_batching:
            self._connection.flush()

    @defer_signals()
    def move_to_gateway(self, gateway_index: int) -> None:
        if not 0 <= gateway_index < len(self._addresses):
            raise IndexError(f"gateway_index {gateway_index} is not below {len(self._addresses)}")
        self._start_session_at(gateway_index, "the application requested a move")
        self._home_gateway_index = gateway_index
        self._stop_reason = None
        self.is_takeover_pending = True

    @defer_signals()
    def log_out(self) -> None:
        for account in self.accounts:
            account.has_dropped_reductions = False
        if self._stop_reason is None:
            self.is_batching = False
            self._send_packet(soup.encode_packet(soup.LOGOUT_REQUEST))
            self._stop_session(StopReason.LOGGED_OUT)

    def _return_to_home_gateway(self) -> None:
        if self.gateway_index == self._home_gateway_index or not self._config.return_interval:
            self._probe.reset()
        elif (self._probe.poll_gateway(self._addresses[self._home_gateway_index])
              and all(account.can_move_without_loss() for account in self.accounts)):
            self._start_session_at(self._home_gateway_index, "the first gateway is available")

    def _start_session_at(self, gateway_index: int, cause: str) -> None:
        self._restart_session(cause)
        self.gateway_index = gateway_index
        self._failure_count = 0

    def _send_request(self, request: Request) -> None:
        self._send_packet(ouch.encode_packet(request))

    def _send_packet(self, packet: bytes) -> None:
        if self._connection is not None and self._is_logged_in:
            self._connection.output += packet
            self.flush_output()

    @defer_signals()
    def _process_connection(self, connection: Connection, now: float) -> None:
        """`now` precedes the read, so a pause of this process does not count as silence."""
        if connection is not self._connection:
            return  # A signal handler has closed it.
        was_login_written = connection.has_written
        self._transfer_data(connection)
        if self._connection is not None and connection.has_written and not was_login_written:
            # The first poll after the connect may be at the deadline. The answer needs time.
            answer_timeout = min(self._config.silence_timeout, self._config.login_timeout)
            self._deadline = max(self._deadline, time.monotonic() + answer_timeout)
        if self._connection is not None and now >= self._deadline:
            self._on_timeout(now)

    def _on_timeout(self, now: float) -> None:
        """A late call means that this process was paused, perhaps together with its gateway."""
        silence_timeout = self._config.silence_timeout
        if now - self._deadline > silence_timeout / 4 and not self._is_deadline_extended:
            self._is_deadline_extended = True
            self._deadline = now + silence_timeout
        else:
            if self._is_logged_in:
                self._backoff.on_silence(now)
            timeout_name = "silence_timeout" if self._is_logged_in else "login_timeout"
            self._fail_over(f"{timeout_name} expired")

    def _transfer_data(self, connection: Connection) -> None:
        try:
            data = connection.read_input()
            connection.flush()
            for packet in self._reader.read_packets(data):
                self._on_packet(*packet)
                if self._connection is None:
                    return
        except OSError as error:
            self._on_disconnect(str(error))
        except DecodeError as error:
            self._fail_over(str(error))
            self._resumable_gateway_index = None
        else:
            if data and self._is_logged_in:
                self._deadline = self._get_silence_deadline()
                self._is_deadline_extended = False

    def _get_silence_deadline(self) -> float:
        now = time.monotonic()
        return now + self._backoff.get_silence_timeout(now)

    def _on_packet(self, packet_type: bytes, payload: bytes) -> None:
        if packet_type == soup.SEQUENCED_DATA and self._is_logged_in:
            session_name, sequence_number = self._position
            self._position = soup.SessionPosition(session_name, sequence_number + 1)
            self._on_report(ouch.decode_report(payload))
        elif packet_type == soup.LOGIN_ACCEPTED and not self._is_logged_in:
            self._on_login_accepted(soup.decode_login_accepted(payload))
        elif packet_type == soup.LOGIN_REJECTED and not self._is_logged_in:
            self._on_login_rejected(payload)
        elif packet_type == soup.END_OF_SESSION:
            self._on_end_of_session()
        elif packet_type == soup.DEBUG:
            self._on_debug(payload)
        elif packet_type == soup.SERVER_HEARTBEAT:
            # Before Login Accepted, the grants are pending. Another login would queue behind them.
            self._deadline = max(self._deadline, self._get_silence_deadline())
        else:
            raise DecodeError(f"unexpected SoupBinTCP packet type {packet_type!r}")

    def _on_debug(self, payload: bytes) -> None:
        self._is_login_disabled |= payload == soup.LOGIN_DISABLED
        if (interval := soup.decode_heartbeat_interval(payload)) is not None:
            self._backoff.heartbeat_interval = interval
        if payload.startswith(soup.GRANT_PREFIX):
            grant = soup.decode_grant(payload)
            self._login_grants[grant.account_index] = grant
            self._pending_login_sequence = soup.decode_login_sequence(payload)

    def _on_login_accepted(self, position: soup.SessionPosition) -> None:
        is_resumed = self._can_resume()
        if not (position == self._position if is_resumed else position.sequence_number == 1):
            raise DecodeError(f"{position} does not match the login request")
        if any(account.is_other_account(self._login_grants.get(index))
               for index, account in enumerate(self.accounts)):
            self._stop_session(StopReason.ACCOUNT_CHANGED)
            return
        if not is_resumed and not self._apply_grants():
            self._stop_session(StopReason.SESSION_ENDED)
            return
        self._is_logged_in = True
        self._position = position
        self._resumable_gateway_index = self.gateway_index
        self._login_time = time.monotonic()
        self._heartbeat_deadline = self._login_time + self._config.heartbeat_interval
        for account in self.accounts:
            if is_resumed:
                account.on_session_resume()
            else:
                account.on_session_start()
        if not is_resumed:
            self._send_packet(soup.encode_packet(soup.DEBUG, soup.REPORT_MOVES))
            self._statuses.on_list_requested()
            self._restated_count = 0
        if self._config.reports_trading_status:  # The request may have been lost before a resume.
            self._send_packet(soup.encode_packet(soup.DEBUG, soup.REPORT_STATUS))

    def _apply_grants(self) -> bool:
        """Return whether the new session has an account that the application uses."""
        self._session_login_number = self._login_number
        self._login_sequence = self._pending_login_sequence
        self._session_account_ids = {grant.account_id for grant in self._login_grants.values()}
        if self.is_takeover_pending:
            self._moved_indexes.clear()
        self.is_takeover_pending = False
        for index, account in enumerate(self.accounts):
            if account.has_grant and index not in self._login_grants:
                self._moved_indexes.add(index)
            account.apply_grant(self._login_grants.get(index))
            account.on_takeover_end()
        return not all(account.is_moved for account in self.accounts)

    def _on_login_rejected(self, reason: bytes) -> None:
        if reason == soup.NOT_AUTHORIZED:
            self._stop_session(StopReason.NOT_AUTHORIZED)
        elif self._can_resume():
            self._restart_session("the session cannot be resumed")
        elif self._failure_count + 1 < len(self._addresses):
            self._fail_over("the gateway does not support numbered logins")
        else:  # A gateway up to 0.3.1 takes the login for a resume, and no other one has answered.
            self._stop_session(StopReason.UNSUPPORTED_CLUSTER)

    def _on_end_of_session(self) -> None:
        if self._is_login_disabled:
            self._stop_session(StopReason.LOGIN_DISABLED)
        elif not self._restart_superseded_session():
            self._stop_session(StopReason.SESSION_ENDED)

    def _on_report(self, report: Report) -> None:
        if isinstance(report, TradingStatus):
            self.events += self._statuses.apply_report(report)
            return
        if isinstance(report, SystemEvent):
            is_first_report = self._position.sequence_number == 2
            if report.code == "S" and not is_first_report:
                for account in self.accounts:
                    account.on_day_start()
            self.events.append(report)
            return
        if (isinstance(report, Rejected) and report.order_id == 0
                and report.reason == RejectReason.STALE_EPOCH):
            self._on_account_moved(report)
            return
        if report.account_index >= len(self.accounts):
            return  # The login has more accounts than the application uses.
        account = self.accounts[report.account_index]
        if getattr(report, "is_restated", False):
            self._restated_count += 1
            self.max_restated_count = max(self.max_restated_count, self._restated_count)
        if isinstance(report, Rejected):
            self._on_rejected(account, report)
        elif (isinstance(report, AccountQueryResponse) and report.execution_cursor is not None
              and not account.has_grant):
            self._session_account_ids.add(report.account_id)
            self._restart_session("an account was bound after the login, and needs a grant")
        else:
            account.on_report(report)

    def _on_rejected(self, account: Account, report: Rejected) -> None:
        if report.reason == RejectReason.ACCOUNT_NOT_AUTHORIZED:
            self._stop_session(StopReason.NOT_AUTHORIZED)  # No end marker will follow.
        elif report.order_id == 0 and not account.is_ready:
            self._fail_over("the gateway rejected the query for a restatement")
        else:
            account.on_report(report)
            if report.reason == RejectReason.STALE_EPOCH and not account.is_moved:
                self._restart_superseded_session()

    def _on_account_moved(self, report: Rejected) -> None:
        """No End of Session follows while the login has an account left, even an unused one."""
        if not self._is_session_superseded():
            self._moved_indexes.add(report.account_index)
        if report.account_index >= len(self.accounts):
            return
        account = self.accounts[report.account_index]
        if not account.is_moved and self._restart_superseded_session():
            return
        account.is_moved = True
        if all(account.is_moved for account in self.accounts):
            self._stop_session(StopReason.SESSION_ENDED)
        else:
            self.events.append(report)

    def _on_disconnect(self, cause: str) -> None:
        if self._is_connection_stable():
            # The gateway may be alive, and a resume is cheaper than a move.
            self._close_connection(cause)
            self._failure_count = 0
        else:
            self._fail_over(cause)

    def _can_resume(self) -> bool:
        return self._resumable_gateway_index == self.gateway_index

    def _is_session_superseded(self) -> bool:
        """Return whether the session of `_position` is older than an abandoned login."""
        return self._can_resume() and self._session_login_number != self._login_number

    def _is_connection_stable(self) -> bool:
        """A connection that ends right after its login counts as a failed attempt."""
        session_age = time.monotonic() - self._login_time
        return self._is_logged_in and session_age >= self._config.retry_interval

    def _open_connection(self) -> None:
        position = self._position
        if not self._can_resume():
            self._login_number += 1
            position = soup.make_numbered_position(self._run, self._login_number,
                                                   is_reconnect=not self.is_takeover_pending)
        self._connection = Connection(self._addresses[self.gateway_index])
        self._connection.output += soup.encode_login_request(*self._credentials, position)
        if not self._can_resume() and not self.is_takeover_pending and self._moved_indexes:
            indexes = ",".join(map(str, sorted(self._moved_indexes))).encode()
            packet = soup.encode_packet(soup.DEBUG, soup.EXCLUDE_ACCOUNTS + indexes)
            self._connection.output += packet
        if not self._can_resume() and not self.is_takeover_pending and self._login_sequence:
            self._connection.output += soup.encode_login_sequence(self._login_sequence,
                                                                  self._session_account_ids)
        self._connection.flush()
        self._reader = soup.PacketReader()
        self._login_grants.clear()
        self._backoff.heartbeat_interval = 0.0
        self._is_login_disabled = False
        self._is_deadline_extended = False
        self._deadline = time.monotonic() + self._config.login_timeout

    def _close_connection(self, cause: str) -> None:
        self._deadline = 0.0
        if self._connection is None:
            return
        if self._is_logged_in:
            for account in self.accounts:
                if not account.is_resumable():
                    self._resumable_gateway_index = None
                account.on_disconnect()
        self._is_logged_in = False
        self._connection.close()
        self._connection = None
        self.last_close_cause = cause
        self.events.append(ConnectionClosed(self.gateway_index, cause))

    def _fail_over(self, cause: str) -> None:
        if self._is_connection_stable() or self._failure_count == 0:
            self._failure_count = 0
            self._preferred_gateway_index = self.gateway_index
        self._close_connection(cause)
        self._failure_count += 1
        gateway_count = len(self._addresses)
        # After all have failed, each round tries the preferred gateway and one other. Trying them
        # all would send every client to the first gateway that restarts.
        retry_index = self._failure_count - gateway_count
        if retry_index < 0:
            offset = self._select_gateway_offset(self._failure_count - 1)
        elif retry_index % 2 == 0 or gateway_count == 1:
            offset = 0
            round_index = retry_index if gateway_count == 1 else retry_index // 2
            self._deadline = time.monotonic() + self._backoff.draw_retry_delay(round_index)
        else:
            offset = self._select_gateway_offset(retry_index // 2)
        self.gateway_index = (self._preferred_gateway_index + offset) % gateway_count

    def _select_gateway_offset(self, attempt_index: int) -> int:
        """Depends on the username, so that a failed gateway's logins spread over all others."""
        username_hash = binascii.crc_hqx(self._credentials[0].ljust(6).encode(), 0)
        return 1 + (username_hash + attempt_index) % (len(self._addresses) - 1)

    def _restart_session(self, cause: str) -> None:
        self._close_connection(cause)
        self._resumable_gateway_index = None

    def _stop_session(self, reason: StopReason) -> None:
        self._close_connection(reason.value)
        self._probe.reset()
        for account in self.accounts:
            account.on_takeover_end()
        self._stop_reason = reason
        self.events.append(Stopped(reason))

    def _restart_superseded_session(self) -> bool:
        """Start a new session if this one is older than an abandoned login, and return whether.

        A resumed session can lose an account to that login. A newer login then takes back exactly
        the accounts that no other client has had.
        """
        if not self._is_session_superseded():
            return False
        self._restart_session("an abandoned login may have taken an account")
        return True
