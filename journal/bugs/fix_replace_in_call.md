# fix_replace_in_call: a FIX replace that keeps its priority does not let a resting sell take part in an auction

Status: open. Every report is true, and a replace that changes the price or raises the quantity works.

Found by: a model tester.

Symptom: A sell that was replaced during a call, at the same price and with no higher quantity, got Replaced, and was then canceled with `reserve_price`. Over OUCH it executes.

Cause: The adapter treats such a replace as a size reduction, so that it keeps its priority. That reserves nothing.

Fix: None. Sending a sell's unchanged replace as an OUCH Replace was built, and passed the test below. It was dropped: the adapter does not know an instrument's phase, so the sell also lost its priority in
continuous trading, and `FixSimulationTest` failed. A fix needs the phase in OUCH, or a request that reserves more and keeps its priority.

Test: `test_unchanged_replace_lets_a_resting_sell_take_part_in_an_auction` is an expected failure.
