# sides-2: C++ `cancel_orders` directly after `move_to_gateway` left the other login's orders open

Status: fixed

Found by: a model tester.

Symptom: One of two accounts had moved. After both calls without a poll between them, `log_out` returned true with 3 orders open.

Cause: The move starts at the next poll, so the account still counted as recovered, and the filter was not stored.

Fix: A Mass Cancel is also stored while a move is requested. A resume of the old session does not clear it for a moved account.

Test: `MovedAccountTest.MassCancelAfterARequestedMoveAppliesToTheNewSession` and `MassCancelAfterARequestedMoveOutlastsAResume`;
without the fix no cancel is sent.

Cost: After these two calls, `log_out` waits for the new session, as in Python. The Mass Cancel's id can be resolved as not
live although its single cancels take effect.
