# After the activation and a new generation on one day, a broken trade sets the close

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: Day 1 trades at 101, and day 2 at 102 under rule version 3. After the activation, a new generation and the break of that trade, the closing price is 102.

Cause: The activation merges the day's price into the earlier days' prices. A break corrects that only for a trade at or before the activation's sequence, which the genesis lacked.

Fix: The genesis has that sequence, in a `last_price_set` event without an instrument.

Test: `test_break_after_the_activation_and_a_new_generation_returns_to_an_earlier_day` in tests/cluster/test_market_across_activation.py.

Cost: One more genesis event.
