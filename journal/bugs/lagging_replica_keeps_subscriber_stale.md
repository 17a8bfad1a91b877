# A backup that was seconds behind kept its polling subscribers stale and current

Status: fixed.

Found by: a model tester.

Symptom: With a delay of 6 s on its links, a subscriber's current book lacked an acknowledged order.

Cause: Any serving replica answered requests with the end of its own feed.

Fix: A backup without recent contact with its leader for 1 s tells no end, and serves no snapshot or query.

Test: `test_backup_that_hears_its_leader_late_does_not_tell_the_end`.

Cost: A backup whose link is slower than `leader_timeout` serves only retransmissions.
