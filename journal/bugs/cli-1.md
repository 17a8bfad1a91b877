# cli-1: `new-generation` ignored a mistyped engine or admin source

Status: fixed

Found by: a model tester, from the code.

Symptom: With `--source mistyped/engine-0-2 --accept-data-loss`, the command started the generation and exited with 0.
Its list of voided executions would omit those that only the intended directory had.

Cause: An engine or admin directory that could not be read was skipped if another was usable, also if the operator had
named it.

Fix: Each `--source` must be an existing directory.

Test: `test_new_generation_refuses_a_source_that_does_not_exist`; it fails without the fix.

Cost: None known.
