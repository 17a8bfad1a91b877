# replication-4: A gateway's memory of an empty group failed the real log

Status: fixed

Found by: a model tester.

Symptom: After an engine had started without its directories, the restored replicas were marked as diverged.

Cause: A group gave a new gateway its position before a peer group had checked the log.

Fix: A client gets a position only from a verified log. This covers the sequencer and admin nodes.

Test: `HistoryTest.GatewayRemembersNothingOfAGroupThatStartedWithoutItsDirectories` failed without the fix for both
roles.

Cost: None.
