"""Runs a short audit, and shows that each rule fails on a record with the matching defect."""

import copy
import itertools
import struct
import subprocess
from pathlib import Path

import pytest

from kestrel_audit.checker import check_events
from kestrel_audit.history import GRANT_PREFIX, NEVER, History
from kestrel_audit.protocol import UNAVAILABLE, Tag, decode_report, encode_option, get_engine_id
from kestrel_audit.record import read_events

AUDIT_SCRIPT = Path(__file__).parents[2] / "scripts/audit"
FAULT_NAMES = ["gateway-pause", "stream-gap", "engine-old-disk", "sequencer-empty-disk",
               "datagram-loss", "cluster-kill", "gateway-isolation", "admin-empty-disk"]


def run_audit(output_directory, fault_names):
    subprocess.run([AUDIT_SCRIPT, "--seed=1", "--output", output_directory,
                    *(f"--fault={name}" for name in fault_names)], check=True)
    return read_events(output_directory / "record.jsonl")


@pytest.fixture(scope="module")
def recorded_events(tmp_path_factory):
    return run_audit(tmp_path_factory.mktemp("audit"), FAULT_NAMES)


def select_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


def select_reports(events, predicate):
    return [event for event in select_events(events, "report")
            if predicate(decode_report(bytes.fromhex(event["message"])))]


def select_trade_rows(events):
    """Return the first gross account's export that has rows. The idle account's has none."""
    return next(event["rows"] for event in select_events(events, "trades")
                if event["rows"] and event["account_id"] not in events[0]["net_account_ids"])


def is_live_accept(report):
    return report.kind == "accepted" and not report.is_restated


def change_option(event, tag, compute_value):
    message = bytes.fromhex(event["message"])
    value = decode_report(message).options[tag]
    old, new = (encode_option(tag, struct.pack(">q", item))
                for item in (value, compute_value(value)))
    event["message"] = message.replace(old, new).hex()


def change_options(events, tag, compute_value):
    for event in select_reports(events, lambda report: tag in report.options):
        change_option(event, tag, compute_value)


def erase_reports(events, predicate):
    for event in select_reports(events, predicate):
        event["message"] = b"S".ljust(10).hex()


def erase_order_rows(events, name):
    [event] = select_events(events, "orders")
    event["rows"] = [row for row in event["rows"] if row["event"] != name]


def accept_rejected_orders(events, *reasons):
    requests = {(event["session"], event["request"]["account_index"],
                 event["request"]["order_id"]): event["request"]
                for event in select_events(events, "request")}
    for event in select_reports(events, lambda report: report.kind == "rejected"):
        report = decode_report(bytes.fromhex(event["message"]))
        request = requests[event["session"], report.account_index, report.order_id]
        if request["kind"] == "enter" and (not reasons or report.reason in reasons):
            message = struct.pack(">c8xIcI8sQ30x", b"A", report.order_id, request["side"].encode(),
                                  request["quantity"], request["symbol"].ljust(8).encode(),
                                  request["price"])
            option = encode_option(Tag.ACCOUNT_INDEX, bytes([report.account_index]))
            event["message"] = (message + option).hex()


def overspend_by_one_unit(events):
    net_ids = set(events[0]["net_account_ids"])
    net_sessions = {event["session"] for event in select_events(events, "session")
                    if net_ids & set(event["account_ids"])}
    rejects = select_reports(events, lambda report: report.kind == "rejected")
    session_id = [event["session"] for event in rejects if event["session"] not in net_sessions][-1]
    accept_rejected_orders([event for event in events if event.get("session") == session_id])


def misreport_one_balance(events):
    event = select_reports(events, lambda report: Tag.FILLED in report.options)[0]
    change_option(event, Tag.FILLED, lambda value: value - 1)


def lose_one_trade(events):
    del select_trade_rows(events)[0]


def multiply_one_trade(events):
    select_trade_rows(events)[0]["quantity"] += "000"


def apply_repeated_actions(events):
    for index, event in enumerate(select_events(events, "outcome")):
        event["sequence"] = index + 1


def repeat_first_ack(events):
    acks = select_reports(events, is_live_accept)
    first_messages = {event["session"]: event["message"] for event in reversed(acks)}
    for event in acks:
        event["message"] = first_messages[event["session"]]


def change_resumed_reports(events):
    keys = set()
    for event in select_events(events, "report"):
        if (event["session"], event["sequence"]) in keys:
            event["message"] += "00"
        keys.add((event["session"], event["sequence"]))


def ignore_kill_switch(events):
    """Relabel the transfers, so that the record has kills that had no effect."""
    names = {"account/deposit": "account/kill", "account/withdraw": "account/reinstate"}
    for event in select_events(events, "action"):
        event["action"] = names.get(event["action"], event["action"])


def extend_gap_to_whole_run(events):
    [event] = select_events(events, "gap_start")
    events.remove(event)
    events.insert(0, event)
    events.extend(select_events(events, "gap_end"))


def reverse_timestamps(events):
    for event in select_reports(events, is_live_accept):
        inverted = f"{10**14 - int(event['message'][2:18], 16):016x}"
        event["message"] = event["message"][:2] + inverted + event["message"][18:]


def ignore_band(events):
    """Add a band that spans the whole run and had no effect."""
    for event in select_events(events, "action"):
        event["action"] = event["action"].replace("set-bands", "ignored")
    band = {"type": "action", "action": "instrument/set-bands", "symbol": events[0]["symbols"][0],
            "lower_band": "1", "upper_band": "2"}
    events[1:1] = [band | {"request_id": "set"},
                   {"type": "outcome", "request_id": "set", "sequence": 1, "code": None}]
    events.append(band | {"request_id": "lift"})


def list_views(events):
    return [view for account in History(events).accounts.values() for view in account.views]


def swap_report_pairs(events, reports, predicate=lambda first, second: True):
    """Swap disjoint pairs of adjacent `reports`, which are (index, report), that match."""
    swapped_index = None
    for (index, first), (next_index, second) in itertools.pairwise(reports):
        if index != swapped_index and predicate(first, second):
            events[index]["message"], events[next_index]["message"] = (
                events[next_index]["message"], events[index]["message"])
            swapped_index = next_index


def swap_plain_executions(events, is_restated):
    for view in list_views(events):
        swap_report_pairs(events, [
            (index, report) for index, report in view.reports
            if view.is_plain and report.kind == "executed" and report.is_restated == is_restated
            and get_engine_id(report.match_number) == 0])


def overtake_with_reducing_replaces(events):
    for account in History(events).accounts.values():
        def is_overtakable(first, second):
            order = account.orders[second.order_id]
            original = account.orders.get(order.original_id)
            return (original and original.order_id != first.order_id
                    and first.symbol == second.symbol and order.side == "B"
                    and order.price <= original.price and order.quantity <= original.quantity)

        for view in account.views:
            swap_report_pairs(events, view.list_live_acks(), is_overtakable)


def restart_next_order_ids(events):
    for event in select_reports(events, lambda report: report.is_plain_marker):
        event["message"] = event["message"][:18] + f"{1:08x}" + event["message"][26:]


def reject_restated_orders(events):
    """Give `account_killed` instead, as a gateway would that has fenced no engine."""
    for event in select_reports(events, lambda report: report.is_ack and report.is_restated):
        report = decode_report(bytes.fromhex(event["message"]))
        option = encode_option(Tag.ACCOUNT_INDEX, bytes([report.account_index]))
        event["message"] = (struct.pack(">c8xIH16x", b"J", report.order_id, 0x104) + option).hex()


def end_last_sessions(events):
    for account in History(events).accounts.values():
        events.append({"type": "packet", "session": account.views[-1].session_id, "text": "Z"})


def change_numberings(events, compute_fields):
    for event in select_events(events, "session"):
        if event["numbering"]["run"] != 0:
            event["numbering"].update(compute_fields(event["numbering"]))


def change_grants(events, compute_text):
    for event in select_events(events, "packet"):
        if event["text"].startswith(GRANT_PREFIX):
            event["text"] = compute_text(event["text"])


def scale_prior_epoch(text):
    fields = text.split(",")
    fields[2] += "0"
    return ",".join(fields)


def reject_early_orders(events):
    """Give each first order `unavailable` at once, and space the logins so that none overlap."""
    for view in list_views(events):
        if view.login.accept_index != NEVER:
            order_id = min(view.send_indexes, key=view.send_indexes.get, default=0)
            index, report = view.reports[-1] if view.reports else (None, None)
            if report and view.send_indexes.get(order_id, NEVER) < view.login.accept_index:
                option = encode_option(Tag.ACCOUNT_INDEX, bytes([report.account_index]))
                message = struct.pack(">c8xIH16x", b"J", order_id, UNAVAILABLE) + option
                events[index]["message"] = message.hex()
    session_times = {event["session"]: 10 * index
                     for index, event in enumerate(select_events(events, "session"))}
    for event in events:
        event["time"] = session_times.get(event.get("session"), -10)


def change_events(events, event_type, **fields):
    for event in select_events(events, event_type):
        event.update(fields)


def change_requests(events, **fields):
    for event in select_events(events, "request"):
        event["request"].update(fields)


def change_market_requests(events, **fields):
    for event in select_events(events, "market_request"):
        event["request"].update(fields)


def change_market_fills(events, **fields):
    """Follow each row with a copy that has `fields`."""
    for event in select_events(events, "market_trades"):
        event["rows"] += [row | fields for row in event["rows"]]


def relabel_resumptions(events, **fields):
    """Make each action that starts continuous trading another one."""
    for event in select_events(events, "market_action"):
        if event["action"] in ("instrument/resume", "instrument/uncross"):
            event.update(fields)


def sweep_beyond_volatility_band(events):
    relabel_resumptions(events, volatility_bps=1)
    change_market_fills(events, price="1")


def change_market_breaks(events, **fields):
    for event in select_events(events, "market_trades"):
        event["rows"] = [row | fields if row["liquidity"] == "broken" else row
                         for row in event["rows"]]


def erase_market_breaks(events):
    for event in select_events(events, "market_report"):
        if decode_report(bytes.fromhex(event["message"])).kind == "broken":
            event["message"] = b"S".ljust(10).hex()


MUTATIONS = {
    "applied_break_reverses_its_fills_once break_is_reported_once_after_its_execution":
        lambda events: change_market_breaks(events, match_number="1"),
    "new_session_gets_every_break": erase_market_breaks,
    "post_only_never_takes minimum_quantity_is_met immediate_order_never_rests":
        lambda events: change_market_requests(events, is_post_only=True, minimum_quantity=7,
                                              time_in_force="3"),
    "auction_order_trades_only_in_its_auction":
        lambda events: change_market_requests(events, cross="O"),
    "fill_within_order_terms market_order_within_collar P1_auctions_stay_within_balance "
    "auctions_leak_no_reservation auction_has_its_reported_price_and_quantity":
        lambda events: change_market_fills(events, price="100000"),
    "halted_or_closed_instrument_accepts_nothing":
        lambda events: relabel_resumptions(events, action="instrument/halt"),
    "call_matches_nothing": lambda events: relabel_resumptions(events, action="instrument/call"),
    "halt_cancels_every_order": lambda events: change_market_fills(events, sequence=str(2**62)),
    "sweep_within_volatility_band": sweep_beyond_volatility_band,
    "P1_ack_within_balance whole_balance_is_spendable": overspend_by_one_unit,
    "P1_answer_covers_exposure":
        lambda events: change_options(events, Tag.RESERVED, lambda value: value - 1),
    "P1_net_ack_within_balance": accept_rejected_orders,
    "P1_answer_covers_net_exposure":
        lambda events: change_options(events, Tag.SELL_EXPOSURE, lambda value: value - 1),
    "P1_filled_within_balance trade_within_order_terms": multiply_one_trade,
    "P2_stale_owner_accepts_nothing": lambda events: accept_rejected_orders(events, 0x103),
    "P2_epoch_is_unique": lambda events: change_options(events, Tag.EPOCH, lambda value: 1),
    "P2_epoch_rises login_after_accept_wins overtaken_early_order_stays_dead":
        lambda events: change_options(events, Tag.EPOCH, lambda value: -value),
    "P3_balance_is_exact": misreport_one_balance,
    "P4_acked_order_survives":
        lambda events: erase_reports(events, lambda report: report.is_ack and report.is_restated),
    "P2_unrestated_order_is_dead report_within_open_quantity":
        lambda events: erase_reports(events, lambda report: report.is_ack),
    "P4_execution_is_exported match_has_two_sides": lose_one_trade,
    "P5_no_accept_during_gap": extend_gap_to_whole_run,
    "closed_quantity_stays_closed": lambda events: change_requests(events, time_in_force="3"),
    "ack_matches_request": lambda events: change_requests(events, side="S"),
    "orders_were_requested": lambda events: change_requests(events, kind="balance"),
    "executions_arrive_once plain_client_gets_each_execution": lambda events: erase_reports(
        events, lambda report: report.kind == "executed" and report.is_restated),
    "killed_account_accepts_nothing risk_desk_cancels_every_order": ignore_kill_switch,
    "order_has_one_outcome acks_keep_request_order": repeat_first_ack,
    "confirmed_control_binds trade_within_band": ignore_band,
    "modify_reduces_as_requested": lambda events: change_requests(events, quantity=0),
    "timestamps_follow_the_log": reverse_timestamps,
    "stream_sequence_never_decreases":
        lambda events: change_options(events, Tag.STREAM_SEQUENCE, lambda value: 10**9 - value),
    "executions_are_restated_oldest_first plain_client_gets_each_execution":
        lambda events: swap_plain_executions(events, is_restated=True),
    "plain_client_gets_each_execution":
        lambda events: swap_plain_executions(events, is_restated=False),
    "acks_keep_request_order": overtake_with_reducing_replaces,
    "next_order_id_is_unused": restart_next_order_ids,
    "resend_gets_its_outcome order_unknown_to_plain_client_is_dead": reject_restated_orders,
    "reduction_precedes_later_ack":
        lambda events: erase_reports(events, lambda report: report.kind == "canceled"),
    "only_later_login_ends_session": end_last_sessions,
    "older_login_never_wins":
        lambda events: change_numberings(events, lambda old: {"number": -old["number"]}),
    "reconnect_spares_other_clients":
        lambda events: change_numberings(events, lambda old: {"is_reconnect": True}),
    "prior_epoch_shows_other_clients":
        lambda events: change_grants(events, scale_prior_epoch),
    "login_is_refused_only_with_cause": lambda events: change_grants(events, lambda text: "H"),
    "early_order_is_unavailable_only_after_conflict": reject_early_orders,
    "repeated_action_has_same_outcome": apply_repeated_actions,
    "resume_repeats_reports": change_resumed_reports,
    "only_isolated_gateway_closes_sessions":
        lambda events: change_events(events, "isolation", is_closed=False),
    "first_replica_leads_again":
        lambda events: events.append({"type": "leaders", "backup_names": ["sequencer-0"]}),
    "answered_action_is_audited": lambda events: change_events(events, "audit_record", outcomes=[]),
    "order_export_has_every_report order_export_has_no_hole":
        lambda events: erase_order_rows(events, "accepted"),
    "order_export_has_every_report": lambda events: erase_order_rows(events, "canceled"),
    "order_export_equals_trade_export": lambda events: erase_order_rows(events, "executed"),
    "account_was_probed": lambda events: change_events(events, "probe", type="ignored"),
}


def test_promises_hold_under_faults(recorded_events):
    history = check_events(recorded_events)
    assert history.violations == []
    assert {rule[:2] for rule in history.check_counts} >= {"P1", "P2", "P3", "P4"}
    assert history.coverage["recovery"] == len(FAULT_NAMES)


def test_promises_hold_while_controls_are_pending(tmp_path):
    assert check_events(run_audit(tmp_path, 2 * ["control-delay"])).coverage["recovery"] == 2


def test_balance_in_an_end_marker_is_checked(recorded_events):
    events = copy.deepcopy(recorded_events)
    for event in select_reports(events, lambda report: report.is_end_marker
                                and Tag.FILLED in report.options):
        change_option(event, Tag.FILLED, lambda value: value + 1)
    assert "P3_balance_is_exact" in {rule for rule, _ in check_events(events).violations}


@pytest.mark.parametrize("expected_rules", MUTATIONS)
def test_rules_fail_on_a_defective_record(recorded_events, expected_rules):
    events = copy.deepcopy(recorded_events)
    MUTATIONS[expected_rules](events)
    assert {rule for rule, _ in check_events(events).violations} >= set(expected_rules.split())
