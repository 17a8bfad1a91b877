"""Risk desk actions with retries, the trade export and the audit record. See docs/risk-desk.md."""

import csv
import http.client
import json
import random
import threading
import time
import uuid
from decimal import Decimal
from typing import Any

from .cluster import TIMEOUT_SECONDS, Cluster
from .record import Recorder

UNITS_PER_DOLLAR = 10_000
WIDE_BAND = {"lower_band": "0.0001", "upper_band": "110"}
NARROW_BAND = {"lower_band": "95", "upper_band": "105"}


def format_amount(units: int) -> str:
    return f"{Decimal(units) / UNITS_PER_DOLLAR:.4f}"


def parse_amount(text: str) -> int:
    return int(Decimal(text) * UNITS_PER_DOLLAR)


class RiskDesk:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self._cluster = cluster
        self._recorder = recorder

    def run_action(self, action: str, /, **arguments: Any) -> dict[str, Any]:
        """Repeat `action` under one request id until it is applied or refused."""
        arguments.setdefault("request_id", uuid.uuid4().hex)
        self._recorder.add_event("action", action=action, **arguments)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            node = random.choice(self._cluster.get_nodes("admin"))
            try:
                status, body = self._cluster.send_request(node, "POST", f"/api/v1/{action}",
                                                          arguments)
            except (OSError, http.client.HTTPException):
                status = 503
            if status < 500:
                result: dict[str, Any] = json.loads(body)
                self._recorder.add_event("outcome", request_id=arguments["request_id"],
                                         sequence=result.get("sequence"), code=result.get("code"))
                return result
            self._recorder.add_event("retry", request_id=arguments["request_id"])
            time.sleep(0.05)
        raise TimeoutError(f"{action} {arguments} has no outcome after {TIMEOUT_SECONDS} s")

    def apply_action(self, action: str, /, **arguments: Any) -> dict[str, Any]:
        result = self.run_action(action, **arguments)
        if "error" in result:
            raise RuntimeError(f"{action} {arguments} was refused: {result['error']}")
        return result

    def run_workload(self, account_id: int, balance: int, is_net: bool, seed: float,
                     stop_event: threading.Event) -> None:
        """Deposit too little for the order flow, so that the account stays at its limit."""
        generator = random.Random(seed)
        weights = {"deposit": 55, "withdraw": 41, "kill": 2, "cancel-orders": 2, "set-balance": 2}
        max_amounts = {"deposit": 700 if is_net else 3000, "withdraw": 1000}
        while not stop_event.wait(generator.uniform(0, 0.3)):
            [name] = generator.choices(list(weights), list(weights.values()))
            if name == "set-balance":
                self._set_balance(account_id, 0)
                time.sleep(generator.choice([0, 0.2]))
                self._set_balance(account_id, balance)
                continue
            arguments = {"account_id": account_id, "request_id": uuid.uuid4().hex}
            amount = 0
            if name in max_amounts:
                amount = generator.randint(1, max_amounts[name] * UNITS_PER_DOLLAR)
                arguments["amount"] = format_amount(amount)
            for _ in range(generator.choice([1, 1, 2])):
                result = self.run_action(f"account/{name}", **arguments)
            if "error" not in result:
                balance += -amount if name == "withdraw" else amount
            if name == "kill":
                time.sleep(generator.choice([0, 0.2]))
                result = self.run_action("account/withdraw", account_id=account_id, amount="100")
                balance -= 0 if "error" in result else 100 * UNITS_PER_DOLLAR
                self.apply_action("account/reinstate", account_id=account_id)

    def _set_balance(self, account_id: int, balance: int) -> None:
        self.apply_action("account/set-balance", account_id=account_id,
                          amount=format_amount(balance))

    def run_controls(self, account_ids: list[int], symbols: list[str], firm_name: str, seed: float,
                     stop_event: threading.Event) -> None:
        """Set one control at a time, and lift it with the next action."""
        generator = random.Random(seed)
        while not stop_event.is_set():
            account = {"account_id": generator.choice(account_ids)}
            symbol = {"symbol": generator.choice(symbols)}
            pairs: list[list[tuple[str, dict[str, Any]]]] = [
                [(f"account/{name}", {**account, **symbol}) for name in ("restrict", "unrestrict")],
                [("account/set-limits", {**account, "max_order_quantity": quantity})
                 for quantity in (3, 0)],
                [("instrument/set-bands", symbol | band) for band in (NARROW_BAND, WIDE_BAND)],
                [(f"firm/{name}", {"name": firm_name}) for name in ("suspend", "reinstate")]]
            for action, arguments in generator.choices(pairs, [4, 4, 4, 1])[0]:
                self.apply_action(action, **arguments)
                stop_event.wait(generator.uniform(0, 1))

    def export_audit_record(self, account_id: int) -> None:
        text = self._cluster.run_command("audit", "list", "--config", self._cluster.directory,
                                         "--account-id", account_id, "--limit", 10_000, "--json")
        self._recorder.add_event("audit_record", account_id=account_id, outcomes=[
            (record["request_id"], record["sequence"]) for record in json.loads(text)["records"]
            if record["outcome"] != "unknown"])

    def export_orders(self, firm_name: str) -> None:
        text = self._cluster.run_command("orders", "export", "--config", self._cluster.directory,
                                         "--firm", firm_name)
        self._recorder.add_event("orders", rows=list(csv.DictReader(text.splitlines())))

    def export_trades(self, account_id: int, after_sequence: int) -> None:
        text = self._cluster.run_command("trades", "export", "--config", self._cluster.directory,
                                         "--account-id", account_id, "--after", after_sequence)
        self._recorder.add_event("trades", account_id=account_id,
                                 rows=list(csv.DictReader(text.splitlines())))
