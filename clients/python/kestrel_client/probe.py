"""Asks a gateway whether it accepts logins, without taking any account."""

import random
import time

from . import soup
from .connection import Address, Connection

_EXPECTED_ANSWER = soup.encode_packet(soup.LOGIN_REJECTED, soup.SESSION_UNAVAILABLE)


class GatewayProbe:
    """Requests a session that cannot exist. A gateway that cannot serve sends no reject."""

    def __init__(self, credentials: tuple[str, str], interval: float) -> None:
        self._request = soup.encode_login_request(*credentials, soup.SessionPosition("PROBE"))
        self._interval = interval * random.Random(credentials[0]).uniform(1, 2)
        self._next_time: float | None = None
        self._connection: Connection | None = None

    def poll_gateway(self, address: Address) -> bool:
        """Return True once for each answered probe. Never blocks."""
        now = time.monotonic()
        if self._next_time is None or now >= self._next_time:
            is_due = self._next_time is not None
            self.reset()
            self._next_time = now + self._interval
            if is_due:
                self._connection = Connection(address)
                self._connection.output += self._request
        if self._connection is None:
            return False
        self._connection.flush()
        try:
            answer = self._connection.read_input()
        except OSError:
            self.reset()
            return False
        if answer:
            self.reset()
        return answer == _EXPECTED_ANSWER

    def reset(self) -> None:
        """The next probe follows one interval after the next poll."""
        self._next_time = None
        if self._connection is not None:
            self._connection.close()
            self._connection = None
