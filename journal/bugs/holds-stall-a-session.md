# holds-stall-a-session: one account's held orders stopped the other accounts of its session

Status: fixed. The cause was reproduced with delayed links in a unit test; the run on separate machines was not repeated.

Found by: the project's own measurements.

Symptom: In the warm-up of [a run on 59 machines](../scaling.md#the-briefs-fleet-with-the-speed-work-of-041), one gateway let 1,234 holds expire. The longest round trip of its sessions was 6.3 s; the
same shard's other gateways had at most 0.34 s. No connection closed.

Cause: An account at its limit turns over its balance about once in each round trip to the engines, which was 15 ms or more. If it sends faster, its queue grows, and at 1,024 held requests the gateway
read its whole session only at that pace.

Fix: While another account of the session has sent a request within a second, the gateway keeps reading, and refuses the account's oldest requests beyond 4,096 as `overloaded`. An account that is alone is still
paced without a refusal. The session pauses at 16,384 held requests, which bounds its share of the gateway's queues.

Test: `HoldBacklogTest`.

Cost: Those refusals, and one comparison for each request.
