# instrument_add_selects_inactive_engine: `instrument add` refused valid symbols after `add-engine`

Status: fixed

Found by: a model tester.

Symptom: Until the next `day start`, some symbols got "a value is out of range". So did imports.

Cause: The default engine was a hash over the config's engines.

Fix: It is a hash over the market's.

Test: `test_default_engine_of_an_instrument_is_one_that_the_market_has`.

Cost: One read of the reference data.
