# leader_stays_failed_after_read_error: a new leader stayed `failed` after one read error of its log

Status: fixed

Found by: a model tester.

Symptom: A restarted replica became the leader, and one read of its log failed. It logged `leaving the group until restarted`. Nothing was lost.

Cause: [The earlier fix](replica_stays_failed_after_read_error.md) missed the leader's read of an uncommitted entry for a backup. After a restart, such entries
are only in the files. A start also ended the replica if a listing, an open or the seek to the checkpoint's index failed.

Fix: The leader leaves its group and repeats the read, as after a failed replay. A start repeats each of those steps. An entry that exceeds `mtu`, a refused
directory or format, an entry that cannot be applied and a divergence still end the replica, because a repetition changes none of them.

Test: `IoErrorTest.NewLeaderThatCannotReadAnUncommittedEntryRejoinsOnceReadsWork` and `IoErrorTest.StartContinuesAfterAnyOneCallFails`.

Cost: None.
