# stale-order-same-day: A FIX order of the current day can get `stale_order`

Status: open

Found by: a model tester.

Symptom: About 2,500 orders of the recorded clients were rejected on their own day, nearly all within 5 s of an open. No
order enters a wrong day.

Cause: A request that precedes its client's confirmation of the day can be dated only by its timestamps, which may be
120 s off. Accepting it could enter yesterday's order.

Fix: None. The client can send the order again with the same ClOrdID.

Test: `DayConfirmerTest.KnownBugOrderOfTodayBehindItsLogonIsNotStale`.

Cost: None.
