# blocked-cancel-ends-holds-early: one waiting cancel rejects all of its account's held orders after 50 ms

Status: fixed

Found by: a model tester.

Symptom: In a stream gap of 0.5 s with a `gap_timeout` of 2 s, a cancel waits for one held order that crosses its own. 100 held orders of another instrument get `stream_gap`.

Cause: The timeout of a blocked reduction applied to each request before it, because requests are rejected only at the head of the queue.

Fix: Only the Enters and Replaces that a reduction waits for time out. They leave the conflict index at once, so the reduction goes ahead, and get their rejects in their turn, because a reject uses up the ids below it.
A Mass Cancel waits for the orders of its instruments. A reduction that is then still behind a Mass Cancel that cannot start early ends the earlier holds as before.

The crossing order is still refused. It cannot execute during the gap, and the cancel that follows it would change its outcome.

Test: `BlockedReductionTest`. In `RequestOrderTest.CancelOfALiveOrderDoesNotWaitOutALogin`, both rejects now precede both cancels.

Cost: In such an outage, one pass over the account's held requests in each 50 ms. A reject can follow the Canceled of the order that it conflicted with.
