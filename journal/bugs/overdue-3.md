# overdue-3: the FIX adapter of 0.3.0 opened a newer database, and lost its queued reports

Status: fixed. The fix of [heartbeats-2](heartbeats-2.md) had caused it.

Found by: a model tester.

Symptom: A connection ended during a reset's repetition, and 0.3.0 then used the state directory. It sent 2,000 queued Trades malformed.

Cause: A queued row can hold a whole message, which 0.3.0 misreads, but the schema version was still 4.

Fix: The version is 5, which earlier releases refuse. The conversion from 4 changes no table.

Test: `test_converted_database_has_the_current_version` fails without the fix. `test_stored_session_and_order_continue`
covers the conversion of each release's database.

Cost: A format change. A rollback needs the copy of the state directory from before the upgrade.
