"""Which login gets an account, judged by when each was sent, accepted and closed."""

import itertools

from .history import NEVER, Account, History, View
from .protocol import UNAVAILABLE

# Without a fault, every gateway knows of a login this long after its Login Accepted.
MAX_STREAM_LAG_SECONDS = 1
MIN_HOLD_TIMEOUT_SECONDS = 0.2


def is_older_login(view: View, other: View) -> bool:
    return view.login.run == other.login.run != 0 and view.login.number < other.login.number


def is_foreign_reconnect(view: View, other: View) -> bool:
    return view.login.is_reconnect and view.login.run != other.login.run


def may_follow(view: View, other: View) -> bool:
    """Return whether the login of `view` may have taken the account later than that of `other`."""
    login = view.login
    end_index = min(login.accept_index, NEVER if login.has_early_cancel else login.close_index)
    return view is not other and end_index > other.start_index


def check_login_order(history: History, account: Account) -> None:
    owners = account.list_owners()
    accept_index = NEVER  # The first of a login with a higher epoch.
    for view, successor in reversed(list(itertools.pairwise(owners))):
        accept_index = min(accept_index, successor.login.accept_index)
        history.check_rule("login_after_accept_wins", accept_index > view.start_index,
                           start_index=view.start_index, accept_index=accept_index)
        # A kill or a withdrawal between the two epochs can hide another login.
        grant = successor.grant
        if grant is None or not grant.epoch == successor.epoch == view.epoch + 1:
            continue
        evidence = {"start_index": successor.start_index, "holder_index": view.start_index}
        history.check_rule("older_login_never_wins", not is_older_login(successor, view),
                           **evidence)
        history.check_rule("reconnect_spares_other_clients",
                           not is_foreign_reconnect(successor, view), **evidence)
        is_same_client = view.grant and view.login.run == successor.login.run
        expected_epoch = view.grant.prior_epoch if view.grant and is_same_client else view.epoch
        history.check_rule("prior_epoch_shows_other_clients",
                           grant.prior_epoch == expected_epoch, **evidence)


def check_lost_accounts(history: History, account: Account) -> None:
    """A session loses an account only to a login that was neither closed, older nor a reconnect."""
    for view in account.views:
        login = view.login
        is_answered = min(login.accept_index, login.end_index) != NEVER
        if login.run != 0 and view.grant is None and is_answered:
            check_refusal(history, account, view)
        elif login.end_index != NEVER:
            history.check_rule("only_later_login_ends_session", any(
                other.start_index < login.end_index and may_follow(other, view)
                and not is_older_login(other, view) and not is_foreign_reconnect(other, view)
                for other in account.views), end_index=login.end_index)


def check_refusal(history: History, account: Account, view: View) -> None:
    granted_views = [other for other in account.views
                     if other.grant and other.login.accept_index < view.start_index]
    end_index = min(view.login.accept_index, view.login.end_index)
    earlier_views = [other for other in account.views
                     if other is not view and other.start_index < end_index]
    holders = [other for other in earlier_views
               if all(other is last or may_follow(other, last) for last in granted_views[-1:])]
    history.coverage["reconnects_refused" if view.login.is_reconnect else "takeovers_refused"] += 1
    # The sequencer also keeps the numbers of the runs that had the account before its holder.
    is_abandoned = any(is_older_login(view, other) for other in earlier_views
                       if other.grant or other.login.accept_index == NEVER)
    history.check_rule("login_is_refused_only_with_cause", is_abandoned or any(
        is_foreign_reconnect(view, holder) for holder in holders), start_index=view.start_index)


def check_early_orders(history: History, account: Account) -> None:
    """An order that reached its gateway before another login is never acked under a later epoch."""
    owners = account.list_owners()
    for owner_index, view in enumerate(owners):
        flush_index = view.login.flush_index
        if any(other.start_index > flush_index for other in owners[:owner_index]):
            history.check_rule("overtaken_early_order_stays_dead", not any(
                view.send_indexes[ack.order_id] < flush_index for _, ack in view.list_live_acks()),
                start_index=view.start_index)


def check_early_rejects(history: History, account: Account) -> None:
    """Without a fault, a timeout or a recent other login, no early order is unavailable."""
    for view in account.views:
        start_time = history.get_time(view.start_index)
        rejects = {report.order_id: index for index, report in view.reports
                   if report.kind == "rejected" and report.reason == UNAVAILABLE
                   and view.send_indexes.get(report.order_id, NEVER) < view.login.accept_index}
        history.coverage["early_orders_unavailable"] += len(rejects)
        if view.login.accept_index == NEVER or history.may_have_fault(
                start_time - MAX_STREAM_LAG_SECONDS, start_time + MIN_HOLD_TIMEOUT_SECONDS):
            continue
        may_have_conflict = any(
            other is not view and other.start_index < view.login.accept_index
            and history.get_time(min(other.login.accept_index, other.login.close_index))
            > start_time - MAX_STREAM_LAG_SECONDS for other in account.views)
        if not may_have_conflict:
            history.check_rule("early_order_is_unavailable_only_after_conflict", all(
                history.get_time(index) > start_time + MIN_HOLD_TIMEOUT_SECONDS
                for index in rejects.values()), start_index=view.start_index)
