# listing_skips_market_call: an instrument that is added during the market's call trades at once

Status: open

Found by: a model tester, who set up a venue from the manual.

Symptom: An instrument that was added between `market call` and `market uncross` traded continuously, before the open or after the close.

Cause: An engine applies `market call` to each instrument that it has, and keeps no phase of the market itself.

Fix: None yet, and none was tried. Each engine needs the market's call in its replicated state, with its remaining duration, in checkpoints
and across generations. Until then, import such an instrument with `halted`, and start it with `instrument call`.

Test: `test_instrument_that_is_added_before_the_open_waits_for_it` is an expected failure.
