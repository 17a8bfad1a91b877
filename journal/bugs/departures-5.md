# departures-5: a leader change let a dead order go live

Status: fixed, by undoing the fix of [arrivals-6](arrivals-6.md) that caused it.

Found by: a model tester.

Symptom: Login and Enter waited at a paused gateway while another login got an end marker without that order. A
sequencer backup on a slow link became the leader, and the order was then accepted.

Cause: The reply had the previous grant's age in log time. A new leader advances that time by its round trip, which
overstated the age, so `check_overtaken_login` passed.

Fix: 0.3.0 reports an age only within 100 ms of log time. [renewals-1](renewals-1.md) removed the cause.

Test: `LegacyLoginTest.LogTimeJumpIsNotReportedAsGrantAge` fails without the fix.

Cost: 0.3.0 has arrivals-6.
