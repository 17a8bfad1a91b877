"""Gives two clusters the same random actions and orders, and compares all that they answer."""

import difflib
import json
import random
import subprocess

from kestrel_client import Accepted, Rejected

from .cluster import KESTREL
from .risk_desk import RiskDesk
from .session import PRICE, open_session
from .waiting import TIMEOUT_SECONDS, Deadline

TRADER_IDS = [1, 2, 3, 4]
OTHER_IDS = [201, 202, 203]  # The history creates and closes them, and they do not trade.
SYMBOLS = ["SYM000", "SYM001", "SYM002", "NEW0", "NEW1"]
FIRMS = ["north", "south"]
# Their values depend on the clock, the generation or a random secret.
VOLATILE_KEYS = {"sequence", "epoch", "owner", "gateway", "time", "match_number",
                 "order_reference", "event_id", "generation_day_number", "request_id"}


def remove_volatile_values(value):
    if isinstance(value, dict):
        return {key: remove_volatile_values(item) for key, item in value.items()
                if key not in VOLATILE_KEYS}
    return list(map(remove_volatile_values, value)) if isinstance(value, list) else value


def list_differences(expected, actual):
    lines = (json.dumps(value, indent=0).splitlines() for value in [expected, actual])
    return " ".join(difflib.unified_diff(*lines, lineterm=""))


def sort_rows(rows):
    """The order of different engines' events depends on their speed."""
    return sorted(remove_volatile_values(rows), key=str)


class ClusterPair:
    """`clusters` are the reference and the subject. A procedure can replace the second."""

    def __init__(self, clusters, seed, directory):
        self.clusters = list(clusters)
        self.random = random.Random(seed)
        self.day_number = 1
        self.first_whole_day = 1  # Of the subject's order record.
        self.is_open = True
        self._directory = directory
        self._order_id = 0

    def run_command(self, command):
        """Return the results of both, with only the code of a refusal. See _start_command."""
        processes = [self._start_command(index, command) for index in range(2)]
        results = []
        for process in processes:
            output, error = process.communicate()
            assert process.returncode in [0, 1] and output, (command, output, error)
            result = json.loads(output)
            results.append({"refusal": result["code"]} if process.returncode else result)
        return results

    def apply_action(self, command):
        """Return whether both have applied it."""
        results = self.run_command(command)
        print(command, results[0].get("refusal", ""))
        assert results[0].get("refusal") == results[1].get("refusal"), (command, results)
        for cluster, result in zip(self.clusters, results):
            cluster.gateways[0].wait_for_metric("stream_applied_sequence",
                                                result.get("sequence") or 0)
        return "refusal" not in results[0]

    def send_order(self, account_id, quantity, **fields):
        self._order_id += 1
        outcomes = []
        for cluster in self.clusters:
            session = open_session(cluster, account_id, is_market_closed=not self.is_open,
                                   reports_breaks=True)
            session.next_order_id = self._order_id
            session.send_order(quantity, **fields)
            while not (isinstance(report := session.receive_report(), (Accepted, Rejected))
                       and report.order_id == self._order_id):
                pass
            outcomes.append(report.reason if isinstance(report, Rejected) else "accepted")
            session.socket.close()
        print("order", account_id, quantity, fields, outcomes[0])
        assert outcomes[0] == outcomes[1]

    def send_random_orders(self):
        """Both sides of one instrument, so that most calls make a trade."""
        choose = self.random.choice
        symbol = choose(SYMBOLS)
        for account_id, side in zip(self.random.sample(TRADER_IDS, 2), "BS"):
            price = PRICE + self.random.randint(-2, 6) * (10_000 if side == "B" else -10_000)
            self.send_order(account_id, self.random.randint(1, 40), side=side, symbol=symbol,
                            price=price, time_in_force=choose("00003"))

    def roll_day(self):
        verb = "end" if self.is_open else "start"
        self.day_number += not self.is_open
        assert self.apply_action(f"day {verb} --day-number {self.day_number}")
        self.is_open = not self.is_open

    def break_trade(self):
        trades = [sorted(self._export_trades(index, self.day_number),
                         key=lambda row: str(remove_volatile_values(row))) for index in range(2)]
        assert sort_rows(trades[0]) == sort_rows(trades[1])
        if trades[0]:
            index = self.random.randrange(len(trades[0]))
            self.apply_action([f"trades break {rows[index]['match_number']} --reason=error"
                               for rows in trades])

    def import_accounts(self):
        path = self._directory / "import.csv"
        path.write_text("account_id,balance,firm,mode\n" + "".join(
            f"{account_id},{self.random.randint(1, 500)},{self.random.choice([*FIRMS, ''])},"
            f"{self.random.choice(['', 'net', 'gross'])}\n"
            for account_id in self.random.sample(OTHER_IDS, 2)))
        self.apply_action(f"account import {path} --update")

    def draw_command(self):
        """No limit is near a trader's exposure, of which a gateway learns with a delay."""
        choose, number = self.random.choice, self.random.randint(1, 99)
        trader, other, account = (choose(TRADER_IDS), choose(OTHER_IDS),
                                  choose(TRADER_IDS + OTHER_IDS))
        symbol, firm, login = choose(SYMBOLS), choose(FIRMS), f"L{number % 3}"
        auction = choose(["opening", "closing", "reopening"])
        format_control = choose(["market {}", f"instrument {{}} {symbol}"]).format
        if not self.is_open and number % 2:
            return choose([f"instrument move {symbol}={number // 2 % 2}",
                           f"instrument delist {choose(SYMBOLS[3:])}",
                           f"instrument set-tick {symbol} {choose(['1', '0.5'])}"])
        return choose([
            f"account create {other} --balance {number}", f"account close {other}",
            f"account deposit {account} {number}", f"account withdraw {other} {number}",
            f"account set-balance {trader} {900_000 + number}",
            f"account set-balance {account} {800_000 + number} --next-day",
            f"account set-mode {account} {choose(['net', 'gross'])}",
            f"account set-firm {account} {firm}", f"account cancel-orders {trader}",
            f"account kill {account}", *[f"account reinstate {account}"] * 3,
            f"account restrict {account} {symbol}", f"account unrestrict {account} {symbol}",
            f"account set-limits {account} --max-order-quantity {choose([0, 30])}",
            f"account set-limits {account} --self-trade-prevention cancel_oldest",
            f"account set-position-limit {account} --max-long {number + 20}",
            f"account set-position-limit {account} --symbol {symbol} --max-short {number + 20}",
            f"account set-engines {other} {choose(['all', '0', '1'])}",
            f"firm create {firm}", f"firm set-limit {firm} {choose([0, 10**8])}",
            f"firm set-warning {firm} {number}", f"firm {choose(['suspend', 'kill'])} {firm}",
            *[f"firm reinstate {firm}"] * 3, f"firm move-credit {trader} {account} {number}",
            f"login create {login} {account}", f"login delete {login}",
            f"login bind {login} {account}", f"login unbind {login} {account}",
            f"login update {login} --enabled {choose(['true', 'false'])}",
            f"login update {login} --cancel-on-disconnect true",
            f"operator create o{number % 3} --role risk", f"operator revoke o{number % 3}",
            *[f"instrument add {choose(SYMBOLS[3:])} 0.01 101 --engine {number % 2}"] * 2,
            f"instrument set-bands {symbol} {choose(['95 105', '80 120'])}",
            f"instrument set-limits {symbol} --max-order-quantity {choose([0, 35])}",
            format_control("halt"), *[format_control("resume")] * 3,
            format_control("call") + f" --auction {auction}", *[format_control("uncross")] * 2,
            format_control("set-rules") + choose([" --reset", f" --closing-band-bps {number}0"])])

    def run_random_steps(self, step_count, has_breaks=True):
        for _ in range(step_count):
            weights = {self.send_random_orders: 10 if self.is_open else 1,
                       self.roll_day: 1 if self.is_open else 6, self.import_accounts: 1,
                       self.break_trade: 2 if has_breaks else 0,
                       lambda: self.apply_action(self.draw_command()): 22}
            self.random.choices(list(weights), list(weights.values()))[0]()

    def run_probe(self):
        """Shows the state that no query has: each instrument's reference price and last trade."""
        for symbol in SYMBOLS if self.is_open else []:
            if self.apply_action(f"instrument call {symbol}"):
                self.compare_query(f"instrument status {symbol}")
                self.apply_action(f"instrument uncross {symbol}")
                self.compare_query(f"instrument status {symbol}")
        for account_id in TRADER_IDS:
            self.send_order(account_id, 33, symbol=self.random.choice(SYMBOLS), time_in_force="3")

    def compare_query(self, command):
        """Waits, because a query can precede the effects of the last order on other accounts."""
        deadline = Deadline(f"equal results of `{command}`")
        while (results := remove_volatile_values(self.run_command(command)))[0] != results[1]:
            deadline.check(f": {list_differences(*results)}")

    def compare_state(self):
        for command in [
                "account list", "firm list", "login list", "operator list", "instrument list",
                "market status", "day show",
                *(f"instrument status {symbol}" for symbol in SYMBOLS),
                *(f"account show {account_id}" for account_id in TRADER_IDS + OTHER_IDS),
                *(f"{query} {account_id}" for account_id in TRADER_IDS
                  for query in ["account positions", "orders list --account-id"])]:
            self.compare_query(command)
        desks = list(map(RiskDesk, self.clusters))
        assert len({desk.run_command("account export").stdout for desk in desks}) == 1
        for day_number in range(1, self.day_number + 1):
            assert sort_rows(self._export_trades(0, day_number)) == sort_rows(
                self._export_trades(1, day_number))
        for day_number in range(self.first_whole_day, self.day_number):
            reference_rows, rows = (desk.export_orders("--day-number", day_number)
                                    for desk in desks)
            assert sort_rows(rows) == sort_rows(reference_rows)

    def _export_trades(self, index, day_number):
        return RiskDesk(self.clusters[index]).export_trades("--day-number", day_number)

    def _start_command(self, index, command):
        """`command` is a string, or a list with one for each cluster."""
        text = command if isinstance(command, str) else command[index]
        return subprocess.Popen(
            [KESTREL, *text.split(), "--json", f"--config={self.clusters[index].directory}",
             f"--timeout={TIMEOUT_SECONDS}"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
