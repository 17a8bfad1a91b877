# Without a sequencer quorum, a restarted engine leader ignored cancels

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: Two replicas of an engine restarted while the third kept running. If a restarted one led, no cancel got a reply until the sequencer returned.

Cause: Only a process knew that its log had been checked, and a new leader could not learn it from a backup. A flag in the log would not do, since an older copy has it too.

Fix: A backup sends an unverified leader the last position that its process applied in a verified view. An older or foreign log lacks it. The backup may itself have missed the last entries, so the leader first waits
2 s for the sequencer, which therefore decides as before whenever it runs. The sequencer's own leader uses the same rule.

Test: `RestartedLeaderServesWithoutTheOtherGroupIfABackupKeptRunning` and `BackupVerifiesNoOlderCopy`.

Cost: One datagram kind. In this double fault, cancels wait 2 s after the election.
