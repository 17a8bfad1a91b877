# full_feed_subscriber_loses_end_of_day: without snapshots, a library dropped the rest of a day when the next one started

Status: fixed

Found by: a model tester.

Symptom: A subscriber that was behind got 125,000 of 300,029 messages.

Cause: The first packet of a new session replaced the old one.

Fix: Until the old session has delivered its System Event `C`, the packets of the next day only make the library request the rest.

Test: `test_end_of_a_day_is_delivered_before_the_next_day` and `DeliversTheEndOfADayBeforeTheNextDay`.

Cost: The rest is requested 26 messages at a time. A subscriber that is two days behind still gets a reset, because no replica serves that day.
