# A node that was not restarted after `add-engine` stops at the next `day start`

Status: fixed for a node that answers within 500 ms. One that does not, or runs 0.4.0, still stops.

Found by: the project's records.

Symptom: The gateway or sequencer replica exits, and names the engine counts.

Cause: The open took the engine count from the admin node's config alone.

Fix: Before an open that adds an engine, the admin node reads each node's metric `configured_engines`. It refuses with `restart_required`, and names
the gateways and sequencer replicas that have fewer.

Test: `test_day_does_not_start_while_a_gateway_lacks_an_added_engine`. `test_day_does_not_start_while_a_paused_gateway_lacks_an_added_engine`
is expected to fail: the admin node cannot tell a paused node from one that is down.

Cost: Such an open waits up to 500 ms for a node that does not answer. That node, or one of 0.4.0, is not checked, and still stops if it lacks the
engine: a node that is down must not block the day.
