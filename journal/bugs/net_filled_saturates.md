# A net account's `filled` silently stops at 400,000,000,000,000

Status: fixed, in that no view shows a saturated sum.

Found by: a model tester of the risk check.

Symptom: After 2,100 trades of the largest size and price, every view has the maximum instead of the sum, without a marker.

Cause: No limit bounds the turnover in net mode, so `add_fill` saturates to keep 64 bits from overflowing. So do the sums of a firm without a limit.

Fix: The API has null for such a sum, and OUCH omits Filled. The trade export has the exact sum. A wider field would change the ledger, its files
and OUCH, and a limit on the turnover would refuse orders that fit.

Test: tests/cluster/test_saturated_sums.py. It replaces a unit test that expected a wider `filled`.

Cost: None.
