# fix-delayed-resend: a FIX resend that was delayed for longer than a close entered the next day

Status: fixed.

Found by: a model tester. Recorded clients behind a relay with a delay of 0.4 s entered 9 such orders in 2 of 7 runs, whose
closes lasted about 0.1 s.

Symptom: A PossResend of an order from before the close was accepted, and executed. So was a PossDup that a stock QuickFIX
initiator had queued while its Logon waited across the roll, because its MsgSeqNum is above that Logon's. A cancel with PossResend
could cancel today's order with the same ClOrdID.

Cause: The resend's age was subtracted from its arrival time, which is later than its sending by its delay.

Fix: The adapter also dates it from the Logon answer and each answered TestRequest, which precede its sending. See
[fix-trading-days.md](../fix-trading-days.md#delayed-resends).

Test: `test_delayed_resends_from_before_a_roll_are_rejected`, `DelayedResendTest`.

Cost: A resend from an earlier connection is refused if it was first sent within one reply time after the open.
