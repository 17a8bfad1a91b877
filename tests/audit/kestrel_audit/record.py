"""The audit's record: one JSON object a line, in an order that respects real time.

An action is recorded before it starts and an observation after it is made. So if an observation
has a lower index than an action, it happened first. Only check_early_rejects needs a clock.
"""

import copy
import json
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._prefix = ""

    def add_prefix(self, prefix: str) -> "Recorder":
        """Return a recorder for the same file, whose event types start with `prefix`."""
        recorder = copy.copy(self)
        recorder._prefix = prefix
        return recorder

    def add_event(self, event_type: str, **fields: Any) -> None:
        line = json.dumps({"type": self._prefix + event_type, "time": time.time(), **fields})
        with self._lock:
            self._file.write(line + "\n")


def read_events(path: Path) -> list[Event]:
    with path.open() as file:
        return [json.loads(line) for line in file]
