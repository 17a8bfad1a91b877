# initiators-10: three FIX answers differed from the manual

Status: fixed

Found by: a model tester.

Symptom: Order Status gave the previous day's rejection for any Symbol and Side. A rejected replace of a closed order
did not use its ClOrdID. A repeated mass cancel with PossResend got a reject instead of Order Status.

Cause: A stored rejection has no Symbol or Side, so the check for another order skipped it. The other two were errors of
the manual.

Fix: A rejection of the previous day counts as an unknown order. The manual states the other two: a mass cancel has no
order to describe, and refusing such a ClOrdID would only reject more orders.

Test: `test_status_does_not_describe_a_rejection_of_the_previous_day` fails without the fix.

Cost: None.
