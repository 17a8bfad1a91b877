# taken_feed_port_disables_feed: A replica whose `feed_port` was taken at its start was healthy without a feed

Status: fixed for errors that end within 10 s. After a longer one, the replica still runs without a feed, and no peer publishes in its place. 0.4.0 has it too.

Found by: a model tester.

Symptom: The replica logged "this replica runs without a feed" once. As the publishing backup it sent nothing, and no peer took over, until it was restarted.

Cause: The start [waited only for the feed's directory](full_disk_start_disables_feed.md), and continued after any other error of the feed.

Fix: The start repeats the feed's whole start for 10 s. An unlimited wait was tried and withdrawn: a feed interface that every host lacks stopped trading, which needs no feed.

Test: `test_replica_whose_feed_port_is_taken_at_first_has_a_feed_afterward`. `test_replica_whose_feed_port_stays_taken_joins_its_group` covers the timeout, and shows the rest.

Cost: For those 10 s the replica does not join its group, answers no status request, and logs the cause each second.
