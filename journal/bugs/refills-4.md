# refills-4: the manual misdescribed a raise of the rate limit just after a reduction

Status: fixed

Found by: a model tester of the fix of [rate-after-reduction](rate-after-reduction.md).

Symptom: After limit 1000, 900 orders, limit 10 and limit 500, only about 100 of 450 further orders were accepted.

Cause: The manual omitted that such a raise counts the 900 in full. That client exceeds 500 a second, so the rejects are
right.

Fix: The manual says so.

Test: None; no behavior changed.

Cost: None.
