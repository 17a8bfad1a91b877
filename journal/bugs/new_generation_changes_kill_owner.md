# A new generation turns a firm's own kill into the venue's

Status: fixed

Found by: a model tester.

Symptom: The firm's operator could no longer reinstate the account that it had killed.

Cause: `GenesisAccount` lacked `is_killed_by_firm`.

Fix: It has that field under rule version 4.

Test: `test_last_trades_and_kill_owners_survive`, which compares a restart, a new generation, a restore and a promotion.

Cost: None.
