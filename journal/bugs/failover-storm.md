# failover-storm: failovers on starved CPUs feed on themselves

Status: fixed.

Found by: a model tester.

Symptom: On six busy CPUs, one gateway's crash among 15,000 sessions started 11,000 failovers a second, without end. On 32
idle CPUs it did not. `login-storm` with 40,000 accounts on four CPUs shows it too ([the runs](../gateway-logins.md)).

Cause: Heartbeats used up the gateway and waited behind its input, clients left after 300 ms without backoff, and nothing limited
the admission of logins.

Fix: See [the five loops](../failover-storms.md).

Test: `FailoverStormTest` in the simulator, `LoginStormTest`, and the backoff cases of `FailoverTest`.
