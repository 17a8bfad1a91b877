# survivor_reboot_blocks_group: With one replica down, a reboot of a second blocks the group

Status: open. No rule is safe with today's stored state; recording an exclusion has not been tried.

Found by: a model, while testing three sites.

Symptom: The rebooted replica reports `blocked`, and nothing commits until the third returns or its host is replaced. No
data is lost.

Cause: A replica without its marker cannot tell its disk from an old copy, so it votes only after both peers have
answered.

Fix: None yet. In one history the third replica and the rebooted one committed an entry, and the latter then started from an older copy of its disk. In another,
neither happened. The two survivors store and exchange the same in both, so a rule that continues in the second loses that entry in the first. Spin finds that for every rule tried. Two survivors could record that the third is excluded, which
needs a new stored state and a new model, and stops the group in another double failure. See [the
journal](../sites.md#rejoining-with-one-peer).

Test: `RecoveryTest.KnownBugSurvivorRejoinsAfterARebootWhileTheThirdReplicaIsDown`, expected to fail.

Cost: None.
