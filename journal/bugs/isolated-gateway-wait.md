# isolated-gateway-wait: the simulator began its liveness steps before an isolated gateway was closed

Status: fixed.

Found by: the simulator, in one of about 30,000 seeds.

Symptom: Seed 204077 at 44cd792 failed `liveness`: a withdrawal got the true answer "unavailable", because its account's
gateway was cut off.

Cause: The simulator waited `channel.timeout` plus 1 s for the groups to close that gateway's channels. A new leader starts
that timeout again, and leadership had returned to replica 0 after 1.6 s.

Fix: It waits one more timeout if a leader was elected meanwhile. The steps and their limits are unchanged.

Test: That seed, which passes with this change alone.

Cost: None.
