# slow_syncs_never_confirm_kill: With sequencer syncs of 6 s, a kill was never confirmed

Status: fixed

Found by: a model tester.

Symptom: The kill applied, but the command exited with 2 after 65 s, and the sequencer had closed 24 admin channels.

Cause: The leader counted a reply that the responder withheld until its sync as output that the admin node did not
confirm. A reply also requested its sync only once the earlier replies had theirs, so it waited for up to four.

Fix: That time does not count while a requested sync is outstanding. Each reply requests its sync when it is queued.

Test: `SlowDiskTest.AdminRepliesWaitForTwoSyncsAtMostAndTheirChannelStaysOpen`.

Cost: None.
