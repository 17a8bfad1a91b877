# stream-5: a login never completed if its executions were in a hole of the journal

Status: fixed.

Found by: a model tester of the stream.

Symptom: with one segment gone from all three replicas, a login got part of its executions and no end marker. The loss
was also counted again at each rebuild.

Cause: a replica refused a hole with the same status as a file that it was still copying, so requesters retried forever.

Fix: a replica records the ranges that both peers lacked too, and refuses them with the new status `kLost`. That is
final once every replica has been asked twice. A login gets HistoryUnavailable, and an export names the range.

Test: `TradeJournalTest.ReplayThroughAHoleIsUnavailableAndTheLossCountsOnce`. Without the fix, neither replay ends.

Cost: one new wire value, and the new optional file `trades.lost`.
