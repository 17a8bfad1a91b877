"""Condition polling. The timeout only ends a failing test; it is no speed requirement."""

import time

TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.01


class Deadline:
    def __init__(self, description):
        self._description = description
        self._end_time = time.monotonic() + TIMEOUT_SECONDS

    def check(self, detail=""):
        if time.monotonic() >= self._end_time:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s for {self._description}{detail}")


def wait_until(condition, description="the condition"):
    """Return the first true result of `condition`."""
    deadline = Deadline(description)
    while not (result := condition()):
        deadline.check()
        time.sleep(POLL_INTERVAL_SECONDS)
    return result


def wait_for_value(get_value, expected_value):
    deadline = Deadline(repr(expected_value))
    while (value := get_value()) != expected_value:
        deadline.check(f"; the last value was {value!r}")
        time.sleep(POLL_INTERVAL_SECONDS)


def sleep_until(monotonic_time):
    """Gives a fault its minimum duration, or paces a load."""
    time.sleep(max(0, monotonic_time - time.monotonic()))
