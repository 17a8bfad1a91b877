# stream-10: a gateway with a delayed stream rejected an order that a confirmed deposit covered

Status: fixed.

Found by: a model tester of the stream.

Symptom: with only the stream's datagrams delayed by 6 s, a gateway stayed `ready` at an old sequence for longer than
`silence_timeout`. It rejected a funded order with `insufficient_balance`, and approved others.

Cause: `StreamReceiver` took any heartbeat at its own sequence as proof that the stream was current, however old the
heartbeat was. It used the leader's last sequence in status replies only after silence. The same trust let a starting
gateway join at old packets and load its reference data from a replica that was still replaying its log (part of desk-25).

Fix: a gateway is live only for `silence_timeout` after a request of its own whose reply it has fully received or
marked as a gap. It joins only after such a reply from the leader, or from a backup that stands in for it. A first attempt
also repaired silent streams and account services from status replies; that was unnecessary, and was removed.

Test: `CurrencyTest.DelayedStreamIsNotCurrent`, `DelayedStreamAndRepliesAreNotCurrent` and
`GatewayDoesNotJoinAtOldPacketsAndALaggingReplica` in tests/unit/stream/currency_test.cpp. Without the fix, the gateway is
current, or ready, below the last sequence.

Cost: a gateway that receives the stream but can send to no sequencer replica now refuses orders after `silence_timeout`.
A join takes one more round trip.
