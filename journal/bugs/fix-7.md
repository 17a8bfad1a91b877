# fix-7: after a restore, day rolls no longer freed FIX ClOrdIDs

Status: fixed. operator-15 is a duplicate.

Found by: a model tester.

Symptom: Valid orders got reason 6 for as many rolls as the backup was days old.

Cause: The adapter kept the highest day number, and a restore lowers it.

Fix: It stores each number as reported. A roll that a gateway of a new generation has seen counts whatever its number.

Test: `test_roll_after_a_restore_frees_client_order_ids`. It fails on 22a83c2.

Cost: If the login is away from the restore until after a roll, and the gateway restarts after that roll too, one roll
is missed.
