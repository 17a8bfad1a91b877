# A subscriber on another host cannot open the multicast feed from `market feeds --json`

Status: open.

Found by: a model tester.

Symptom: The library's constructor fails with "No such device". Replacing `interface_address` by the subscriber's own
address avoids it.

Cause: `interface_address` is the engine host's address, and the libraries join the group on it.

Fix: None yet. If that address is not local, the libraries should join on the local address that routes to the replica.

Test: `test_subscriber_on_another_host_joins_the_listed_feed` is expected to fail.

Cost: None.
