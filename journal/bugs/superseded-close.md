# superseded-close: an earlier `day start` refused an emergency close

Status: fixed

Found by: a model tester.

Symptom: With the admin nodes paused, `day start` and then `day end --current` were issued. The close got `superseded`, and the market
stayed open. Of two overlapping `day end --day-number 1`, one could get `superseded` instead of `wrong_market_phase`.

Cause: `day start` had no issue time, so it counted as issued at its commit. The order was checked before the request's validity.

Fix: `day start` has an issue time, and only a valid action can be superseded.

Test: `test_delayed_start_does_not_supersede_a_later_emergency_close` and `test_earlier_of_two_equal_rolls_gets_wrong_market_phase` in
tests/cluster/test_action_order.py.
