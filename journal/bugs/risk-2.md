# risk-2: after a self-trade cancel, a Replace that could not fit stalled the account

Status: fixed.

Found by: a model tester of exposure, fencing and matching.

Symptom: The Replace and all later orders waited for `hold_timeout`, and it got `unavailable`.

Cause: The order's last response named the canceled maker, so the order counted as unanswered for good.

Fix: Each unanswered request records its order, and its completion updates that order.

Test: `RequestOrderTest.ReplaceThatCannotFitIsRejectedAtOnceAfterASelfTradeCancel`; without the fix no answer came.

Cost: None.
