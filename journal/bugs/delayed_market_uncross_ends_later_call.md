# delayed_market_uncross_ends_later_call: A delayed `market uncross` ended an instrument's later call

Status: fixed

Found by: a model tester.

Symptom: The instrument traded continuously. A delayed `market call`, and an instrument's call or uncross, likewise
undid a later action of the other scope.

Cause: Each scope had its own issue times, although both change the same phase.

Fix: Under rule version 4, a call or uncross of either scope supersedes the earlier ones of the other. Halts stay
independent.

Test: `test_delayed_call_or_uncross_does_not_undo_a_later_one_of_the_other_scope`.

Cost: A delayed market action is refused as a whole, even if only one instrument has changed.
