# replication-6: A leader with a lossy link kept its role, and service stalled

Status: fixed

Found by: a model tester.

Symptom: With 90% loss toward the leader, a third of the orders took over 500 ms for as long as the loss lasted.

Cause: One ack in four timeouts sustained the role, and nothing measured loss.

Fix: Acks are numbered. A leader that loses over three quarters of both backups' acks for two periods of at least 500 ms
hands over, with the backoff of a slow leader. Counting answered heartbeats was rejected, because a busy backup answers
several at once.

Test: `SlowLeaderTest.LeaderThatLosesMostOfItsInputHandsOver` failed without the fix.
`LeaderStaysAfterABriefLossOfAllItsInput` guards the other side.

Cost: An ack grows by 8 bytes, in protocol version 3.
