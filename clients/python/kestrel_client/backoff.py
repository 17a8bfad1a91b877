"""Timeouts and delays that grow while connections keep failing, as in the C++ FailoverBackoff."""

import random

_MAX_EXPONENT = 3
_MISSED_HEARTBEAT_COUNT = 3
_HALVING_SECONDS = 5.0  # Of the silence timeout.


class FailoverBackoff:
    """Each further login adds load to gateways that may only be slow. Times are in seconds."""

    def __init__(self, silence_timeout: float, retry_interval: float, seed: int) -> None:
        self.heartbeat_interval = 0.0  # Of the current connection, if its gateway announced one.
        self._silence_timeout = silence_timeout
        self._retry_interval = retry_interval
        self._exponent = 0  # At `_silence_time`.
        self._silence_time = 0.0
        self._random = random.Random(seed)

    def get_silence_timeout(self, now: float) -> float:
        return max(self._silence_timeout * (1 << self._get_exponent(now)),
                   _MISSED_HEARTBEAT_COUNT * self.heartbeat_interval)

    def on_silence(self, now: float) -> None:
        """A session has ended because its gateway was silent."""
        self._exponent = min(self._get_exponent(now) + 1, _MAX_EXPONENT)
        self._silence_time = now

    def draw_retry_delay(self, round_index: int) -> float:
        """Return the delay before the round of connects with `round_index`, from 0."""
        max_delay = self._retry_interval * (1 << min(round_index, _MAX_EXPONENT))
        return max_delay * self._random.uniform(0.5, 1)

    def _get_exponent(self, now: float) -> int:
        return max(self._exponent - int((now - self._silence_time) / _HALVING_SECONDS), 0)
