# full_ring_closes_sessions: One engine's full ring made busy gateways close all their sessions

Status: fixed

Found by: a model tester.

Symptom: A gateway that sent orders to that engine became `isolated`, and closed the sessions of accounts at other
engines too.

Cause: Acks told an idle gateway that the engine worked, because the leader had applied all that it had logged. The busy
one therefore blamed its own link.

Fix: An ack reports a stall once the leader has had no room for that peer's messages for a second.

Test: `SlowDiskTest.EngineWithABacklogIsUnavailableToIdleGatewaysAndTakesControls`.

Cost: Idle gateways also refuse that engine's orders at once.
