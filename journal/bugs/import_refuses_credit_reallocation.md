# An updating import cannot move credit between accounts of a firm at its limit

Status: fixed for a gross account that can have no order. While it can, the import is refused with that reason, and two imports or `set-balance` commands do the same.

Found by: a model tester of the risk check.

Symptom: Balances of 10,000 and 0 cannot become 4,000 and 6,000 in one import, even between days.

Cause: A lowered balance frees its credit only once the engines have reported the account's use, and an import applies in one step.

Fix: A gross account's use is its `filled` while the market is closed, after its confirmed kill, and before its first grant of the generation. Under rule version 4, a lowered balance then retains only that.

For any other account, no import that applies in one step can be right. The sequencer's state is the same whether the account has no order, or its gateway has just
approved one for the whole balance. Accepting the import would put the firm above its limit in the second case; `MEASURE_FILLS_ONLY` in `models/credit.pml` shows that.
It would take a reservation at every lowered account's gateway before the commit, as a credit move has for one account. That was not built.

Test: `test_import_moves_only_unused_credit_within_a_firm_at_its_limit` and `test_import_moves_the_credit_of_an_account_without_orders`, whose case with a session is an expected failure.

Cost: None.
