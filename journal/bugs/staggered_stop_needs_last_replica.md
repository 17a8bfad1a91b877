# staggered_stop_needs_last_replica: After a staggered stop, a group needed the replica that stopped last

Status: fixed if the replicas stop cleanly within 5 minutes. For the rest, no fix is possible that keeps the witness. Nothing is lost. 0.4.0 does not have it.

Found by: a model tester.

Symptom: A group's replicas were stopped 2 s apart, and kept their markers. The first two were started, and stayed `blocked` until the third returned or was replaced.

Cause: The second replica took the first for lost after 1 s, and named the third as its [witness](../sites.md#a-witness). It then does not vote before that one has answered, even with its marker.

Fix: A replica announces its clean stop. For 5 minutes after that, its peers name no witness, and so start as under 0.4.0. The Spin model now mixes stops with and without a witness. It
has no error with 4 views and 2 faults (17 million states) or 2 views and 3 faults (24 million), and still rejects the four mutants.

The rest: C has crashed or has long been stopped, B names A, and A stops and is lost. A's stop cannot release B, because it can tell only its own disk. So B and C cannot tell this from a cut link to
a running A. If they committed then, B could start from a copy of its disk at the stop, which A would confirm like a reboot. Spin finds that loss in `MARKER_SKIPS_WITNESS`. An expiring
witness would rest on clocks that a paused machine stops. The group continues once A's host is replaced.

Test: `WitnessTest.FirstTwoReplicasOfAStaggeredStopContinue` and the two tests after it. `WitnessTest.KnownBugStoppedSurvivorContinuesWithTheThirdReplicaAlone` shows the rest.

Cost: For 5 minutes after a replica has stopped cleanly or left because of its disk, a reboot of a second blocks the group until the first returns, as in 0.4.0. `replication_has_witness` is 0 meanwhile.
