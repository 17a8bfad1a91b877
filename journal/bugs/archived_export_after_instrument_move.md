# An archived day shows other executions after an instrument move and a new generation

Status: fixed

Found by: a model tester.

Symptom: An opening auction at 100 was exported as a continuous match at 101.

Cause: The replay used the current genesis's placement.

Fix: It uses the placement in the manifest. See [the archive's manifest](../archive-manifest.md).

Test: `test_export_is_unchanged_after_a_move_an_added_engine_and_two_generations`.

Cost: None.
