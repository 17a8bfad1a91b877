# tokens-4: after an upgrade from 22a83c2, a FIX order's own fill is unknown and resends are rejected

Status: open

Found by: a model tester.

Symptom: An order that is unanswered when an adapter from before 0.2.0 stops, and that executes and closes, gets
`unknown_execution` and `outcome_unknown` instead of its Trade. Valid resent orders and mass cancels then get
`possible_duplicate` for the rest of the day.

Cause: A converted database has no epoch, so the fix of fix-2 makes the execution ambiguous. Every ambiguous execution
counts as evidence of an unknown order.

Fix: None. The database and the execution are the same if another client has reused the UserRefNum of a lost order.
Reporting the Trade was fix-2. Entering the resends was tried and reverted, because an order then executed twice
([versions-2](versions-2.md)).

Test: `test_own_fill_is_a_trade_without_a_stored_epoch` and `test_resend_is_entered_after_a_fill_without_a_stored_epoch`
are expected to fail.

Cost: None.
