# risk-13: with a long `channel.heartbeat_interval`, an idle cluster rejected orders as `expired`

Status: fixed.

Found by: a model tester.

Symptom: With an interval of 2 s, 4 of 8 orders were rejected within milliseconds.

Cause: A gateway stamps an order with the log time of the engine's last ack, which on an idle channel is up to one
interval old. The deadline is 1 s, and validation allowed any interval.

Fix: The interval is limited to 500 ms, half of the deadline.

Test: `DeploymentFileTest.LimitsChannelHeartbeatIntervalToHalfTheOrderDeadline`. The released validation has no such
limit.

Cost: A config with a longer interval is refused.
