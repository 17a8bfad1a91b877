# report-after-gap: after a missed break, the next login repeats an execution and omits the break

Status: fixed

Found by: the simulator, at seed 68, after an unrelated change of timing.

Symptom: A client got one break twice, and never got an earlier one. With a 0.3.1 client, an execution that directly followed a break of the same
engine was repeated at its next login.

Cause: A session that cannot report a break is aborted: its query lacked BrokenTrades, or the account was killed at the time. It ends at the next
flush, and until then it still sent the later reports of that batch. An execution cursor is a count, so it then identified the wrong reports.

Fix: After such an abort, the session sends only rejects.

Test: `test_no_execution_follows_a_break_that_the_session_omits`.

Cost: One comparison for each report.
