# adapter-3: the FIX adapter's query of its epoch was dropped, or sent during a day roll

Status: fixed. adapter-5 is the second symptom. The fixes of fix-2 and links-2 had caused both.

Found by: a model tester.

Symptom: After a reinstatement, a cancel before a Logout was not pursued at another gateway. After late reports of the
previous day, today's first use of a ClOrdID got reason 6.

Cause: A query that the rate limit suppressed was never sent. The answer to one that followed a late Accepted made the
start of day overtake the next reports.

Fix: The query is deferred, by at most 100 ms, and is not sent while the market is closed.

Test: `test_unanswered_order_gets_its_execution_from_before_an_ouch_login` and
`test_late_reports_of_the_previous_day_use_no_client_order_id_of_today`; both fail without the fix.

Cost: Up to ten queries a second for a session that enters orders.
