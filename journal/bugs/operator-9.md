# operator-9: a restore repeated the sequences and match numbers of an earlier generation

Status: partly fixed.

Found by: a model tester.

Symptom: After a new generation (operator-9) or an earlier restore (K13), two different trades had the same numbers.

Cause: The next generation was the backup's plus 1, and nothing outside the cluster directory recorded a later one.

Fix: Each sequencer replica records its generation beside the cluster directory when it starts. `restore` and
`new-generation` start above it, and the skipped generations count as empty. On a new machine nothing can know what ran
since the backup: two restores then have equal inputs, and the 8 bits of a generation leave no room for a clock or a
random value. There the operator passes `--generation`.

Test: `test_no_order_of_restores_and_new_generations_repeats_a_number` in tests/cluster/test_backup_completeness.py.
It fails without the fix.

Cost: One file beside the cluster directory.

Open: `test_second_restore_on_a_new_machine_repeats_no_number` shows the remainder, and is expected to fail.
