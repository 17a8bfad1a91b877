# restore_skips_activation: a restore from rule version 3 gives a wrong closing price

Status: fixed.

Found by: a model tester, who followed prices through upgrades, restores and breaks.

Symptom: After a restore or a promotion of state of rule version 3, a break of the day's only trade made the instrument close at its listing's price, not at the earlier
day's. The prices that an earlier generation had lost were never searched. Also after a new generation on the activation's day, a break of a new trade could return to an
older trade that was already broken.

Cause: `make_genesis` raised the rule version without the activation's steps. Separately, a break in a new generation trusted the genesis to name the day's last match, which earlier rules did not record.

Fix: `ExchangeState::activate_041_rules` has those steps, for the sequencer and for `make_genesis`. On the activation's day, a break searches the earlier generation's journal for its predecessor.

Test: `test_break_after_a_restore_of_earlier_rules_returns_to_an_earlier_day`, `test_restore_has_the_prices_that_a_new_generation_of_earlier_rules_lost` and
`test_breaks_in_a_new_generation_do_not_return_to_a_broken_trade_of_earlier_rules`.

Cost: That search is linear, and only on that day. A restore of such state copies it once in memory.
