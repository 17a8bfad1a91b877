# rolls-5: with whole seconds, a burst before the roll made the opening FIX orders stale

Status: fixed
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model tester.

Symptom: A client sent 200 orders, and the day rolled within 5 s. All 200 orders from 0.5 s after the open were
rejected.

Cause: The fix of [versions-3](versions-3.md) treated every read of 16 KiB as a backlog, even if the adapter was not
late.

Fix: Such a read counts only if the socket has not been empty for 100 ms. The rule of [rolls-3](rolls-3.md) covers other
waits in the client's send buffer.

Test: `DayConfirmerTest.OrderHasTheDayOfItsSendingWhateverTheClocksAndDelays`.

Cost: None. A client with whole seconds can still get `stale_order` in a day's first 2 s after a real backlog.
