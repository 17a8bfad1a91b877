# stall-timeout: the pause of one engine leader gave `unavailable` to orders that fitted

Status: fixed. The fixes of orders-1 and orders-5 had introduced it, and no release had it.

Found by: a model tester of the core. The unchanged outside audit also failed.

Symptom: During a leader change, a resubmitted order was refused and a sell was canceled with `K`. After `day start` had
returned, orders were refused for up to 250 ms more.

Cause: An engine counted as stalled after 250 ms, but `cluster init` sets `leader_timeout` to 400 ms. An engine that was
late for the open was asked again only every 250 ms.

Fix: The stall timeout is twice `leader_timeout` plus 150 ms, and a late engine is asked every 5 ms.

Test: `RequestOrderTest.LeaderChangeIsNoStall` and `DayRollTest.EngineThatConfirmsTheOpenLateGetsOrdersAtOnce`; without
the fix the orders were refused.

Cost: With a `leader_timeout` of 400 ms, requests that depend on a dead engine wait for 950 ms instead of 250 ms. After
several leader changes in a row the replicas double their timeout, and such a change counts as a stall again.
