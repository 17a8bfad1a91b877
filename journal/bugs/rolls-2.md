# rolls-2: a batching FIX client got `stale_order` for every order of the new day

Status: fixed
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model tester.

Symptom: A client sent its Logon and 200 orders in one write, and then 200 orders a second. All 2,400 orders from 1 to
12 s after the open were rejected.

Cause: The fix of [versions-3](versions-3.md) took a client's first clock offset only from a read outside a backlog.
Without one, every message was dated at the connect.

Fix: The first message arrived after the socket was last empty. That bounds the offset, so SendingTime dates all later
messages.

Test: `test_backlog_since_the_logon_does_not_make_the_next_day_stale`.

Cost: None. In a backlog that never ends, the drift of a slow client clock still adds to the time for which the day's
first requests are rejected.
