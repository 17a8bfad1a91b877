# taken_feed_port_disables_feed: A replica whose `feed_port` was taken at its start was healthy without a feed

Status: fixed. 0.4.0 has it too.

Found by: a model tester.

Symptom: The replica logged "this replica runs without a feed" once. As the publishing backup it sent nothing, and no peer took over, until it was restarted.

Cause: The start [waited only for the feed's directory](full_disk_start_disables_feed.md), and continued after any other error of the feed.

Fix: The start repeats the feed's whole start until it succeeds. No replica runs without its feed.

Test: `test_replica_whose_feed_port_is_taken_at_first_has_a_feed_afterward`.

Cost: Until then the replica does not join its group, answers no status request, and logs the cause each second. That includes a lasting error, such as a feed interface that the host lacks.
