# A net account's `filled` silently stops at 400,000,000,000,000

Status: open in part: no view has a wrong value, but none has the exact one from 4 x 10^14.

Found by: a model tester of the risk check.

Symptom: After 2,100 trades of the largest size and price, every view has the maximum instead of the sum, without a marker.

Cause: No limit bounds the turnover in net mode, so `add_fill` saturates to keep 64 bits from overflowing. So do the sums of a firm without a limit.

Fix: The API has null for such a sum, and OUCH omits Filled. The trade export has the exact sum. A wider field would change the ledger, its files
and OUCH, and a limit on the turnover would refuse orders that fit.

Test: tests/cluster/test_saturated_sums.py. `FilledLimitTest.KnownBugTurnoverAboveTheLimitIsCounted` is an expected failure.

Cost: None.
