# A standby with a bad sector in its log or checkpoint never follows again

Status: fixed

Found by: a model tester.

Symptom: After a restart it stayed `failing`, so withdrawals were refused. No release has this.

Cause: Since [a read error fails a replay](standby_skips_entries_after_read_error.md), a lasting one failed every attempt to open the copy.

Fix: After two failed attempts, and only while a healthy replica answers, the standby takes unreadable sectors for corruption and fetches their data
again.

Test: `test_standby_replaces_a_log_that_stays_unreadable`.

Cost: It follows about 2 s later. Until it has caught up, its promotion needs `--accept-data-loss`.
