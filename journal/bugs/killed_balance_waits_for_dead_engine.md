# After a break, a killed account's balance query waited for a dead engine

Status: fixed.

Found by: a model tester.

Symptom: While one engine of its set was down, a break at another engine left the query, and every later one, unanswered until that engine returned.

Cause: A break repeats the kill's fences, and the query waited for all their replies without the timeout that applies to the snapshot.

Fix: After those 250 ms the answer has the earlier ledger, with its StreamSequence, as the gateway's README promises.

Test: `test_break_does_not_make_the_query_wait_for_a_dead_engine`.

Cost: None.
