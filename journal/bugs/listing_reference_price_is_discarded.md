# A listing's `reference_price` is discarded if it has a band

Status: open. No fix was tried.

Found by: a model tester who followed the manual.

Symptom: An instrument that is listed at 40 with the band 20 to 200 closes at 110 if it has not traded.

Cause: The value only validates or derives the band. Without a trade, an engine's reference price is the band's middle.

Fix: The instrument's event and the genesis need the price, which changes both formats.

Test: `test_instrument_without_a_trade_closes_at_its_listed_reference_price`, expected to fail.
