# second_restore_gives_archive_to_other_firm: After two restores, a firm read another firm's archived orders

Status: fixed

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: The export of a generation from another branch followed a move that this generation never had.

Cause: The current history decided, unless the manifest had more moves.

Fix: An archive is attributed by its manifest's accounts, moves and firm names, and by the current history's later moves of the same generation.

Test: `test_archive_keeps_its_firms_after_the_restore_of_another_branch`.

Cost: Each page of a firm's archive export rebuilds that history.
