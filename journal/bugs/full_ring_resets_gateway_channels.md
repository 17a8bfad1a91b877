# full_ring_resets_gateway_channels: An engine with a full ring closed healthy gateways' channels

Status: fixed

Found by: a model tester.

Symptom: With syncs of 6 s, gateways logged `engine 0 reset its channel: closing every session`, and cancel on
disconnect removed orders at healthy engines.

Cause: A confirmation counted only once it was logged. When a slot became free, the leader's timeout could precede the
gateway's next probe.

Fix: A new confirmation that the log refuses restarts the client's timeouts.

Test: `SlowDiskTest.FullRingDoesNotCloseAClientThatConfirmsItsOutput`.

Cost: None.
