# core-6: A gateway closed every session when a group stopped committing

Status: fixed

Found by: a model tester.

Symptom: After a disk stall of 3.5 s, or with both backups of a group down, a gateway with a pending request called
itself isolated. Its clients could no longer cancel, and cancel on disconnect removed their orders.

Cause: The leader still answered probes, so an idle gateway reported that it had every group. The busy one concluded
that it alone was cut off.

Fix: A leader that has entries to apply and applies none for a second says so in every ack, and the group then counts as
unavailable at each client. Letting the busy gateway excuse itself instead was rejected: it would stay with a deposed
leader for longer.

Test: `ChannelScenarioTest.GroupThatCommitsNothingIsUnavailableToIdleClientsToo` failed without the fix.

Cost: A flag in a channel's ack.
