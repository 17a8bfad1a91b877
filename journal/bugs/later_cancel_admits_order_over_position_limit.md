# later_cancel_admits_order_over_position_limit: a Cancel freed a position limit for an earlier order

Status: fixed. A regression of the fix of [cancel-behind-replace](cancel-behind-replace.md); the limit itself was never exceeded.

Found by: a model tester.

Symptom: During a login, or directly after a first position limit, an Enter that one request at a time rejects was accepted, because a later Cancel had freed its shares.

Cause: The gateway retained a Cancel's shares for the requests that it had overtaken only while the account was active with a position check, and each epoch replaced that check.

Fix: It also retains them while an epoch or a renewal is pending, and a new epoch keeps them.

Test: `UncountedPositionOrderTest.LaterCancelDoesNotAdmitAnEarlierOrder`.

Cost: One more test of a flag for each response.
