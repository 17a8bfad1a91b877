# feed-previous-session: a replica with a new disk does not serve the previous day's feed

Status: fixed

Found by: a model tester, who requested each session from message 1 at every replica, after random faults.

Symptom: Three replicas whose data directories were removed on day 2 served all of that day's session. None answered a request for
day 1's within 20 s, although [the manual](../../docs/market-data.md#recovery) says that a replica copies what it lacks. Their peers
served it. After all three disks of a group are replaced within a day, no replica would.

Cause: `ArchiveRepair` makes its passes over one session, the current one.

Fix: A pass continues with the previous session. A replica does not know that session's length, so it copies until it has the
End of Messages event.

Test: `FeedStoreTest.CopiesThePreviousSessionThroughItsLastMessage` and `test_replica_with_an_empty_disk_copies_the_previous_day_from_its_peers`.

Cost: While no peer has the previous session, a replica sends each of them one request every 2 s.
