# backlogs-4: FIX orders that waited in a tunnel entered the next day

Status: fixed

Found by: a model tester of the FIX adapter's fixes.

Symptom: The adapter and its tunnel paused across a roll, and the client's clock stepped back by 1.5 s. Five orders from
before the close executed on the new day. So did an order that waited together with its Logon.

Cause: A decrease of SendingTime discarded the reference for the network's delay. A delayed Logon looked like a slow clock.

Fix: An order that precedes the Logon answer is stale, unless it was sent over 120 s after the open. See
[fix-trading-days.md](../fix-trading-days.md).

Failed attempt: Dating such an order by the answer to a TestRequest missed the wait if that answer was as late, or if the
client's clock was ahead by as much.

Test: `test_order_that_waits_with_its_logon_does_not_enter_the_next_day` fails without the fix.

Cost: In a day's first 120 s, an order that does not wait for the Logon answer is refused.
