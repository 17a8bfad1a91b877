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

    With `net_side`, it counts that side's orders, less the other side's reported executions.
    """

    def __init__(self, account: Account, view: View, net_side: str = "") -> None:
        self._account = account
        self._other_side = {"B": "S", "S": "B"}.get(net_side)
        self._open_quantities: dict[int, int] = {}
        self.amount = sum(
            trade.price * trade.quantity * (-1 if trade.side == self._other_side else 1)
            for trade in account.trades if trade.precedes_fence(view.marker))

    def apply_report(self, report: Report) -> None:
        order = self._account.orders.get(report.order_id)
        if order and order.side == self._other_side:
            if report.kind == "executed" and not report.is_restated:
                self.amount -= report.quantity * report.price
            return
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
        if balance > 0 and not account.is_net:  # The desk sets a balance of 0 below its use.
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


def compute_highest_balance(account: Account, send_index: int, ack_index: int,
                            names: list[str]) -> int:
    """Count the actions `names` that may have raised the balance, and those that had lowered it."""
    return account.initial_balance + sum(
        action.balance_change for action in account.list_applied_actions(*names)
        if (action.start_index < ack_index if action.balance_change > 0
            else action.end_index < send_index))


def check_ack(history: History, account: Account, view: View, index: int, report: Report,
              amount: int) -> None:
    # A Replace may reuse its original's reservation, which a set balance does not revoke.
    names = ["deposit", "withdraw"] + ([] if report.kind == "replaced" else ["set-balance"])
    balance = compute_highest_balance(account, view.send_indexes[report.order_id], index, names)
    rule = "P1_net_ack_within_balance" if account.is_net else "P1_ack_within_balance"
    history.check_rule(rule, amount <= balance, index=index, exposure=amount, balance=balance)
    history.coverage["acks_within_0.01_of_balance"] += balance - amount < 100


def check_answer(history: History, index: int, report: Report, amounts: dict[str, int]) -> None:
    options = report.options
    reported_amounts = {"": options[Tag.RESERVED] + options[Tag.FILLED],
                        "B": options.get(Tag.BUY_EXPOSURE), "S": options.get(Tag.SELL_EXPOSURE)}
    for side, amount in amounts.items():
        reported = reported_amounts[side]
        is_bounded = options[Tag.BALANCE] > 0 and (side or len(amounts) == 1)
        history.check_rule("P1_answer_covers_net_exposure" if side else "P1_answer_covers_exposure",
                           reported is not None and amount <= reported
                           and (not is_bounded or reported <= options[Tag.BALANCE]),
                           index=index, side=side, exposure=amount, options=options)


def check_exposure(history: History, account: Account) -> None:
    for view in account.list_recovered_views():
        exposures = {side: Exposure(account, view, side)
                     for side in (["", "B", "S"] if account.is_net else [""])}
        for index, report in view.reports:
            for exposure in exposures.values():
                exposure.apply_report(report)
            if report.kind in ("canceled", "executed") and not report.is_restated:
                history.check_rule("report_within_open_quantity",
                                   exposures[""].get_open_quantity(report.order_id) >= 0,
                                   index=index)
            elif report.is_ack and not report.is_restated:
                exposure = exposures.get(account.orders[report.order_id].side, exposures[""])
                check_ack(history, account, view, index, report,
                          exposure.compute_lower_bound(index))
            elif Tag.BALANCE in report.options:
                check_answer(history, index, report, {
                    side: item.compute_lower_bound(index) for side, item in exposures.items()})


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
