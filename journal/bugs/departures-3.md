# departures-3: a log of an unreleased build can fail every sequencer

Status: not a bug. No release writes such a log.

Found by: a model tester.

Symptom: Under 85189ac, a login waited through a restart of the sequencer group and won. A later build refuses that
login on replay, and stops because its output differs from the trade journal.

Cause: The fix of [grants-6](grants-6.md) advances the recorded arrivals by the skipped log time, which logs have only
since 711460c. Releases cb9feb4, 22a83c2 and 452669b precede that commit.

Fix: None. The data of unreleased builds is unsupported.

Test: `released_log_test` replays the releases' logs. The model tester replayed this scenario from all three releases
without a failure.

Cost: None.
