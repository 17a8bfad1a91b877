# slow-gateway: a gateway that lacks CPU time keeps its sessions

Status: open. It is a delay, and no answer is wrong. `cluster drain` moves the sessions.

Found by: a model tester.

Symptom: Its clients see long round trips and refusals, while other gateways are idle ([the measurements](../scaling.md)).

Cause: A client leaves only after `silence_timeout`, and a gateway closes its sessions only while `HealthMonitor::is_isolated`. Both measure silence, and stalls of
tens of milliseconds cause none. The health monitor also discounts the gateway's own stalls.

Fix: None; no attempt was built. The replicas' rule does not carry over. A handover is invisible to clients, but a closed session has its orders canceled if it has cancel
on disconnect, and a plain client may not reconnect. The rule also compares replicas with equal loads, whereas an idle gateway has no stalls even on the same starved host, so
sessions would move back and forth, as in [a failover storm](failover-storm.md). A fix needs a message that invites a library to move, and a measure of a gateway's spare CPU time.

Test: `test_client_leaves_a_gateway_that_lacks_cpu_time`, expected to fail.

Cost: None.
