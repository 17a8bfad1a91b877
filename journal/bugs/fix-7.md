# fix-7: after a restore, day rolls no longer freed FIX ClOrdIDs

Status: partly fixed; operator-15 is a duplicate. One roll is still missed if the login is away from the restore until
after that roll, and its gateway restarts after the roll too: nothing else tells two days with one number apart.

Found by: a model tester.

Symptom: Valid orders got reason 6 for as many rolls as the backup was days old.

Cause: The adapter kept the highest day number, and a restore lowers it.

Fix: It stores each number as reported. A roll that a gateway of a new generation has seen counts whatever its number.

Test: `test_roll_after_a_restore_frees_client_order_ids`. It fails on 22a83c2. Its `restart` case is expected to fail.

Cost: None known.
