# An engine that is added later makes every earlier archive unreadable

Status: fixed

Found by: a model tester.

Symptom: The export reported a gap of an engine that the generation never had.

Cause: It used the current engine count.

Fix: It uses the manifest's. See [the archive's manifest](../archive-manifest.md).

Test: `test_export_is_unchanged_after_a_move_an_added_engine_and_two_generations`.

Cost: None.
