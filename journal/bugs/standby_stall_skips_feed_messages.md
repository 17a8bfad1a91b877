# After a stall of the standby, no replica sent about 25 ms of the live feed

Status: fixed.

Found by: a model tester.

Symptom: Each stall of 80 ms left a gap of 5,000 to 13,000 messages, which only a request filled.

Cause: The leader publishes only once the standby has lagged for 25 ms, and had discarded the earlier records. The
standby skips them when it resumes.

Fix: A replica whose feed thread starts to publish first repeats the messages of the last 50 ms plus two heartbeat
intervals, from memory.

Test: `PublisherTest.StoreThatTakesOverRepeatsTheRecentMessages`.

Cost: One burst of messages, about half of them duplicates, at each such change.
