# replace-before-call-notice: an auction cancels a sell that was replaced during its call

Status: open, for an instrument's first `call` only

Found by: a model tester, whose model of the reservations differed after a sequencer failover.

Symptom: A client sees a call on the feed, and replaces its resting sell at the same or a higher price, as the manual advises.
The auction cancels it with `K` all the same. P1 holds.

Cause: Such a replace reserves above its limit only if the gateway knows of the call. The gateway learns that from the stream,
two hops after the feed, and much later during a sequencer failover.

Fix: If the instrument has a volatility band or has had an auction, each replace of a sell reserves as a new sell does. The engine
releases the surplus at once outside a call. Doing so for every instrument would burden clusters that use no auctions.

Open: In the first `call` of an instrument without a volatility band, the client must wait for its session's Trading Status.
A full fix is a bit in the Replace that states what the gateway assumed, and `stale_control` if that was wrong. The engine cannot
infer it, because a reservation that the balance has truncated looks the same.

Test: `test_sell_replaced_before_its_gateway_learns_of_the_call_takes_part` in tests/cluster/test_auctions.py. Its case `first`
is expected to fail.
