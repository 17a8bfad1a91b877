# account_list_mixes_sequences: `account list` showed one half of a credit move

Status: fixed

Found by: a model tester, as a lead.

Symptom: While credit moved between two accounts of a firm, the listed balances did not add up to the firm's.

Cause: A row took its balance from its gateway's view, which is read after the ledgers, and separately for each gateway.

Fix: `account list` and `account top` take `balance` and `filled` from the one copy of the ledgers. A later trade counts as reserved.

Test: `test_listed_balances_are_of_one_sequence_while_credit_moves`.

Cost: `reserved` is null for an account whose use only a later deposit explains, or whose `filled` a break or a new day has lowered during the query.
