# security_status_delays_fix_reports: SecurityStatus delayed every FIX report by 9 s

Status: fixed

Found by: a model tester.

Symptom: With 1,000 sessions and 600 instruments, a cancel after `market halt` was answered after 9 to 12 s.

Cause: The 600,000 statuses were in the same queues as the order reports.

Fix: A slice sends at most a quarter of its size in statuses. Order reports overtake the others.

Test: `OrderTrackerTest.OrderReportOvertakesABacklogOfStatuses`.

Cost: During such a backlog, an order's report can precede the status that caused it. The statuses themselves are no
faster.
