# holds-stall-a-session: one account's held orders stop the other accounts of its session

Status: open. It is a delay, and no answer is wrong. The cause was reproduced with delayed links in a unit test; the run on separate machines was not repeated.

Found by: the project's own measurements.

Symptom: In the warm-up of [a run on 59 machines](../scaling.md#the-briefs-fleet-with-the-speed-work-of-041), one gateway let 1,234 holds expire. The longest round trip of its sessions was 6.3 s; the
same shard's other gateways had at most 0.34 s. No connection closed.

Cause: An account at its limit turns over its balance about once in each round trip to the engines, which was 15 ms or more. If it sends faster, its queue grows, and at 1,024 held requests the gateway
reads its whole session only at that pace.

Fix: None. Reading on while another account was active, and refusing the first one's requests beyond 4,096, was built and reverted: a model tester got `overloaded` for 2,949 of 5,000 pipelined
orders that each fit, on a healthy cluster. Refusing only after the session has been paused for a second is untried.

Test: `HoldBacklogTest.KnownBugAnotherAccountOfTheSessionIsServed` is an expected failure. `AccountThatSharesItsSessionIsPausedInsteadOfRefused` fails with the reverted rule.

Cost: None.
