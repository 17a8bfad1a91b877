# A subscriber on another host cannot open the multicast feed from `market feeds --json`

Status: fixed

Found by: a model tester.

Symptom: The library's constructor fails with "No such device". Replacing `interface_address` by the subscriber's own
address avoids it.

Cause: `interface_address` is the engine host's address, and the libraries join the group on it.

Fix: Both libraries join on the source address of the route to `interface_address`. For a local address, that is its own interface.

Test: `test_subscriber_on_another_host_joins_the_listed_feed`, now with a subscriber in another network namespace that must get a live packet.

Cost: None. A host whose multicast arrives on another interface than that of the route still has to give its own address.
