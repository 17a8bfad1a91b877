# K20: an account at its limit got `unavailable` under load

Status: fixed. The latency is inherent: credit crosses engines once a round trip.

Found by: the project's records.

Symptom: An account that turned over its balance faster than its releases returned built a queue, whose requests timed
out although every engine answered.

Cause: `hold_timeout` ran from a request's arrival, and held requests did not count towards a session's flow control.

Fix: The timeout runs from the last time that the account's queue advanced. A session with over 1,024 held requests is
not read while they advance, so the backlog stays in its own connection. Holds that do not advance, as in a gap, never
pause it.

Test: `RequestOrderTest.QueueThatAdvancesDoesNotTimeOutAndPausesItsSession`; without the fix 501 of 6,000 orders were
accepted.

Cost: A request can wait longer than `hold_timeout` in a queue that advances.
