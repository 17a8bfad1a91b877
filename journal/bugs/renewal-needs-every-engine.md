# renewal-needs-every-engine: a desk action stops an account at every engine while one engine is down

Status: fixed for a trade break. Open for `set-mode net` and a first position limit. It is an outage of that account, and no answer is wrong.

Found by: a model tester.

Symptom: While one engine of its set is down, the action makes each order of a logged-in account `unavailable`, until the engine returns.

Cause: Each action acquired a new epoch for its counters, and an epoch is active only once every engine has answered its fence.

Fix: An active account's owner corrects its counters from the break's event, unless its fence reply had the break. See [trade breaks](../trade-breaks.md#net-exposure-and-credit).

The other two actions need counters that a gross account does not keep. Keeping them always costs each order a cache line ([net limits](../net-limits.md#who-keeps-the-counters)), and an engine refuses a second fence of one epoch.
The remaining design is an epoch that is active at the engines that have replied, with the previous epoch's gross exposure as its bound. It changes the rule behind P1 and P2, and was not built.

Test: `BreakTest`, and `BREAK_NET` in models/credit.pml. `FirstCounterTest.KnownBugNeedsNoOtherEngine` shows the rest.

Cost: 8 bytes for each engine and logged-in account. A break no longer holds the account's orders.
