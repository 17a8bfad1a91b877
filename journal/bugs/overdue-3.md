# overdue-3: the FIX adapter of 0.3.0 opens a database of 0.3.1, and loses its queued reports

Status: open. It takes a rollback without the saved state directory. The fix of heartbeats-2 caused it.

Found by: a model tester.

Symptom: A connection ended during a reset's repetition, and 0.3.0 then used the state directory. It sent 2,000 queued Trades malformed.

Cause: Since [heartbeats-2](heartbeats-2.md), a queued row can hold a whole message, but the schema version is still 4.

Fix: None. The upgrade notes forbid it. Raising the version would make 0.3.0 refuse the database, and was not tried.

Test: `test_schema_version_makes_earlier_releases_refuse_the_database`, an expected failure. It checks only the version.

Cost: None.
