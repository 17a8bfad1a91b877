# first-entry-blocks-election: a new group elected forever after its first leader lost power

Status: fixed

Found by: the simulator, at seed 156744 of a sweep of 60,000.

Symptom: The first leader synced its first entry, sent it to nobody, and lost power. The other two then resigned every view. Nothing had been
committed, so nothing was lost.

Cause: A candidate with an empty log needed both peers' votes. The former leader had a more recent log, so it gave none, and it could not lead,
because it was no voter.

Fix: Such a candidate needs both peers' replies, and the usual quorum. A reply shows that the peer has left view 0, which is the rule's purpose.
`models/replication.pml` already lets two intact replicas elect.

Test: `NewGroupTest.StartsAfterItsFirstLeaderLostPowerWithTheOnlyEntry`.

Cost: None.
