# leader-link-1: An engine leader that received nothing cost 1.6 s of expired orders

Status: fixed

Found by: a model tester.

Symptom: With all input of an engine's leader dropped, every order for that engine in the next 1.6 s got `expired`.

Cause: Its heartbeats kept the backups from an election until it resigned after four `leader_timeout`s, which exceeds an
order's deadline.

Fix: After 200 ms and two heartbeat intervals without an ack, the leader sets `Heartbeat::is_unanswered`. A backup still
answers, but counts neither such heartbeats nor the entries between them as contact, and takes no entries once it has timed
out. The pre-vote is unchanged. An earlier resignation was rejected: the leader cannot tell its own fault from a stall of both
backups, so busy hosts would elect more often.

Test: `LongTimeoutFailoverTest.LeaderThatReceivesNothingIsReplacedBeforeOrdersExpire` and
`LeaderWithDelayedInputIsReplacedBeforeOrdersExpire` failed without the fix. The fixture's other tests show that stalled
backups or one lossy link cause no election, and `FaultSimulationTest.KeepsEveryCommitWhileLeadersLoseTheirInput` checks
safety. In the tester's script, orders wait up to 0.64 s and none is rejected.

Cost: A flag in the heartbeat. Input loss of 0.64 to 1.6 s now costs an election. With a `leader_timeout` above about 700 ms,
also one that elections have doubled, orders still expire during the leader change.
