# finale-1: a reset after a FIX adapter's crash lost reports that it had yet to write

Status: fixed.

Found by: a model tester of the last fixes.

Symptom: The adapter was killed while it repeated reports, and the next Logon had ResetSeqNumFlag. About 220 of 3,200 Trades
never arrived, in 6 of 24 runs. A Logon without a reset got them all.

Cause: The first undelivered number was stored only if output remained from the previous round.

Fix: The stored number rises only at the answer to a TestRequest, so a crash leaves every unacknowledged report above it. See
[fix-sessions.md](../fix-sessions.md).

Test: The case `crash` of `test_reset_repeats_a_report_that_the_client_received_but_did_not_read`, and the simulator's check
`fix_delivery`, with a crash between a commit and its output.

Cost: As in [resends-2](resends-2.md). A database of 0.3.1 or earlier has no such number, so a reset directly after the upgrade repeats
only what that release had recorded as undelivered (finale-2).
