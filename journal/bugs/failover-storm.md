# failover-storm: failovers on starved CPUs feed on themselves

Status: open. It is a loss of service; no answer is wrong and nothing is lost.

Found by: a model tester.

Symptom: On six busy CPUs, one gateway's crash among 15,000 sessions started 11,000 failovers a second, without end. On 32
idle CPUs it did not. `login-storm` with 40,000 accounts on four CPUs shows it too ([the runs](../gateway-logins.md)).

Cause: Inferred, not traced. Heartbeats wait behind reports and logins, clients leave after 300 ms without backoff, and
nothing limits the admission of logins.

Fix: None yet. `LoginAdmission::has_due_logins` is the place for a rate limit.

Test: None; it needs a starved host.
