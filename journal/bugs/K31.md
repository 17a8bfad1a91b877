# K31: fault tests had been changed since 0.1.0, and their earlier conditions were no longer run

Status: fixed, where the earlier condition still applies. None of them found a defect.

Found by: a model that compared the tests of 0.1.0 and 22a83c2.

Symptom: Seven fault tests had other limits, timing or workloads.

Cause: The code under test had been rewritten, and the tests followed it.

Fix: Three conditions are back, each as a test of its own beside the changed one: a fence that is delayed for the default
`login_timeout`, a replica that must wait for its backfill, and a ring's producer that dies within a write. The others no
longer apply. The overload tests send the same number of bytes, which is what the limits count. A crash no longer waits
for the timeout that the detection test measures. Seeds draw other traffic after any change. 0.1.0 had no `expired`:
an attempt to allow it only after 0.5 s failed, because a group whose three disks were full gave it after 0.13 to 0.16 s, as on 22a83c2.

Test: `FenceDelayedForTheDefaultLoginTimeoutAcceptsNothing`, `FormerLeaderInstallTest` and
`ProducerThatDiesWithinAWriteQueuesNothing`.

Cost: None.
