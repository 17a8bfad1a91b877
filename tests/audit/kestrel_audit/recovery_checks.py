"""What a new session is told about earlier ones is true, also while its account is killed."""

import itertools

from .history import NEVER, Account, History
from .order_checks import get_execution_key, group_execution_keys
from .protocol import INVALID_ORDER_ID, Tag


def check_restated_order(history: History, account: Account) -> None:
    sequences = {get_execution_key(trade): trade.sequence for trade in account.trades}
    for view in account.views:
        executions = [(index, sequences.get(get_execution_key(report), 0))
                      for index, report in view.reports
                      if report.kind == "executed" and report.is_restated]
        for (_, earlier), (index, later) in itertools.pairwise(executions):
            history.check_rule("executions_are_restated_oldest_first", earlier <= later,
                               index=index)


def check_plain_executions(history: History, account: Account) -> None:
    """For each engine, the restated executions begin the export and the live ones continue it."""
    engine_keys = group_execution_keys(account.trades)
    for view in (view for view in account.views if view.is_plain):
        is_complete = any(report.is_plain_marker and Tag.HISTORY_UNAVAILABLE not in report.options
                          for _, report in view.reports)
        executions = [report for _, report in view.reports if report.kind == "executed"]
        restated_keys = group_execution_keys(item for item in executions if item.is_restated)
        live_keys = group_execution_keys(item for item in executions if not item.is_restated)
        cursors = [owner.marker.cursor for owner in account.list_owners()
                   if owner.marker_index < view.start_index and is_complete]
        history.coverage["complete_plain_replays"] += is_complete
        for engine_id, keys in engine_keys.items():
            restated, live = restated_keys[engine_id], live_keys[engine_id]
            count = max([len(restated), *(cursor.get(engine_id, 0) for cursor in cursors)])
            is_replay_partial = not is_complete and live and live[0] in keys[count:]
            fence_count = keys.index(live[0], count) if is_replay_partial else count
            history.check_rule("plain_client_gets_each_execution",
                               restated == keys[:count]
                               and live == keys[fence_count:fence_count + len(live)],
                               start_index=view.start_index, engine_id=engine_id)


def check_next_order_ids(history: History, account: Account) -> None:
    """Only a moved account's answer, which has neither cursor nor balance, resolves nothing."""
    ack_indexes = account.get_ack_indexes()
    for view in account.views:
        used_id = max((order_id for order_id, index in ack_indexes.items()
                       if index < view.start_index), default=0)
        for index, report in view.reports:
            if report.is_end_marker or report.is_plain_marker or Tag.BALANCE in report.options:
                history.check_rule("next_order_id_is_unused", report.order_id > used_id,
                                   index=index, used_id=used_id)


def check_plain_resends(history: History, account: Account) -> None:
    """The only reject for the resend of an acked order says that it is closed without a trade."""
    ack_indexes = account.get_ack_indexes()
    for view in (view for view in account.views if view.is_plain):
        for index, report in view.reports:
            if (report.kind == "rejected"
                    and ack_indexes.get(report.order_id, NEVER) < view.start_index):
                history.check_rule("resend_gets_its_outcome",
                                   report.reason == INVALID_ORDER_ID
                                   and not account.order_trades[report.order_id], index=index)


def check_plain_markers(history: History, account: Account) -> None:
    """An earlier order that a plain session was not told of matches no order sent afterwards."""
    ack_indexes = account.get_ack_indexes()
    for view in (view for view in account.views if view.plain_marker_index != NEVER):
        order_ids = {trade.order_id for trade in account.trades
                     if ack_indexes.get(trade.order_id, NEVER) < view.start_index
                     and trade.order_id not in view.restated_quantities
                     and history.taker_send_indexes.get(trade.match_number, 0)
                     > view.plain_marker_index}
        history.check_rule("order_unknown_to_plain_client_is_dead", not order_ids,
                           marker_index=view.plain_marker_index, order_ids=order_ids)
