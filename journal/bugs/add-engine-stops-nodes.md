# add-engine-stops-nodes: A node that was not restarted after `add-engine` stops at the next `day start`

Status: open

Found by: the project's records.

Symptom: The gateway or sequencer replica exits, and names the engine counts.

Cause: The open takes the engine count from the admin node's config alone.

Fix: Not attempted. The sequencer would have to poll every node for its count, as it does for a rule version.

Test: `test_day_does_not_start_while_a_gateway_lacks_an_added_engine`, which is expected to fail.
