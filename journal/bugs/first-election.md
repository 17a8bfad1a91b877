# first-election: A group that lost two disks could start again as a new one

Status: fixed

Found by: the simulator, on a branch that was never released. Only its one-line description survived, so this may be
another fault of the same kind.

Symptom: If replica 2 was cut off during the first election, and the other two later lost their disks, the group served
from an empty log instead of staying `blocked`.

Cause: The first view needed three pre-votes but only two votes, so replica 2 could stay in view 0 while entries
committed.

Fix: A candidate with an empty log needs both peers' replies (at first their votes: see [first-entry-blocks-election](first-entry-blocks-election.md)).

Test: `NewGroupTest.TwoErasedDisksNeverLookLikeANewGroup` failed without the fix.

Cost: A new group waits for all three replicas until its first entry has reached a backup.
