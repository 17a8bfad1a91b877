# tokens-4: after an upgrade from 22a83c2, a FIX order's own fill was unknown and resends were rejected

Status: partly fixed. Resends are entered. An order that is unanswered when an adapter from before 0.2.0 stops, and that
executes and closes, still gets `unknown_execution` and `outcome_unknown` instead of its Trade.

Found by: a model tester.

Symptom: After that `outcome_unknown`, valid resent orders and mass cancels got `possible_duplicate` for the rest of the
day.

Cause: A converted database has no epoch, so the fix of fix-2 made the execution ambiguous. Every ambiguous execution
counted as evidence of an unknown order.

Fix: Without a stored epoch it does not. The other evidence, such as a UserRefNum that the database has not allocated,
still counts. The Trade cannot be restored: the database and the execution are the same if another client has reused the
UserRefNum of a lost order, and assuming otherwise was fix-2.

Test: `test_resend_is_entered_after_a_fill_without_a_stored_epoch` fails without the fix.
`test_own_fill_is_a_trade_without_a_stored_epoch` is expected to fail.

Cost: None.
