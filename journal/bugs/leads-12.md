# leads-12: a resent FIX mass cancel canceled later orders

Status: fixed. leads-13 has the same cause.

Found by: a model tester.

Symptom: With an old state directory it was executed again. Resent from before a day roll, it canceled the new day's
orders.

Cause: Only orders were checked for `possible_duplicate` and staleness.

Fix: Mass cancels get both checks. A cancel with PossResend from before the roll is rejected too.

Test: `test_resent_mass_cancel_is_not_repeated_from_an_old_state` and
`test_requests_resent_from_before_a_roll_are_rejected`. They fail on 22a83c2.

Cost: On a day with unknown orders, a resent mass cancel that never arrived is rejected, and must be sent anew. See links-5.md.
