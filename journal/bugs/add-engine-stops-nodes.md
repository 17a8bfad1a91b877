# A node that was not restarted after `add-engine` stopped at the next `day start`

Status: fixed for every node that accepts a connection from the admin node. One that does not still stops if it runs with the old config.

Found by: the project's records.

Symptom: The gateway or sequencer replica exited, and named the engine counts.

Cause: The open took the engine count from the admin node's config alone. The first check took a paused node, or one of 0.4.0, for one that is down.

Fix: Before an open that adds an engine, the admin node reads each node's metric `configured_engines`. It refuses with `restart_required`, and names
the gateways and sequencer replicas that have fewer, that report no count, or that accept the connection but do not answer within 3 s.

The rest cannot be decided: a host that is cut off looks like one without power, whose nodes read the config when they start, and that must not block the day.

Test: `test_day_does_not_start_while_a_gateway_lacks_an_added_engine` and `test_day_does_not_start_while_a_paused_node_lacks_an_added_engine`.
`test_gateway_without_an_added_engine_stops_at_the_open` shows the rest.

Cost: Such an open waits up to 3 s. A paused node, or one of 0.4.0, must be restarted or stopped before it.
