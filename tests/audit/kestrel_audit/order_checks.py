"""Each request takes effect at most once and in order, and executions match the trade export."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from .history import Account, History, Trade
from .protocol import Report, get_engine_id

NANOSECONDS_PER_DAY = 86_400 * 10**9

ExecutionKey = tuple[int, int, int, int]


def get_execution_key(execution: Report | Trade) -> ExecutionKey:
    return execution.match_number, execution.order_id, execution.quantity, execution.price


def group_execution_keys(executions: Iterable[Report | Trade]) -> dict[int, list[ExecutionKey]]:
    engine_keys = defaultdict(list)
    for execution in executions:
        engine_keys[get_engine_id(execution.match_number)].append(get_execution_key(execution))
    return engine_keys


def check_reports_have_requests(history: History, account: Account) -> bool:
    """Return whether the other checks can look up the request of every report and trade."""
    order_ids = {trade.order_id for trade in account.trades}
    unknown_ids = set()
    for view in account.views:
        order_ids |= {report.order_id for _, report in view.reports if report.quantity}
        acked_ids = {report.order_id for _, report in view.list_live_acks()}
        unknown_ids |= acked_ids - view.send_indexes.keys()
    unknown_ids |= order_ids - account.orders.keys()
    return history.check_rule("orders_were_requested", not unknown_ids,
                              account_id=account.account_id, order_ids=unknown_ids)


def check_acks(history: History, account: Account) -> None:
    acked_ids: set[int] = set()
    for view in account.views:
        rejected_ids = {report.order_id for _, report in view.reports if report.kind == "rejected"}
        for index, report in view.list_live_acks():
            is_repeated = any(report.order_id in order_ids
                              for order_ids in (acked_ids, rejected_ids, view.restated_quantities))
            history.check_rule("order_has_one_outcome", not is_repeated, index=index)
            acked_ids.add(report.order_id)
            order = account.orders[report.order_id]
            min_quantity = order.quantity if order.kind == "enter" else 0
            is_equal = all(getattr(report, name) == getattr(order, name)
                           for name in ("symbol", "side", "price", "original_id"))
            history.check_rule("ack_matches_request",
                               is_equal and min_quantity <= report.quantity <= order.quantity,
                               index=index, request=order)


def check_request_order(history: History, account: Account) -> None:
    for view in account.views:
        last_ids: Counter[str] = Counter()  # Each symbol has its own engine.
        for index, report in view.list_live_acks():
            history.check_rule("acks_keep_request_order",
                               report.order_id > last_ids[report.symbol], index=index)
            last_ids[report.symbol] = report.order_id


def check_timestamps(history: History) -> None:
    acks = sorted((report.symbol, report.reference, report.timestamp, index)
                  for account in history.accounts.values() for view in account.views
                  for index, report in view.list_live_acks() if report.kind == "accepted")
    for (symbol, _, earlier, _), (next_symbol, _, later, index) in itertools.pairwise(acks):
        if symbol == next_symbol:
            history.check_rule("timestamps_follow_the_log",
                               (later - earlier) % NANOSECONDS_PER_DAY < NANOSECONDS_PER_DAY // 2,
                               index=index, step_ns=later - earlier)


def check_trades(history: History, account: Account) -> None:
    for trade in account.trades:
        order = account.orders[trade.order_id]
        improvement = (order.price - trade.price) * (1 if order.side == "B" else -1)
        chain_quantity, order_id = 0, order.order_id
        while order_id:
            chain_quantity += sum(item.quantity for item in account.order_trades[order_id])
            order_id = account.orders[order_id].original_id
        history.check_rule("trade_within_order_terms",
                           (trade.symbol, trade.side) == (order.symbol, order.side)
                           and (improvement >= 0 if trade.is_taker else improvement == 0)
                           and chain_quantity <= order.quantity, trade=trade, request=order)
        history.coverage["sells_above_limit"] += order.side == "S" and improvement > 0


def check_executions(history: History, account: Account) -> None:
    """Restated executions are the export from the cursor to the fence; live ones continue it."""
    exported_keys = set(map(get_execution_key, account.trades))
    for view in account.views:
        for index, report in view.reports:
            if report.kind == "executed":
                history.check_rule("P4_execution_is_exported",
                                   get_execution_key(report) in exported_keys, index=index)
    engine_keys = group_execution_keys(account.trades)
    for view in account.list_recovered_views():
        cursor = next(dict(enumerate(request.cursor)) for _, request in view.requests
                      if request.kind == "restate")
        for engine_id in engine_keys.keys() | view.marker.cursor.keys():
            reports = [report for _, report in view.reports if report.kind == "executed"
                       and get_engine_id(report.match_number) == engine_id]
            restated = [get_execution_key(report) for report in reports if report.is_restated]
            live = [get_execution_key(report) for report in reports if not report.is_restated]
            keys, fence_count = engine_keys[engine_id], view.marker.cursor.get(engine_id, 0)
            history.check_rule("executions_arrive_once",
                               fence_count <= len(keys)
                               and restated == keys[cursor.get(engine_id, 0):fence_count]
                               and live == keys[fence_count:fence_count + len(live)],
                               marker_index=view.marker_index, engine_id=engine_id)


def check_matches(history: History) -> None:
    """Only the audit's accounts trade its instruments, so it has both sides of each match."""
    matches = defaultdict(list)
    for account in history.accounts.values():
        for trade in account.trades:
            matches[trade.match_number].append(trade)
    for trades in matches.values():
        first, last = trades[0], trades[-1]
        history.check_rule("match_has_two_sides",
                           len(trades) == 2 and first.side != last.side
                           and first.is_taker != last.is_taker
                           and (first.quantity, first.price) == (last.quantity, last.price),
                           trades=trades)
