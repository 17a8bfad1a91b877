# closes-1: a pause that has ended closes a session at its first order for a bound account

Status: fixed. No release had it.

Found by: a model tester.

Symptom: Within 1 s after a gateway's pause of 0.15 s, a newly bound account's other login came and went. The session's
first order for that account then closed it, and cancel on disconnect applied. 452669b does not have this.

Cause: Since [logouts-3](logouts-3.md), such a request is dated at the pause's start for 1 s after it.

Fix: A connection's heartbeat timer advances its earliest possible arrival whenever it has no unread input.

Test: `LoginTest.RequestAfterAPauseTakesABoundAccount` fails without the fix.

Cost: One `ioctl` per timer. A request that precedes the connection's first timer after a pause still dates from that
pause. That timer is due at once, but for a plain client at a gateway with over 200 sessions after up to 0.8 s.
