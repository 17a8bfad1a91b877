# commands-6: `--generation 255` left no generation for a backup or restore

Status: fixed

Found by: a model tester.

Symptom: The restore succeeded, and every later backup and restore failed.

Cause: The option could use up all 8 bits of the generation at once. A backup verifies itself by deriving the next
generation.

Fix: It is at most 200, or 10 above the next generation.

Test: `test_restore_leaves_generations_for_later_ones` in tests/cluster/test_recovery_inputs.py, which fails without the
fix.

Cost: A cluster that is already in generation 255 stays without backups.
