"""P1 and P3: exposure and balances, recomputed from the reports and the trade export."""

import bisect
import itertools

from .history import Account, History, View
from .protocol import Report, Tag


class Ledger:
    """An account's (sequence, balance, filled) after each of its stream events."""

    def __init__(self, account: Account) -> None:
        changes = [(trade.sequence, 0, trade.price * trade.quantity) for trade in account.trades]
        changes += [(action.sequence, action.balance_change, 0)
                    for action in account.actions if action.sequence]
        self.entries = [(0, account.initial_balance, 0)]
        for sequence, balance_change, filled_change in sorted(changes):
            _, balance, filled = self.entries[-1]
            self.entries.append((sequence, balance + balance_change, filled + filled_change))

    def get_amounts(self, sequence: int) -> tuple[int, int]:
        index = bisect.bisect_right(self.entries, sequence, key=lambda entry: entry[0])
        return self.entries[index - 1][1:]


class Exposure:
    """Reserved plus filled, as one session's reports prove it.

    A gateway reports a release before it spends it, so the reports never show more than the
    gateway counted. An order takes liquidity in the step that accepts it, so those trades count
    from its ack, at their own prices. Later trades are at the limit price and change nothing.
    """

    def __init__(self, account: Account, view: View) -> None:
        self._account = account
        self._open_quantities: dict[int, int] = {}
        self.amount = sum(trade.price * trade.quantity for trade in account.trades
                          if trade.precedes_fence(view.marker))

    def apply_report(self, report: Report) -> None:
        if report.kind == "replaced":
            self.amount -= (self._open_quantities.pop(report.original_id, 0)
                            * self._account.orders[report.original_id].price)
        if report.is_ack:
            self._open_quantities[report.order_id] = report.quantity
            self.amount += report.quantity * report.price
            if not report.is_restated:
                self.amount += sum((trade.price - report.price) * trade.quantity
                                   for trade in self._account.order_trades[report.order_id])
        elif report.kind in ("canceled", "executed") and not report.is_restated:
            if quantity := self._open_quantities.pop(report.order_id, 0) - report.quantity:
                self._open_quantities[report.order_id] = quantity
            if report.kind == "canceled":
                self.amount -= report.quantity * self._account.orders[report.order_id].price

    def get_open_quantity(self, order_id: int) -> int:
        return self._open_quantities.get(order_id, 0)

    def compute_lower_bound(self, index: int) -> int:
        """Count an order as replaced if its unacked replacement traded at once.

        The stream may have delivered those trades, and their releases, before the ack.
        """
        amount = self.amount
        for order_id, quantity in self._open_quantities.items():
            traded_amount = sum(
                trade.price * trade.quantity
                for send_index, request in self._account.amendments[order_id] if send_index < index
                for trade in self._account.order_trades[request.order_id] if trade.is_taker)
            if traded_amount:
                amount -= max(0, quantity * self._account.orders[order_id].price - traded_amount)
        return amount


def check_balances(history: History, account: Account) -> None:
    ledger = Ledger(account)
    for sequence, balance, filled in ledger.entries:
        history.check_rule("P1_filled_within_balance", filled <= balance,
                           account_id=account.account_id, sequence=sequence)
    for view in account.views:
        for index, report in view.reports:
            if Tag.BALANCE in report.options:
                expected = ledger.get_amounts(report.options[Tag.STREAM_SEQUENCE])
                actual = report.options[Tag.BALANCE], report.options[Tag.FILLED]
                history.check_rule("P3_balance_is_exact", actual == expected, index=index,
                                   actual=actual, expected=expected)


def check_sequence_order(history: History, account: Account) -> None:
    for view in account.views:
        sequences = [(index, report.options[Tag.STREAM_SEQUENCE]) for index, report in view.reports
                     if Tag.STREAM_SEQUENCE in report.options]
        for (_, earlier), (index, later) in itertools.pairwise(sequences):
            history.check_rule("stream_sequence_never_decreases", earlier <= later, index=index)


def check_exposure(history: History, account: Account) -> None:
    deposits = account.list_applied_actions("deposit")
    withdrawals = account.list_applied_actions("withdraw")
    for view in account.list_recovered_views():
        exposure = Exposure(account, view)
        for index, report in view.reports:
            exposure.apply_report(report)
            if report.kind in ("canceled", "executed") and not report.is_restated:
                history.check_rule("report_within_open_quantity",
                                   exposure.get_open_quantity(report.order_id) >= 0, index=index)
            elif report.is_ack and not report.is_restated:
                send_index = view.send_indexes[report.order_id]
                transfers = [action for action in deposits if action.start_index < index]
                transfers += [action for action in withdrawals if action.end_index < send_index]
                balance = account.initial_balance + sum(item.balance_change for item in transfers)
                amount = exposure.compute_lower_bound(index)
                history.check_rule("P1_ack_within_balance", amount <= balance, index=index,
                                   exposure=amount, balance=balance)
                history.coverage["acks_within_0.01_of_balance"] += balance - amount < 100
            elif Tag.BALANCE in report.options:
                amount = exposure.compute_lower_bound(index)
                reported_amount = report.options[Tag.RESERVED] + report.options[Tag.FILLED]
                history.check_rule("P1_answer_covers_exposure",
                                   amount <= reported_amount <= report.options[Tag.BALANCE],
                                   index=index, exposure=amount, options=report.options)


def check_final_probe(history: History, account: Account) -> None:
    """After the faults, orders that sum to the available amount fit, and 0.0001 more does not."""
    acked_ids = {report.order_id for view in account.views for _, report in view.list_live_acks()}
    history.check_rule("account_was_probed", bool(account.probe_order_ids),
                       account_id=account.account_id)
    for address, order_ids in account.probe_order_ids.items():
        results = [order_id in acked_ids for order_id in order_ids]
        history.check_rule("whole_balance_is_spendable",
                           results[-1:] == [False] and all(results[:-1]),
                           account_id=account.account_id, address=address, results=results)
