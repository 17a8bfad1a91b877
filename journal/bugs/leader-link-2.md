# leader-link-2: An engine leader with a slow inbound link kept its role, and every order expired

Status: fixed

Found by: a model tester.

Symptom: With its input delayed by 1.0 to 1.6 s, the leader logged `handing over` every 2 s and never did.

Cause: It offers the role on an ack for its whole log, and refused proposals for only 1 s to get one.

Fix: It waits for 1 s plus the round trip to its faster backup. A sudden delay is now ended sooner, by
[leader-link-1](leader-link-1.md). In an idle group, such a replica 0 also counted as keeping up and took the role back, so its acks
now count only with a round trip within `leader_timeout`.

Test: `SlowLeaderTest.LeaderWhoseInputDelayExceedsTheYieldTimeHandsOver` and
`HandoverTest.IdleReplicaWithDelayedInputIsNotOfferedTheRole` failed without the fix.

Cost: A handover that fails refuses proposals for one more round trip. A delay that rose gradually in an idle group is noticed
only with the next entry, and orders can expire until the handover, 1 s and one round trip later.
