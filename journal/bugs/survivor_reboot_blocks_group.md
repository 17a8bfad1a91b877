# survivor_reboot_blocks_group: With one replica down, a reboot of a second blocked the group

Status: fixed for a clean stop or reboot, under rule version 4, if the third replica has been down for 1 s and the other survivor's process keeps running. After a
power loss, [no fix is possible](../sites.md#a-witness) that keeps every commit with an old disk and lets any two intact replicas continue.

Found by: a model, while testing three sites.

Symptom: The rebooted replica reported `blocked`, and nothing committed until the third returned or its host was replaced. No
data was lost.

Cause: A replica without its marker cannot tell its disk from an old copy, so it voted only after both peers had
answered.

Fix: The stopping replica names its remaining peer as a witness, which then proves that no later process has voted. See [the
journal](../sites.md#a-witness).

Test: `WitnessTest.*`, `FaultSimulationTest.KeepsEveryCommitWhileSurvivorsStop`, `test_survivors_reboot_in_turn_while_a_site_is_down`, the simulator's
`survivor_reboot` with the mutants `ignore_process_count` and `vote_before_witness`, and the Spin model with four mutants.
`RecoveryTest.KnownBugSurvivorRejoinsAfterAPowerLossWhileTheThirdReplicaIsDown` shows the rest.

Cost: After such a stop, the replica needs its witness's answer even with its marker, so it cannot continue with the returned third alone. A group restart needs a
link from each replica that is no voter to both peers. While a replica is down, the other two exchange ten statuses a second.
