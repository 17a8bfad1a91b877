# rate-after-slow-grant: a slow login refilled the rate limit's bucket twice

Status: fixed. The fix of orders-6 (see risk-4) had introduced it, and no release had it.

Found by: two model testers.

Symptom: With a grant or a fence that took 500 ms, 497 orders were accepted where the limit allowed 450.

Cause: The engine measures the time to a full bucket at the fence, and the gateway added it to the time of the login.

Fix: It is added to the fence's commit time, clamped to the fence's round trip in case the clocks differ. The first
attempt used the time at which the fence was sent, and missed a slow path to the engine.

Test: `ControlTest.SlowGrantDoesNotRefillTheBucketTwice` and `SlowFenceDoesNotRefillTheBucketTwice`; without the fix the
order was accepted.

Cost: If the old session was still trading at the fence, the new one's orders that waited for it count as one burst.
