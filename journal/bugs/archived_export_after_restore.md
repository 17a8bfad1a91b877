# After a restore, an archived day omits an engine and names another instrument

Status: fixed

Found by: a model tester.

Symptom: The export exited with 0, lacked one engine's events, and gave ALPHA's events the symbol GAMMA.

Cause: It used the current symbols and engine count.

Fix: It uses the manifest's, and is refused until the cluster has that many engines. See [the archive's manifest](../archive-manifest.md).

Test: `test_export_is_unchanged_or_refused_after_a_restore_voids_an_engine_and_a_symbol`.

Cost: For an archive of 0.4.0, an engine that a restore has voided is noticed only if its directory is on engine 0's host.
