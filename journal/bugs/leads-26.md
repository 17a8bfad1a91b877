# leads-26: `account show` reported a negative `available` for an account within its balance

Status: fixed

Found by: a model tester.

Symptom: With a paused gateway and a deposit during the query, it showed a balance of 1,000 with 9,000
reserved.

Cause: The query read the ledger, waited for the owner, and then added the engines' newer totals.

Fix: It reads the ledger again after the totals, and repeats both if they do not belong together. After three
tries `reserved` is null. Lists do so only for rows that exceed their balance.

Test: `test_deposit_during_a_query_does_not_make_the_available_amount_negative`.

Cost: One more ledger read when `reserved` comes from the engines.
