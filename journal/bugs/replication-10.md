# replication-10: A start dropped the clean-stop position, so corruption lost acked orders silently

Status: fixed

Found by: a model tester.

Symptom: After a start and stop of the leader alone, a shortened log passed as cleanly stopped, and the group continued
from it.

Cause: `DurableState::assess_log` rebuilt the record without its position.

Fix: A cleanly stopped replica keeps the position until it is a voter.

Test: `RecoveryTest.CleanStopPositionOutlastsAStartWithoutPeers` failed without the fix.

Cost: None.
