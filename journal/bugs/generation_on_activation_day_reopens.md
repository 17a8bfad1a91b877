# generation_on_activation_day_reopens: an instrument that traded only on earlier days gets a reopening call

Status: fixed, unless the day had over 4 million events before the activation and the instrument has no trade among the newest 4 million. `call --auction opening` is right then too.

Found by: a model tester, who followed prices through upgrades, restores and breaks.

Symptom: After a new generation on the activation's day, `call` selected a reopening for such an instrument, which rejects orders for the open.

Cause: Under rule version 3, the sequencer kept no day with a last price, so the genesis dated each one to the current day.

Fix: The search for old prices, which precedes every call, tells which instruments have no trade of the day, and the sequencer dates their prices back. Reading a busy day in full
was not built: it would delay the first call after every upgrade, which can be the close.

Test: `test_call_is_a_reopening_only_after_a_trade_of_the_day`. The remainder has no test: the limit is the constant `kProbeEventCount`, which no setting lowers,
and the search runs only in an admin node, so a test would first have to make over 4 million trade reports on a cluster.

Cost: One `last_price_set` event for each such instrument, once.
