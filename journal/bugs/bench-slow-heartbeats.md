# bench-slow-heartbeats: the load's idle sessions failed over between two heartbeats

Status: fixed

Found by: a model.

Symptom: With the valid setting `gateway.heartbeat_interval = "500ms"`, a run of 2 s without faults had 681 disconnects.

Cause: The load always used the library's default `silence_timeout` of 300 ms.

Fix: It uses three heartbeat intervals, if that is longer.

Test: `test_idle_session_does_not_fail_over_between_slow_heartbeats` fails without the fix.

Cost: None with the default interval.
