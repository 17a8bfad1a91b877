# versions-3: an order that waited in a paused FIX adapter's socket entered the next day

Status: fixed. [rolls-2](rolls-2.md), [rolls-3](rolls-3.md) and [rolls-5](rolls-5.md) have since changed the rule.
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model tester.

Symptom: An order sent to a paused adapter before a day roll executed on the new day if the pause was below 1 s, or if
the order followed a Logon that was also sent during the pause.

Cause: The fix of tokens-2 applied only to pauses of at least 1 s. A connection's first recovery also dated the roll no
later than the accept, and no request earlier than that.

Fix: `ArrivalEstimator` dates all input, and replaces the pause rules of tokens-2 and versions-1. A message arrived
after the socket was last empty, or after the handshake, and no later than the kernel's timestamp. That timestamp alone
does not suffice, because a later segment overwrites it. So a read's last message gives the offset of the client's
clock, and SendingTime less that offset dates the others. The connect time stands for the roll only without a
DayStartTime.

Test: `test_order_that_waits_in_the_socket_does_not_enter_the_next_day`, with slow, exact and fast clocks, and
`OrderTrackerTest.DayStartTimeOfAFastGatewayClockIsCorrected`.

Cost: One system call per read, and one per connection and round. If input is unread across a roll, a request from the
day's first 2 ms can get `stale_order`, or from its first 2 s if SendingTime has no fraction. A step of the client's
clock since its previous message adds to that. As before, a gateway clock that is behind the adapter's dates the roll
too early by that much, and a wait in the network is not counted. With 90 busy sessions and no fault, 60 of 26,351
requests from the 0.7 s after each `day start` had returned got `stale_order` with whole seconds, all in the first 50 ms.
With milliseconds, none of 28,586 did.
