"""Runs one scenario with either client library. Each polls only in `next_event` and `log_out`."""

import collections
import subprocess

from kestrel_client import (Accepted, AccountReady, Client, Executed, OrderResolution,
                            SessionConfig, Side, Stopped, StoppedError, SystemEvent)

from .cluster import BUILD_DIRECTORY
from .session import PRICE, SYMBOLS
from .waiting import TIMEOUT_SECONDS, Deadline


class ScriptedClient:
    """The commands and events are those of scripted_client.cpp. Every order sells 10 at PRICE."""

    def expect_events(self, *expected_events):
        for expected_event in expected_events:
            assert self.run_command("next_event") == expected_event


class CppClient(ScriptedClient):
    def __init__(self, addresses, username, password, account_count):
        self._process = subprocess.Popen(
            [BUILD_DIRECTORY / "scripted_client", username, password, str(account_count),
             *addresses], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_command(self, *words):
        print(*words, file=self._process.stdin, flush=True)
        answer = self._process.stdout.readline()
        assert answer, f"the client exited at {words}"
        return answer.strip()

    def close(self):
        self._process.kill()
        self._process.communicate()


def format_event(event):
    match event:
        case SystemEvent():
            return "system_event"
        case AccountReady(account_index, outcome):
            return f"ready {account_index} {outcome.name.lower()}"
        case Accepted(order_id) | Executed(order_id):
            return f"{type(event).__name__.lower()} {order_id}"
        case OrderResolution(_, order_id, state):
            return f"resolved {order_id} {state.name.lower()}"
        case Stopped(reason):
            return f"stopped {reason.value}"


class PythonClient(ScriptedClient):
    def __init__(self, addresses, username, password, account_count):
        config = SessionConfig(silence_timeout=TIMEOUT_SECONDS, login_timeout=TIMEOUT_SECONDS,
                               return_interval=0)
        self._client = Client(addresses, username, password, account_count=account_count,
                              config=config)
        self._events = collections.deque()

    def run_command(self, command, *arguments):
        match command:
            case "next_event":
                return self._take_event()
            case "log_out":
                return self._log_out(TIMEOUT_SECONDS)
            case "set_execution_count":
                self._client.set_execution_cursor({0: arguments[0]})
            case "enter_order":
                self._client.enter_order(SYMBOLS[0], Side.SELL, 10, PRICE)
            case "modify_order":
                self._client.modify_order(*arguments, 10)
            case _:
                getattr(self._client, command)(*arguments)
        return "ok"

    def close(self):
        self._log_out(0)

    def _take_event(self):
        deadline = Deadline("an event")
        while not self._events:
            deadline.check()
            self._events.extend(filter(None, map(format_event, self._client.poll_events(1))))
        return self._events.popleft()

    def _log_out(self, timeout):
        try:
            self._client.log_out(timeout)
        except (TimeoutError, StoppedError):
            return "false"
        return "true"
