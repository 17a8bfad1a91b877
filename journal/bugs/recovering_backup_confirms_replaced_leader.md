# A backup that had lost its disk confirmed a replaced leader

Status: fixed.

Found by: `FaultSimulationTest.KeepsEveryCommitWhileSurvivorsStop`, at seed 58 of its first version.

Symptom: A leader was cut off and replaced. One of the other two then started from an old or empty disk, and reached only that leader, which confirmed reads although it lacked later commits.
Its read barriers could pass, and a sequencer would vouch for the end of its stream.

Cause: A leader counted any backup's answer to a heartbeat as proof that no other had been elected. A backup that is no voter may have forgotten a later view.

Fix: Only the ack of a backup whose copy counts toward a commit confirms the leader.

Test: `RecoveryTest.BackupThatLostItsDiskConfirmsNoReplacedLeader`.

Cost: A leader whose only backup is recovering, and which therefore cannot commit, answers no such read.
