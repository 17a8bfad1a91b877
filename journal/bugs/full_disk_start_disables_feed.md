# A replica that starts empty on a full disk rejoins without a feed

Status: fixed

Found by: a model tester.

Symptom: After the disk is freed, the replica is healthy, but it logged "this replica runs without a feed". As the publisher, it sends no packet.

Cause: The feed starts once, and failed at the creation of its directory. The replica repeats its own writes.

Fix: The start waits until the feed's directory opens, as it waits for a readable data directory. [A later fix](taken_feed_port_disables_feed.md) covers
the feed's sockets.

Test: `test_replica_that_cannot_create_its_feed_at_first_has_one_afterward`.

Cost: Until then the replica answers no status request, and logs the cause each second.
