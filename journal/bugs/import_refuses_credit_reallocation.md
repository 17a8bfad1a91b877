# An updating import cannot move credit between accounts of a firm at its limit

Status: fixed between days. While the day is open the import is refused, and two `set-balance` commands do the same.

Found by: a model tester of the risk check.

Symptom: Balances of 10,000 and 0 cannot become 4,000 and 6,000 in one import, even between days.

Cause: A lowered balance frees its credit only once the engines have reported the account's use, and an import applies in one step.

Fix: While the market is closed, a gross account's use is its `filled`. Under rule version 4, a lowered balance retains only that.

Test: `test_import_moves_only_unused_credit_within_a_firm_at_its_limit`.

Cost: None.
