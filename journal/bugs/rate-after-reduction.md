# rate-after-reduction: reducing and restoring a rate limit refilled its bucket

Status: fixed. The first fix of [records-5](records-5.md) caused it.

Found by: a model, by reading. It was reproduced on the gateway's test cluster, with the limits 2, 1 and 2.

Symptom: an account used its burst. After a reduction and a raise to the same limit, it could at once send the difference
again: 37 orders for the limits 20, 3 and 20.

Cause: a reduction kept the used fraction of the bucket, and a raise counted that fraction in tokens of the lower limit.
The simulator's limit checker had the same mistake. It also moved the orders that followed a raise back to its time.

Fix: the bucket stores the rate at which its used tokens refill, so no change of the limit alters their number. The
checker keeps the rate and the arrival time of each order.

Test: `ControlTest.ReducedAndRestoredMessageRateDoesNotRefillTheBucket`, the seeded
`RateLimiterTest.RandomChangesAndTakeoversNeitherExceedTheRateNorRefuseWithinIt`, and `LimitCheckerTest`.

Cost: a few instructions for each order of a rate-limited account; not measured.
