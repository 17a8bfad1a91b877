# A net account's `filled` silently stops at 400,000,000,000,000

Status: fixed in the API, the commands and the console. OUCH's Filled has 64 bits, and is still omitted from 4 x 10^14.

Found by: a model tester of the risk check.

Symptom: After 2,100 trades of the largest size and price, every view has the maximum instead of the sum, without a marker.

Cause: No limit bounds the turnover in net mode, so `add_fill` saturates to keep 64 bits from overflowing. So do the sums of a firm without a limit.

Fix: For a saturated ledger, the admin node adds up the account's day from the trade journal, in 128 bits. That also gives the exposure of such an account in gross mode.
A firm's sums have 128 bits. A wider ledger would change its files and the order path, a higher maximum would only move the bug, and a limit on the turnover would refuse orders that fit.

OUCH cannot have the sum in general: Filled is a signed 64-bit count of 0.0001, so it ends at 9.2 x 10^14, and 4,635 trades of the largest size and price exceed that. Released clients refuse another length, so
an exact answer needs a new option. Between the two bounds, a gateway could read the account's day from the journal for each query; that was not built, since the omission would remain. No answer is wrong.

Test: tests/cluster/test_saturated_sums.py, with a sum beyond 64 bits, a break, and a sequence of the previous day.
Its `test_filled_is_exact_in_ouch` is expected to fail.

Cost: Each query of such an account reads its day, and for an earlier day its whole history. If retention has removed that, `filled` is null.
