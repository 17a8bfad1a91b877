# risk-5: one client's Replace chain aborted the gateway

Status: fixed.

Found by: a model tester of exposure, fencing and matching.

Symptom: A buy of 999,999 at 199,999 and 6,000 unanswered Replaces of it failed an overflow assertion in `Money`, which
ended every session of the gateway.

Cause: Each unanswered Replace may release the whole order. `ReleaseBound` summed these maxima in 64 bits, and the
balance does not bound that sum.

Fix: The sums have 128 bits. Saturation would not do, because each answer subtracts its term again.

Test: `HoldTest.ReleasesOfAnUnansweredReplaceChainMayExceedTheRangeOfMoney`; without the fix it aborts at the same
assertion.

Cost: A larger record for each unanswered request.
