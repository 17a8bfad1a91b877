"""Condition polling. The timeout only ends a failing test; it is no speed requirement."""

import time

TIMEOUT_SECONDS = 60


def wait_until(condition, description="the condition"):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {TIMEOUT_SECONDS} s for {description}"
        time.sleep(0.01)
    return result
