# ops-1: `audit list --limit` omitted recent rows, and showed older ones instead

Status: fixed

Found by: a model tester.

Symptom: After four kills had timed out and completed later, a list of 10 lacked four of the newest deposits.

Cause: The limit was applied to each file before a late outcome was merged with its attempt. Introduced by the fix of
K17.

Fix: The list reads twice as far back until it has `limit` rows that no unread record can follow.

Test: `AuditStoreTest.EveryLimitGivesASuffixOfTheWholeList`; it fails without the fix.

Cost: A list with such rows reads the files' ends more than once.
