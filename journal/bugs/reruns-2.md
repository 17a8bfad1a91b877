# reruns-2: a backup could not repair a second corrupt block of one journal file

Status: fixed

Found by: a model tester.

Symptom: The second backup failed after 63 s with "no peer supplied sequence", although both peers were intact.

Cause: A replica rebuilt each file at most once in a pass of the scrub, which can take hours.

Fix: A backup's repair request lifts that limit for its file. Other reads keep it.

Test: `TradeJournalTest.RequestRebuildsAFileAgainWithinOnePassOfTheScrub`, which fails without the fix.

Cost: On a disk that corrupts every rebuild, the replica repeats it until the backup fails.
