# fix_order_id_repeats_for_recreated_login: A login that was created again after a restore repeated its OrderIDs

Status: fixed

Found by: a model tester.

Symptom: Two orders of one day had the OrderID `ACME-1`.

Cause: Deleting the earlier login's rows also deleted its series of UserRefNums.

Fix: The username's next UserRefNum outlasts them.

Test: `test_reused_username_gets_no_stored_report`.

Cost: The state directory has one more table, which 0.4.0 ignores.
