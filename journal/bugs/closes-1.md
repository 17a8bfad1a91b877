# closes-1: a pause that has ended closes a session at its first order for a bound account

Status: open

Found by: a model tester.

Symptom: Within 1 s after a gateway's pause of 0.15 s, a newly bound account's other login came and went. The session's
first order for that account then closed it, and cancel on disconnect applied. 452669b does not have this.

Cause: Since [logouts-3](logouts-3.md), such a request is dated at the pause's start for 1 s after it.

Fix: None was tried. The fix of logouts-3 stays, because that bug revived a dead order. The date could advance once the
connection has been seen empty.

Test: `LoginTest.KnownBugRequestAfterAPauseTakesABoundAccount`, expected to fail.

Cost: None.
