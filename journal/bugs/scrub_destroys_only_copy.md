# The standby's scrub replaces the only intact copy of trades after a failed read

Status: fixed

Found by: a model tester.

Symptom: The cluster had lost a journal file, one read of the standby's copy failed, and the scrub rewrote that copy with a hole. No release has this.

Cause: The rebuild took a failed read for a hole, and accepted a reply that omitted those events.

Fix: After a failed read, the file is replaced only if the replica supplies every missing event. A failed rebuild removes its partial file.

Test: `JournalScrubberTest.KeepsAnUnreadableFileWhoseEventsTheReplicaHasLost`.

Cost: An unreadable block of the open file is repaired only once that file is closed.
