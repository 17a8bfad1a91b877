# show_mixes_modes: `account show` had a later sequence and balance beside an earlier mode and credit

Status: fixed, unless the balance changes during each of three reads. `credit` is then older than the answer's sequence. 0.4.0 has it too.

Found by: a model tester.

Symptom: While the owner was paused, `set-mode net` and `set-balance` applied during a query. Its answer had the mode gross, the net `available`, the new balance and the old credit.

Cause: The amounts came from a later ledger than the settings.

Fix: A change of the mode or the balance between the two repeats the query, at most twice. Amounts of another mode are never used.

Test: `test_account_has_the_mode_and_credit_of_its_sequence`.

Cost: Such a query takes up to three times as long.
