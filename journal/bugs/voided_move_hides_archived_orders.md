# voided_move_hides_archived_orders: After a restore had voided a move, the new firm's archived orders were in no firm's export

Status: fixed

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: The export had none of its rows, and exit code 0.

Cause: The accounts came from the current history.

Fix: They come from [the manifest](second_restore_gives_archive_to_other_firm.md).

Test: `test_archive_keeps_the_firm_of_a_move_that_a_restore_has_voided`.

Cost: None.
