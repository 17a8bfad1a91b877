# slow_syncs_prevent_election: With slow syncs, a group that had lost its leader elected none

Status: fixed

Found by: a model, while testing [slow_syncs_block_halt](slow_syncs_block_halt.md) with every disk slow.

Symptom: With syncs of 2 s on all three replicas, an election took 12 s and seven views. With 6 s, it had not ended
after a minute.

Cause: A candidate resigned after four leader timeouts, at most 6.4 s, even if it or its voter was still syncing the
view. The next view needed new syncs.

Fix: A candidate's timeout starts only once two replicas have synced its view. A candidate whose own disk hangs
therefore still resigns when both peers have synced. The wait is limited to a minute, since the candidate may not hear
one of them.

Test: `SlowDiskTest.OneElectionReplacesALeaderThatCrashesDuringSlowSyncs`.

Cost: If a candidate's disk hangs while it hears only one peer, the other two elect after a minute instead of 200 ms.
