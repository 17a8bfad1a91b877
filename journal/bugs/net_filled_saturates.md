# A net account's `filled` silently stops at 400,000,000,000,000

Status: open. No fix was tried. Net exposure and positions stay exact.

Found by: a model tester of the risk check.

Symptom: After 2,100 trades of the largest size and price, every view has the maximum instead of the sum, without a marker.

Cause: No limit bounds the turnover in net mode, so `add_fill` saturates to keep 64 bits from overflowing.

Fix: It needs a wider field in the ledger, its files and OUCH, or a limit on the turnover, or a marker in each answer.

Test: `FilledLimitTest.KnownBugTurnoverAboveTheLimitIsCounted`.
