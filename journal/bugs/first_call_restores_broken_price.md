# The first call after the activation restores the price of a broken trade

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: An instrument's only trade, under rule version 3, is broken after the activation. On the next day or in a new generation, the first `call` or `set-rules` makes its price the last one again.

Cause: `PriceSearch` reads no event after the activation, and the sequencer knows only the breaks of its day and generation.

Fix: A break calls `supply_old_prices` first, so that search ends before any break under rule version 4. If the instrument has traded since, the sequencer keeps an earlier day's price for the break of those trades.

Test: `test_break_returns_to_a_price_that_a_new_generation_of_earlier_rules_lost` and `test_first_call_restores_no_price_that_was_broken_after_the_activation` in tests/cluster/test_market_across_activation.py.

Cost: If a break precedes the first `call` or `set-rules` after the activation, it pays for the search, and a concurrent break at that admin node gets `unavailable` meanwhile. Not timed.
