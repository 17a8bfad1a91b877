# rolls-3: a FIX order that waited in a tunnel entered the next day

Status: fixed.
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model tester.

Symptom: The adapter and a TCP relay paused across a roll. Of five orders from 3 s before the close, one executed on the
new day; all five if the adapter resumed first.

Cause: The fix of [versions-3](versions-3.md) trusted the kernel's timestamp and an empty socket, although SendingTime
was 4.5 s older.

Fix: A message that took longer than the connection's fastest recent one is dated earlier by the difference, whether or
not the adapter paused. The reference expires after two windows of a minute, for clocks that drift. A SendingTime over 1
s below its predecessor's discards it at once, because only a clock step causes that. A first attempt without this rule
rejected a new day's order in an existing test.

Test: `test_only_the_heartbeat_separates_the_orders_of_two_days`, with three pairs of clock offsets.

Cost: Any other backward step of the client's clock counts as a delay until the reference expires. A delay that every
message has had since the Logon, or for a minute, cannot be told from a slow clock. With whole seconds, up to 2 s of a
delay is not seen, which matters only if the market is closed for less than that.
