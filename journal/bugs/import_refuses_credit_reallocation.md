# An updating import cannot move credit between accounts of a firm at its limit

Status: fixed for a gross account that can have no order. While it can, the import is refused with that reason, and two imports or `set-balance` commands do the same.

Found by: a model tester of the risk check.

Symptom: Balances of 10,000 and 0 cannot become 4,000 and 6,000 in one import, even between days.

Cause: A lowered balance frees its credit only once the engines have reported the account's use, and an import applies in one step.

Fix: A gross account's use is its `filled` while the market is closed, after its confirmed kill, and before its first grant of the generation. Under rule version 4, a lowered balance then retains only that.

For any other account, no import that applies in one step can be right. The sequencer's state is the same whether the account has no order, or its gateway has just
approved one for the whole balance. Accepting the import would put the firm above its limit in the second case; `MEASURE_FILLS_ONLY` in `models/credit.pml` shows that.
So the account must be kept from using the credit between its measurement and the commit. None of these designs was built:

| Design | Against |
|---|---|
| Lower the balances, measure, then apply the rest or undo | It is not all or nothing: another action can take the freed credit before the undo, and a backup can have one half |
| The engines refuse the account's orders until the commit | They refuse orders that fit both balances, for as long as any engine is down |
| Reserve the difference at each owner, as a withdrawal does | Safe. But a gateway releases a reservation only at a `kWithdrawal` or at a refusal, and takes the answers in order. A release at `kBalanceSet` needs new gateway messages, and the sequencer must keep the batch until the last owner has decided |

Test: `test_import_moves_only_unused_credit_within_a_firm_at_its_limit` and `test_import_moves_the_credit_of_an_account_without_orders`, whose case with a session is an expected failure.

Cost: None.
