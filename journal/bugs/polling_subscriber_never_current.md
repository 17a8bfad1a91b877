# polling_subscriber_never_current: a subscriber without live packets is almost never current on a busy feed

Status: fixed

Found by: a model tester.

Symptom: At 500 orders/s, it was current in at most 42 of 1,000 polls.

Cause: Only an empty reply shows the feed's end.

Fix: A short reply cannot stand for the end: a replica also shortens one at a hole in its archive, and at its rate limit. So each poll first requests
a number that no feed reaches, which a current replica answers with a heartbeat. The book is current once it reaches that end, if it does so within
500 ms. A heartbeat behind every reply was rejected: the manual promises one packet for each request, and this way works with replicas of 0.4.0. A
heartbeat of the next day now waits for the end of the current one, because it can overtake those messages.

Test: `test_polling_subscriber_of_a_busy_feed_is_current_after_each_poll` and the two tests after it, and the same cases in `FeedReceiverTest`.

Cost: One more request for each poll. On a busy feed, messages arrive every 100 ms instead of with each round trip.
