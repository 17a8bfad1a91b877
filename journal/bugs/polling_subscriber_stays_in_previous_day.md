# polling_subscriber_stays_in_previous_day: A subscriber without live packets fell behind at documented poll rates

Status: fixed.

Found by: a model tester.

Symptom: At a poll every 0.3 s, it was still in the previous day 30 s after a day with 10,000 expiries had ended. At 100 messages a second and
a poll every 0.6 s, it was current after none of 25 polls. 0.4.0 has both.

Cause: A probe requested one packet. The next day's heartbeat does not tell the previous day's end, so no gap was known, and each poll got 26 messages.
On a busy feed, the gap's requests took a second poll, by which time the known end was too old.

Fix: Without live packets, a probe requests twice as many messages as followed the previous one, up to 32 packets. A subscriber that uses snapshots takes
one if the previous day has not ended within 3 s. A longer `kMaxEndAge` was rejected, because the book would be older.
A second model tester showed that this still failed at 600 messages a second and a poll every 0.9 s: a probe that fell short left a gap, and
no probe was sent during a gap. A gap whose end is outdated is now requested by a probe.

Test: `test_gap_with_an_outdated_end_is_requested_together_with_the_end`,
`test_slowly_polling_subscriber_requests_the_messages_of_a_whole_interval` and `test_long_end_of_a_day_ends_with_a_snapshot`, and the same
cases in `FeedReceiverTest`. The tester's scripts now give a book after 3.9 s, and a current one after 25 of 25 polls.

Cost: Up to 32 requests for each probe, of which about half get a heartbeat.
