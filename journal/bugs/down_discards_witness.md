# down_discards_witness: `cluster down` after a clean stop blocked a group with one replica down

Status: fixed

Found by: a model tester, after the fix of [survivor_reboot_blocks_group](survivor_reboot_blocks_group.md).

Symptom: With one site down and 4 ms between the others, a survivor stopped cleanly with a witness. After `cluster down` and `up`, it reported `blocked`. No data was lost.

Cause: `down` started every replica that had a marker, also after a clean stop. The witness confirmed that process, which used up the confirmation. The process did not yet know that the third
replica was down, which takes a heartbeat or 1 s as leader, so its own stop named no witness.

Fix: `down` does not start a replica whose clean stop has superseded its marker. A replica that its witness confirms takes the third replica for down until that one answers or a heartbeat denies it.
The Spin model lets every clean stop of a voter name either peer, so it covers that choice unchanged.

Test: `test_down_does_not_start_a_replica_that_has_stopped_cleanly`, `WitnessTest.StopRightAfterAWitnessedStartNamesTheWitnessAgain` and
`WitnessTest.ThirdReplicaThatReturnedDuringTheStopEndsTheNeedForAWitness`.

Cost: None measured. A process that the witness has counted, and that stops and loses its marker before the answer arrives, still waits for both peers. Its `replication_has_witness` is 0 in that round trip.
