# activation_leaves_market_call: after an activation within a halted, timed call, later listings start in a call

Status: open. A remainder of [listing_skips_market_call](listing_skips_market_call.md), for the rest of the upgrade's day. `market uncross` ends that call.

Found by: a model tester.

Symptom: A timed market call has a `market halt`, and rule version 4 becomes active before its auction. An instrument that is added after the auction is in a call without a timer.

Cause: `infer_market_call` takes the duration from the stored call event, which the halt has replaced. The inferred call is then untimed.

Fix: None was tried. Under earlier rules, only the engines still have that duration.

Test: `test_timed_call_ends_although_it_was_halted_before_the_activation` is an expected failure.
