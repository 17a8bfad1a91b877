# obsolete-marker-tail: An older marker's unacknowledged entries counted as a loss

Status: fixed

Found by: the simulator's fault `other_marker`.

Symptom: A replica that started with an earlier marker was judged damaged. With one faulty disk beside it, the group
stayed `blocked`.

Cause: The log had to reach the end of any marker's ring, although a later view may drop entries that nobody committed.

Fix: The end of an obsolete marker counts only if its process was a voter, in a view that is not before the directory's.

Test: `CrashedMarkerTest.UnacknowledgedEntriesOfAnOlderMarkerAreNoLoss` failed without the fix.

Cost: A rolled-back directory beside a non-voter's marker counts as an old disk, which the failure model allows.
