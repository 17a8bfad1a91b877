# replication-1: An engine leader that received nothing canceled connected clients' orders

Status: fixed

Found by: a model tester.

Symptom: After 0.7 s of one-way loss, every login with cancel on disconnect got Canceled `Z`.

Cause: The leader counted its own loss of input as the gateways' silence, and its backups committed that.

Fix: Client timeouts count only time in which a backup answered the leader's heartbeats. This includes
`channel.timeout`. Testing only whether the leadership is confirmed would fail with a `leader_timeout` above 0.7 s, and
just after the link returns.

Test: `ChannelScenarioTest.LossOfTheLeadersInputIsNotTheClientsSilence` failed without the fix on all ten seeds.

Cost: Cancel on disconnect waits while the leader hears no backup.
