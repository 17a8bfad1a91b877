# K12: retention could remove the only way to rebuild the ledgers

Status: fixed.

Found by: a model that read the project's records.

Symptom: with one account service down for 10 minutes, the journal was trimmed past its checkpoint. The loss of the
other service's disk then blocked every login for good.

Cause: a silent service stopped holding back the retention limit even if that left one copy of the ledgers.

Fix: a silent service is ignored only while two others run. A hole, which takes the loss of all three copies, is now
reported instead of retried (stream-5). Removing days that nobody archived is what the limit is for; a replica without a
limit keeps them (records-14).

Test: `TradeJournalTest.RetainsTheCurrentDayAndWhatTheSecondServiceNeeds`, which replaces a test that required the old
rule. Without the fix, the journal is trimmed while the service is down.

Cost: with two account services, the journal exceeds its limit for as long as one is down.
