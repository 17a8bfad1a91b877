# logouts-6: a short pause across a day roll closes FIX and library sessions at the gateway

Status: open. The fix of [records-2](records-2.md) caused it, and stays because that bug executed the previous day's orders.

Found by: a model tester.

Symptom: with 90 FIX sessions and a gateway that paused across each of 14 rolls, the gateway closed 175 sessions and 411
requests got `not_live_after_reconnect`. The C++ library had 4 closes in 30 rolls. Every request got an outcome, and the
FIX connections stayed open. Neither 0.2.0 nor a roll without the pause showed it.

Cause: the answer to a balance query in the unread input names the new day, so System Event `S` must precede it. A
reject after `S` would name an order id of the new day, so the next unread order closes the session. The FIX adapter
sends such queries by itself. The test shows this cause; the tester's closes were attributed to it by reading.

Fix: none was implemented. Deferring the query until that input ends needs a bounded queue, and rules for the cancels,
restating queries and Logout that would pass it. Answering before `S` would make a client count the new day twice.

Test: `UnreadInputTest.KnownBugOrderBehindABalanceQueryIsRejectedWithoutAClose`, expected to fail.

Cost: none.
