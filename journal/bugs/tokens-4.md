# tokens-4: after an upgrade from 22a83c2, a FIX order's own fill is unknown and resends are rejected

Status: closed, only with data of an earlier release; see CHANGELOG.md.

Result: not fixed

Found by: a model tester.

Symptom: An order that is unanswered when an adapter from before 0.2.0 stops, and that executes and closes, gets
`unknown_execution` and `outcome_unknown` instead of its Trade. Valid resent orders and mass cancels then get
`possible_duplicate` for the rest of the day.

Cause: A converted database has no epoch, so the fix of fix-2 makes the execution ambiguous. Every ambiguous execution
counts as evidence of an unknown order.

Fix: None exists for the case of the two tests. These histories were run on 22a83c2, and the cluster was then upgraded:

1. A second adapter logs on and out. The first one's order `a` then fills, and its answer is lost.
2. The first adapter's `a` is lost before the gateway. The second one's `b`, with the same terms, then fills.

The first adapter's databases, the restated executions and the end markers were equal, epochs included, except for clock
readings and the identifiers derived from them. History 1 requires a Trade of `a` and the entry of a resent `b`, and
history 2 forbids both. The times do not decide it: they are of two hosts, and an own order may rest before it fills.

Failed attempts: Reporting the Trade was fix-2. Entering the resends executed an order twice
([versions-2](versions-2.md)).

Two narrower rules were considered and not implemented, because neither decides that case. An execution is the adapter's
if it has the epoch of the last execution before the stored cursor, which would need a second replay. A resend with
another symbol or side cannot be the order that executed, but can be one that the other client has canceled.

Test: `test_own_fill_is_a_trade_without_a_stored_epoch` and `test_resend_is_entered_after_a_fill_without_a_stored_epoch`
are expected to fail.

Cost: None.
