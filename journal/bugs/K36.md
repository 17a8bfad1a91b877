# K36: An election waits for both remaining disks

Status: an inherent limit. A stall that all replicas share no longer causes an election ([disk stalls](../disk-stalls.md)).

Found by: a model, from the project's records.

Symptom: If a leader crashes while a backup's disk stalls, orders wait until that disk has synced the new view.

Cause: Both voters sync the view before they vote.

Fix: None is possible without losing safety. With the leader down, both are needed. If they voted without a sync and
both lost power, no disk would show that a later view had committed, and the group would restart from the old leader's
log. [Syncing a bound in advance](../replica-roles.md#the-view-sync) was rejected, because it blocks groups that recover
today. The record's other two delays are matters of speed, and were not measured again.

Test: `SlowLeaderTest.KnownBugElectionDoesNotWaitForAStalledDisk`, expected to fail.

Cost: None.
