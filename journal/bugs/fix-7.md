# fix-7: after a restore, day rolls no longer freed FIX ClOrdIDs

Status: fixed. operator-15 is a duplicate.

Found by: a model tester.

Symptom: Valid orders got reason 6 for as many rolls as the backup was days old.

Cause: The adapter kept the highest day number, and a restore lowers it.

Fix: It stores each number as reported. A day that started in a later generation than the stored one is new whatever its
number, which the option DayStartSequence shows. A first attempt relied on the gateway's having seen the roll, and
missed it after a restart of the gateway.

Test: `test_roll_after_a_restore_frees_client_order_ids`. It fails on 22a83c2.

Cost: An end marker is 10 bytes longer.
