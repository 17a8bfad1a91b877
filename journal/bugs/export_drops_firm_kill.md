# export_drops_firm_kill: an export and import lifted a firm's kill or suspension

Status: fixed

Found by: a model tester.

Symptom: Both commands exited with 0, and the new cluster accepted the account's orders.

Cause: The file had only the account's own kill.

Fix: It has `firm_state`. As for `killed`, an import refuses a block that is not in effect.

Test: `test_import_does_not_drop_a_firms_block`.

Cost: One more column.
