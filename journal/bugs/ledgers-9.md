# ledgers-9: an empty account service copied a stale peer forever

Status: fixed.

Found by: a model tester.

Symptom: one of three services was cut off until retention had passed it. Another, with an empty disk, copied its
ledgers in a loop and stayed `recovering`, although the third was current.

Cause: every transfer started with the same peer, and changed it only on silence.

Fix: a peer that is not ahead of the service counts as silent.

Test: `AccountServiceTest.EmptyDiskLeavesAPeerThatRetentionHasPassed`, which never catches up without the fix.
`TradeJournalTest.RetentionIgnoresAThirdServiceOnlyWhileTwoOthersRun` covers the retention rule itself.

Cost: none.
