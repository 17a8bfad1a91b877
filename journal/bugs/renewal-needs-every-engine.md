# renewal-needs-every-engine: a desk action stops an account at every engine while one engine is down

Status: fixed for a trade break, and for each order that does not depend on the new counters. Open for an order under a first position limit, and one that fits only by netting. No answer is wrong.

Found by: a model tester.

Symptom: While one engine of its set is down, the action makes each order of a logged-in account `unavailable`, until the engine returns.

Cause: Each action acquired a new epoch for its counters, and an epoch is active only once every engine has answered its fence.

Fix: An active account's owner corrects its counters from the break's event, unless its fence reply had the break. See [trade breaks](../trade-breaks.md#net-exposure-and-credit).

The other two actions need counters that a gross account does not keep. Keeping them always costs each order a cache line ([net limits](../net-limits.md#who-keeps-the-counters)), and an engine refuses a second fence of one epoch.
So they still take a new epoch, but only once every engine has answered a barrier. Until then the old epoch trades on: gross exposure is never below a side's net exposure, and other
instruments and sides need no position. The other orders, balance queries of a net account and its withdrawals wait.

The remaining design is a request for one engine's counters under the current epoch, since a position concerns one engine. It needs a new engine message, and was not built.
Deriving the counters from the responses was dropped: the gateway cannot tell which breaks and executions on the stream they include without a count for each engine on the order path.

Test: `BreakTest`, `FirstCounterTest`, and `BREAK_NET` in models/credit.pml. `FirstLimitTest.KnownBugLimitedOrderNeedsNoOtherEngine` and `FirstNetModeTest.KnownBugOrderThatFitsOnlyByNettingNeedsNoOtherEngine` show the rest.

Cost: 8 bytes for each engine and logged-in account. A break no longer holds the account's orders. The other two actions take one more round trip.
