# logouts-6: a short pause across a day roll closes FIX and library sessions at the gateway

Status: fixed. The fix of [records-2](records-2.md) caused it.

Found by: a model tester.

Symptom: with 90 FIX sessions and a gateway that paused across each of 14 rolls, the gateway closed 175 sessions and 411
requests got `not_live_after_reconnect`. The C++ library had 4 closes in 30 rolls. Every request got an outcome, and the
FIX connections stayed open. Neither 0.2.0 nor a roll without the pause showed it.

Cause: the answer to a balance query in the unread input names the new day, so System Event `S` must precede it. A
reject after `S` would name an order id of the new day, so the next unread order closes the session. The FIX adapter
sends such queries by itself. The test shows this cause; the tester's closes were attributed to it by reading.

Fix: the session defers the queries in that input until it ends. Cancels pass them, as they pass any waiting query. A
Restated query, the 1,025th query, a Logout or a disconnect submits them first, so queries keep their order and none is
lost. Answering before `S` would make a client count the new day twice.

Test: `UnreadInputTest.OrderBehindABalanceQueryIsRejectedWithoutAClose` and `QueryIsAnsweredBeforeALogout`.

Cost: such a query's answer waits until the gateway has read the session's backlog.
