# staggered_stop_needs_last_replica: After a staggered stop, a group needs the replica that stopped last

Status: open. Nothing is lost. 0.4.0 does not have it.

Found by: a model tester.

Symptom: A group's replicas were stopped 2 s apart, and kept their markers. The first two were started, and stayed `blocked` until the third returned or was replaced.

Cause: The second replica names the third as its [witness](../sites.md#a-witness), and then does not vote before that one has answered, even with its marker.

Fix: None. Spin rejects a vote with the marker alone (`MARKER_SKIPS_WITNESS`), and a stopping replica cannot know whether its host will reboot. The witness
stays, because [its bug](survivor_reboot_blocks_group.md) was worse: for as long as a site was down, any reboot stopped trading. This one needs a host that is lost during a planned stop.
Replicas that stop within 1 s of each other name no witness.

Test: `WitnessTest.KnownBugFirstTwoReplicasOfAStaggeredStopContinue`.
