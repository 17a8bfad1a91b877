# polling_subscriber_never_current: a subscriber without live packets is almost never current on a busy feed

Status: open

Found by: a model tester.

Symptom: At 500 orders/s, it was current in at most 42 of 1,000 polls.

Cause: Only an empty reply shows the feed's end.

Fix: None yet. A short reply cannot stand for the end: a replica also shortens one at a hole in its archive, and at its rate limit. The replica has
to mark the end, for example with a heartbeat behind the reply.

Test: `test_reply_that_reaches_the_end_makes_a_polling_subscriber_current`, an expected failure.

Cost: None.
