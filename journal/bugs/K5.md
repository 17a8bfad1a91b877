# K5: a lost FIX state directory lost execution reports

Status: partly fixed. Executions of earlier trading days stay only in the trade export, and orders lose their ClOrdID,
which OUCH's 14 characters cannot hold. Both need a replicated database. News `history_unavailable` reports the loss.

Found by: the developers' own records.

Symptom: An order that executed between the loss and the next logon was never reported.

Cause: Without a stored cursor, the adapter requested no executions. A tester also read that a disconnect during the
missed executions could store a wrong cursor, if history was unavailable.

Fix: An Account Query with CurrentDay restates the day's executions, and the adapter reports each as
`unknown_execution`, with its symbol, side and match number. Executions among which the cursor cannot name a position
are applied in one transaction. If the account's cursor is above those executions, earlier days have some, and the adapter
sends `history_unavailable`. A cursor does not count earlier generations, so after one it sends that on every day but the first.

Failed attempt: Requesting from cursor 0 made the expected-to-fail test pass, but reported the executions of earlier
days again, so `test_executions_of_the_day_are_reported_once_after_the_state_is_lost` failed. No other start is right
either. Only the lost directory recorded which executions the client had received, and a client that resets its sequence
numbers sends the same Logon whether it has all or none, or has never logged on. So every first logon would have to
replay the account's whole history. The journal keeps that without limit by default, and the adapter holds a recovery in
memory until its end marker, so one busy account could exhaust the memory that all sessions share.

Test: `test_executions_of_the_day_are_reported_once_after_the_state_is_lost`, which gets no News without the fix,
`FirstRecoveryStoresACursorWithinTheDaysExecutions` and `CursorIsNeverStoredWithinExecutionsThatItCannotCount`.
`test_lost_state_is_reported_if_an_earlier_day_may_have_executions` covers the News.

Cost: A login's first logon also gets one News for each execution of the day through OUCH, and one for all earlier ones. After lost history or a new
generation, one transaction of unbounded size delays other sessions.
