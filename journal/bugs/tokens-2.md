# tokens-2: an order sent to a paused FIX adapter before a day roll executed on the next day

Status: fixed. The rule of [versions-3](versions-3.md) has since replaced this fix and its cost.
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model tester.

Symptom: A client sent a buy while the adapter was paused, and the day rolled. The buy got New on the next day. Since
the fix of initiators-1, it also did after a pause of more than 120 s.

Cause: A request's arrival time was the time of its read, which omits the wait in the socket.

Fix: For 5 s after a pause of at least 1 s, the arrival time is SendingTime, limited to the interval since the socket
was last seen empty. It is corrected by the most that the client's clock was seen to be ahead. The start of that
interval alone would reject orders that were sent after the roll.

Test: `test_order_that_waits_in_the_socket_does_not_enter_the_next_day`, variant `logged_on`.

Cost: If such a pause contains the roll, a client whose clock is behind can get `stale_order` for a new day's order. A
SendingTime without a fraction is compared by the second, as for a resend, so an order from the roll's own second is
entered; if that client's clock is also ahead, the error is up to 2 s. A pause below 1 s and a connection made during
the pause are not covered ([versions-3](versions-3.md)).
