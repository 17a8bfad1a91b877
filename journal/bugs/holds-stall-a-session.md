# holds-stall-a-session: one account's held orders stop the other accounts of its session

Status: fixed for a backlog of up to 16,384 requests, and open beyond that. It is a delay, and no answer is wrong. The cause was reproduced with delayed links in a unit test; the run on separate machines was not repeated.

Found by: the project's own measurements.

Symptom: In the warm-up of [a run on 59 machines](../scaling.md#the-briefs-fleet-with-the-speed-work-of-041), one gateway let 1,234 holds expire. The longest round trip of its sessions was 6.3 s; the
same shard's other gateways had at most 0.34 s. No connection closed.

Cause: An account at its limit turns over its balance about once in each round trip to the engines, which was 15 ms or more. If it sends faster, its queue grows, and at 1,024 held requests the gateway
read its whole session only at that pace.

Fix: While another account of the session has been active within a second, and the gateway holds under a quarter of its limit, it reads on up to 16,384 held requests, and then pauses as before. It refuses nothing for that.

| Option | Result |
|---|---|
| Refuse the account's requests beyond 4,096 | Built and reverted: a model tester got `overloaded` for 2,949 of 5,000 pipelined orders that each fit, on a healthy cluster |
| Refuse only after the session has been paused for a second | Not built, because it refuses the same orders: at 15 ms for each, those 5,000 pause the session for over a minute |

A connection is one ordered stream. If one account keeps sending faster than its orders are decided, any store fills, and only refusals could then let the others pass; see [plain-overload](plain-overload.md).

Test: `HoldBacklogTest.AnotherAccountOfTheSessionIsServed`. `KnownBugAnotherAccountIsServedBeyondTheSharedWindow` is an expected failure, and checks that nothing is refused. On a cluster, 25,000 such orders beside another account were all accepted.

Cost: One comparison for each request, and the memory of those held requests. A request that is read earlier also counts earlier against `max_messages_per_second`.
