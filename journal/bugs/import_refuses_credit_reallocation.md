# An updating import cannot move credit between accounts of a firm at its limit

Status: open. No fix was tried. It errs on the safe side, and two `set-balance` commands do the same.

Found by: a model tester of the risk check.

Symptom: Balances of 10,000 and 0 cannot become 4,000 and 6,000 in one import, even between days.

Cause: A lowered balance frees its credit only once the engines have reported the account's use, and an import applies in one step.

Fix: While the market is closed, the stream alone has the use. The sequencer could free the credit at once then, if the import also applied
its decreases first.

Test: `test_import_moves_unused_credit_within_a_firm_at_its_limit`, expected to fail.
