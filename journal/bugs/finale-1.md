# finale-1: a reset after a FIX adapter's crash lost reports that it had yet to write

Status: open. It is a further case of what remains of [resends-2](resends-2.md), and 0.3.0 has it too.

Found by: a model tester of the last fixes.

Symptom: The adapter was killed while it repeated reports, and the next Logon had ResetSeqNumFlag. About 220 of 3,200 Trades
never arrived, in 6 of 24 runs. A Logon without a reset got them all. A reset directly after an upgrade from 0.3.0 also loses
the unacknowledged reports, which that release did not record (finale-2).

Cause: By the code, `Connection::on_poll` stores the first undelivered number only if output remained from the previous round.

Fix: None was tried. That number could be stored in every round that produces output.

Test: None of its own. `test_reset_repeats_a_report_that_the_client_received_but_did_not_read` shows a loss by a reset, as an
expected failure.

Cost: None.
