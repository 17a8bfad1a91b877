# brokers-3: the offset of a FIX client's clock decided the day of a resent order

Status: fixed

Found by: a model tester.

Symptom: With a clock 30 s ahead, an order that was first sent before the close entered the next day when it was resent.
With one 30 s behind, a resent order from 2 s after the open got `stale_order`.

Cause: OrigSendingTime and TransactTime were compared with the gateway's clock.

Fix: The roll's time is converted to the client's clock by the connection's largest offset. The resend's own offset would
let an old order enter if the resend kept its first SendingTime.

Test: `test_clock_offset_has_no_effect_on_the_day_of_a_resend` fails without the fix.

Cost: The offset is assumed to be that of the first sending, so a step since then shifts the result by its size. A delay
that every message of the connection has counts as offset, as in [backlogs-4](backlogs-4.md). An offset below 250 ms, or
2.25 s with whole seconds, still counts as 0.
