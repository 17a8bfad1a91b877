# totals-1: the FIX adapter failed over between two heartbeats, and canceled an idle client's orders

Status: fixed

Found by: a model tester.

Symptom: With the valid setting `gateway.heartbeat_interval = "500ms"`, an idle FIX session failed over 15 times in 5 s. With
cancel on disconnect, its resting order was canceled.

Cause: The adapter has the library's default `silence_timeout` of 300 ms, and no option for it.

Fix: A connection that sends a client token, as the adapter does, gets heartbeats as if the interval were at most 100 ms. A
longer timeout would have slowed every failover, and a query as a probe can wait for an engine.

Test: `ClientTokenLimitsTheHeartbeatInterval` fails without the fix.

Cost: None with the default interval. The gateways need this release.
