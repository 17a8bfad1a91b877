# fix-8: a resent FIX order was entered twice after OUCH use on a later day

Status: fixed.

Found by: a model tester.

Symptom: The resend got New instead of `possible_duplicate`.

Cause: Other use was detected only if the engines' next UserRefNum exceeded the stored one, which keeps rising across
days.

Fix: It is also detected from a number below the adapter's first of the day, an imported order or an unknown execution.

Test: `test_ouch_use_on_a_later_day_makes_a_resend_a_possible_duplicate`. It fails on 22a83c2.

Cost: None known.
