# holds-stall-a-session: on separate machines, expiring holds stopped a session for 6 s

Status: open. It was seen once, and no answer was wrong.

Found by: the project's own measurements.

Symptom: In the warm-up of [a run on 59 machines](../scaling.md#the-briefs-fleet-with-the-speed-work-of-041), one gateway let 1,234 holds expire. The longest round trip of its sessions was 6.3 s; the
same shard's other gateways had at most 0.34 s. No connection closed.

Cause: Not shown. An account at its limit turns over its balance about once in each round trip to the engines, which was 15 ms or more. Probably one such account sent faster than that, and
its full queue paused the session that it shares with 237 others.

Fix: None.

Test: None, because it has not been reproduced.

Cost: None.
