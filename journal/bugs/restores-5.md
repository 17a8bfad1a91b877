# restores-5: a misleading error and two incomplete steps in the procedure for a new generation

Status: fixed

Found by: a model tester, as three leads.

Symptom: Repeating a `new-generation` that was interrupted after its last rename asked for other sources. The runbook did
not say how to create `DIR` from a damaged backup. Its step 6 omitted an action whose only confirmed row is `duplicate`.

Cause: The repetition planned a further generation from directories that had not run yet. The steps were incomplete.

Fix: The error says that the generation is installed, and names the next step. The runbook has both steps.

Test: `test_repetition_of_an_installed_generation_names_the_next_step` in tests/cluster/test_generation_sources.py fails
without the fix. `test_new_generation_continues_from_a_damaged_backup_alone` follows the new step. Step 6 has no test.

Cost: None.
