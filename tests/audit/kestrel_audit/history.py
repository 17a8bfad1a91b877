"""Indexes a record by account and session. Every `*_index` is a position in the record."""

import math
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .protocol import Report, Request, Tag, decode_report, get_engine_id
from .record import Event
from .risk_desk import parse_amount

NEVER = sys.maxsize
GRANT_PREFIX = "+grant="


@dataclass
class Trade:
    sequence: int
    order_id: int
    symbol: str
    side: str
    quantity: int
    price: int
    is_taker: bool
    match_number: int
    cursor_position: int  # The number of the account's earlier trades at the same engine.

    def precedes_fence(self, marker: Report) -> bool:
        return self.cursor_position < marker.cursor.get(get_engine_id(self.match_number), 0)


@dataclass
class Action:
    request_id: str
    name: str
    balance_change: int
    start_index: int
    arguments: Event
    end_index: int = NEVER
    sequence: int | None = None  # None if refused.
    code: str | None = None

    def get_band(self) -> tuple[int, int]:
        return (parse_amount(self.arguments["lower_band"]),
                parse_amount(self.arguments["upper_band"]))

    def cancels_order(self, order: Request) -> bool:
        """Return whether this band change cancels `order` if it is resting."""
        lower, upper = self.get_band()
        return (order.symbol == self.arguments["symbol"]
                and (order.price > upper if order.side == "B" else order.price < lower))


@dataclass
class SessionLogin:
    """The first Login Request of a session. A plain one has run 0."""

    run: int
    number: int
    is_reconnect: bool
    has_early_cancel: bool = False
    flush_index: int = NEVER  # The requests before it have reached the gateway's host.
    accept_index: int = NEVER
    close_index: int = NEVER
    end_index: int = NEVER  # Of End of Session.


@dataclass
class Grant:
    epoch: int
    prior_epoch: int


@dataclass
class View:
    """One account's traffic in one session."""

    session_id: str
    address: str
    start_index: int
    login: SessionLogin
    grant: Grant | None = None
    connect_indexes: list[int] = field(default_factory=list)
    requests: list[tuple[int, Request]] = field(default_factory=list)
    reports: list[tuple[int, Report]] = field(default_factory=list)
    send_indexes: dict[int, int] = field(default_factory=dict)  # First send, by order id.
    restated_quantities: dict[int, int] = field(default_factory=dict)
    open_quantities: Counter[int] = field(default_factory=Counter)
    marker: Report = field(default_factory=lambda: Report("other"))
    marker_index: int = NEVER
    plain_marker_index: int = NEVER

    @property
    def epoch(self) -> int:
        return self.marker.options.get(Tag.EPOCH, NEVER)

    @property
    def is_plain(self) -> bool:
        return any(request.kind == "query" for _, request in self.requests[:1])

    def list_live_acks(self) -> list[tuple[int, Report]]:
        return [(index, report) for index, report in self.reports
                if report.is_ack and not report.is_restated]


@dataclass
class Account:
    account_id: int
    initial_balance: int
    is_net: bool = False
    views: list[View] = field(default_factory=list)
    orders: dict[int, Request] = field(default_factory=dict)
    send_indexes: dict[int, int] = field(default_factory=dict)  # First send, by order id.
    # Cancels, modifies and replaces by original order id; mass cancels under 0.
    amendments: dict[int, list[tuple[int, Request]]] = field(
        default_factory=lambda: defaultdict(list))
    trades: list[Trade] = field(default_factory=list)
    order_trades: dict[int, list[Trade]] = field(default_factory=lambda: defaultdict(list))
    order_rows: list[dict[str, str]] = field(default_factory=list)  # Of the order export.
    actions: list[Action] = field(default_factory=list)
    band_changes: list[Action] = field(default_factory=list)
    firm_changes: list[Action] = field(default_factory=list)  # Suspensions and reinstatements.
    probe_order_ids: dict[str, list[int]] = field(default_factory=dict)  # By gateway address.

    def list_owners(self) -> list[View]:
        """Return the views that received their end marker, in epoch order."""
        return sorted((view for view in self.views if view.epoch != NEVER),
                      key=lambda view: view.epoch)

    def list_recovered_views(self) -> list[View]:
        """Return the owners, and the logins of the killed account, whose marker has no epoch."""
        return [view for view in self.views if view.marker_index != NEVER]

    def get_ack_indexes(self) -> dict[int, int]:
        return {report.order_id: index
                for view in self.views for index, report in view.list_live_acks()}

    def list_applied_actions(self, *names: str) -> list[Action]:
        return [action for action in self.actions if action.name in names and action.sequence]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.accounts: dict[int, Account] = {}
        self.gaps: list[tuple[str, int, int]] = []  # Gateway address, start index, end index.
        self.taker_send_indexes: dict[int, int] = {}  # The first send, by match number.
        self.violations: list[tuple[str, str]] = []
        self.check_counts: Counter[str] = Counter()
        self.coverage: Counter[str] = Counter()
        self._sessions: dict[str, list[tuple[Account, View]]] = {}
        self._logins: dict[str, SessionLogin] = {}
        self._events = events
        self._fault_periods: list[tuple[float, float]] = []  # Start and end times.
        self._messages: dict[str, list[str]] = defaultdict(list)
        self._actions: dict[str, Action] = {}
        self._counter_values: Counter[tuple[int, str]] = Counter()  # By pid and name.
        self._gap_start_index = NEVER
        for index, event in enumerate(events):
            self.coverage[event["type"]] += 1
            if handler := getattr(self, f"_on_{event['type']}", None):
                handler(index, event)

    def check_rule(self, rule: str, is_satisfied: bool, **evidence: object) -> bool:
        self.check_counts[rule] += 1
        if not is_satisfied:
            text = ", ".join(f"{name}={value}" for name, value in evidence.items())
            self.violations.append((rule, text))
        return is_satisfied

    def get_time(self, index: int) -> float:
        return math.inf if index == NEVER else float(self._events[index]["time"])

    def may_have_fault(self, start_time: float, end_time: float) -> bool:
        """A record without any fault is of a cluster whose faults the audit does not know."""
        return not self._fault_periods or any(start <= end_time and start_time <= end
                                              for start, end in self._fault_periods)

    def _on_fault(self, index: int, event: Event) -> None:
        self._fault_periods.append((event["time"], math.inf))

    def _on_recovery(self, index: int, event: Event) -> None:
        self._fault_periods[-1] = self._fault_periods[-1][0], event["time"]

    def _on_setup(self, index: int, event: Event) -> None:
        self.accounts = {account_id: Account(account_id, event["balance"],
                                             account_id in event.get("net_account_ids", []))
                         for account_id in event["account_ids"]}

    def _on_session(self, index: int, event: Event) -> None:
        login = self._logins[event["session"]] = SessionLogin(**event["numbering"])
        self._sessions[event["session"]] = [
            (self.accounts[account_id], View(event["session"], event["address"], index, login))
            for account_id in event["account_ids"]]
        for account, view in self._sessions[event["session"]]:
            account.views.append(view)

    def _on_connect(self, index: int, event: Event) -> None:
        for _, view in self._sessions[event["session"]]:
            view.connect_indexes.append(index)

    def _on_flush(self, index: int, event: Event) -> None:
        self._logins[event["session"]].flush_index = index

    def _on_close(self, index: int, event: Event) -> None:
        self._logins[event["session"]].close_index = index

    def _on_request(self, index: int, event: Event) -> None:
        request = Request(**event["request"])
        account, view = self._sessions[event["session"]][request.account_index]
        view.requests.append((index, request))
        if request.kind in ("enter", "replace"):
            account.orders[request.order_id] = request
            view.send_indexes.setdefault(request.order_id, index)
            account.send_indexes.setdefault(request.order_id, index)
        if request.kind in ("cancel", "modify", "replace", "mass_cancel"):
            account.amendments[request.original_id].append((index, request))
        if request.kind in ("cancel", "modify", "mass_cancel") and view.login.accept_index == NEVER:
            view.login.has_early_cancel = True

    def _on_report(self, index: int, event: Event) -> None:
        messages, sequence = self._messages[event["session"]], event["sequence"]
        if sequence != len(messages) + 1:
            self.check_rule("resume_repeats_reports",
                            messages[sequence - 1:sequence] == [event["message"]], index=index)
            return
        messages.append(event["message"])
        report = decode_report(bytes.fromhex(event["message"]))
        account, view = self._sessions[event["session"]][report.account_index]
        suffix = {"rejected": f"_{report.reason:#x}", "canceled": f"_{report.reason:c}"}
        prefix = "restated_" if report.is_restated else ""
        self.coverage[prefix + report.kind + suffix.get(report.kind, "")] += 1
        if report.kind == "modified":
            report = self._convert_to_cancel(account, view, index, report)
        view.reports.append((index, report))
        if report.is_ack:
            view.open_quantities[report.order_id] = report.quantity
        elif report.kind in ("canceled", "executed") and not report.is_restated:
            view.open_quantities[report.order_id] -= report.quantity
        if report.is_end_marker:
            view.marker, view.marker_index = report, index
        elif report.is_plain_marker:
            view.plain_marker_index = index
        elif report.is_ack and report.is_restated:
            view.restated_quantities[report.order_id] = report.quantity

    def _convert_to_cancel(self, account: Account, view: View, index: int,
                           report: Report) -> Report:
        """The workload keeps each order's side, so a Modified is a partial cancel."""
        quantity = view.open_quantities[report.order_id] - report.quantity
        is_requested = any(request.kind == "modify" and request.quantity == report.quantity
                           for _, request in account.amendments[report.order_id])
        self.check_rule("modify_reduces_as_requested", quantity > 0 and is_requested, index=index)
        return Report("canceled", report.order_id, quantity=quantity)

    def _on_packet(self, index: int, event: Event) -> None:
        text, login = event["text"], self._logins[event["session"]]
        is_grant = text.startswith(GRANT_PREFIX)
        self.check_rule("requests_are_well_formed", text[0] != "+" or is_grant, event=event)
        if is_grant:
            fields = text.removeprefix(GRANT_PREFIX).split(",")
            account_index, epoch, prior_epoch = map(int, fields[:3])
            self._sessions[event["session"]][account_index][1].grant = Grant(epoch, prior_epoch)
        elif text[0] == "A":
            login.accept_index = min(login.accept_index, index)
        elif text == "Z":
            login.end_index = min(login.end_index, index)

    def _on_crashes(self, index: int, event: Event) -> None:
        self.check_rule("no_node_crashes", not event["names"], index=index, names=event["names"])

    def _on_counters(self, index: int, event: Event) -> None:
        for pid, name, value in event["values"]:
            self.coverage[name] += value - self._counter_values[pid, name]
            self._counter_values[pid, name] = value

    def _on_isolation(self, index: int, event: Event) -> None:
        self.check_rule("only_isolated_gateway_closes_sessions",
                        event["was_open"] and event["is_closed"] and event["is_refused"],
                        event=event)

    def _on_leaders(self, index: int, event: Event) -> None:
        self.check_rule("first_replica_leads_again", not event["backup_names"], event=event)

    def _on_audit_record(self, index: int, event: Event) -> None:
        outcomes = set(map(tuple, event["outcomes"]))
        for action in self.accounts[event["account_id"]].actions:
            self.check_rule("answered_action_is_audited",
                            (action.request_id, action.sequence) in outcomes, action=action)

    def _on_action(self, index: int, event: Event) -> None:
        if event["request_id"] in self._actions:
            return
        name = event["action"].removeprefix("account/")
        amount = parse_amount(event.get("amount", "0"))
        action = Action(event["request_id"], name, -amount if name == "withdraw" else amount,
                        index, event)
        self._actions[event["request_id"]] = action
        if "account_id" in event:
            account = self.accounts[event["account_id"]]
            if name == "set-balance":  # The account's transfers run one at a time.
                action.balance_change -= account.initial_balance + sum(
                    earlier.balance_change for earlier in account.actions if earlier.sequence)
            account.actions.append(action)
        elif name in ("firm/suspend", "firm/reinstate"):
            for account in self.accounts.values():
                account.firm_changes.append(action)
        elif name == "instrument/set-bands":
            for account in self.accounts.values():
                account.band_changes.append(action)

    def _on_outcome(self, index: int, event: Event) -> None:
        action = self._actions[event["request_id"]]
        outcome = event["sequence"], event["code"]
        if action.end_index == NEVER:
            action.end_index = index
            action.sequence, action.code = outcome
            self.coverage[f"{action.name}_{action.code or 'applied'}"] += 1
        else:
            self.check_rule("repeated_action_has_same_outcome",
                            outcome == (action.sequence, action.code), index=index, first=action)

    def _on_trades(self, index: int, event: Event) -> None:
        account = self.accounts[event["account_id"]]
        counts: Counter[int] = Counter()
        for row in event["rows"]:
            engine_id = get_engine_id(int(row["match_number"]))
            trade = Trade(int(row["sequence"]), int(row["order_id"]), row["symbol"],
                          row["side"][0].upper(), int(row["quantity"]), parse_amount(row["price"]),
                          row["liquidity"] == "taker", int(row["match_number"]), counts[engine_id])
            counts[engine_id] += 1
            account.trades.append(trade)
            account.order_trades[trade.order_id].append(trade)
            if trade.is_taker:
                self.taker_send_indexes[trade.match_number] = account.send_indexes.get(
                    trade.order_id, 0)

    def _on_orders(self, index: int, event: Event) -> None:
        for row in event["rows"]:
            self.accounts[int(row["account_id"])].order_rows.append(row)

    def _on_probe(self, index: int, event: Event) -> None:
        self.accounts[event["account_id"]].probe_order_ids[event["address"]] = event["order_ids"]

    def _on_gap_start(self, index: int, event: Event) -> None:
        self._gap_start_index = index

    def _on_gap_end(self, index: int, event: Event) -> None:
        self.gaps.append((event["address"], self._gap_start_index, index))
