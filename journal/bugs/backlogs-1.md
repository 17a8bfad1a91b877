# backlogs-1: an inexact SendingTime got a new day's first FIX orders rejected

Status: fixed (also backlogs-2). The fix of [rolls-3](rolls-3.md) had caused both.

Found by: a model tester of the FIX adapter's fixes.

Symptom: A client that sent whole seconds as `SS.000` got `stale_order` for up to 0.9 s after the open. One whose
clock was set back by 4 s shortly before the roll got it for 3.9 s (backlogs-2). A load run with whole seconds had 95 such
rejects.

Cause: The first two look like a delay in the network. The third was reproduced by a pause of the adapter for 0.4 s under
load, before a roll: for 5 s after a backlog, only SendingTime dates a request, and so up to 2 s too early. The original
run was not traced.

Fix: No clock dates an order that follows the answer to the day's TestRequest. See
[fix-trading-days.md](../fix-trading-days.md), which also has the earlier, partial fix and its numbers.

Test: `test_only_the_heartbeat_separates_the_orders_of_two_days` and
`DayConfirmerTest.OrderHasTheDayOfItsSendingWhateverTheClocksAndDelays`.

Cost: If a close is shorter than the round trip to the client, the next day's first orders are refused.
