# After a restore, a firm's viewer exports another firm's archived orders

Status: fixed

Found by: a model tester.

Symptom: An account id that was newer than the backup was created again for another firm, whose viewer then got the first account's archived orders.

Cause: The export selected an earlier generation's rows by the firm's current account ids.

Fix: For the preceding generation, it selects only the accounts that the genesis has. For any other, it compares each account's
firm with that in [the archive's manifest](../archive-manifest.md), and refuses a difference.

Test: `test_reused_account_id_shows_no_archived_order`.

Cost: None.
