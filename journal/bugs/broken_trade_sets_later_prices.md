# A broken trade sets the reopening price, the official close and the next day's band

Status: partly fixed under rule version 4. It remains on the day of the activation or of a new generation.

Found by: a model tester.

Symptom: After the break of an erroneous trade at 90, a close without a match is at 90, and not at the last valid trade of 100.

Cause: An engine and the sequencer kept only each instrument's last price, so they had nothing to return to.

Fix: A break's request names the instrument's previous trade, from the journal. That is a fixed fact, so concurrent breaks need no retry. The
sequencer keeps each instrument's newest match number, follows these links past the broken matches, and publishes `last_price_set`. The engine
adopts the price unless it has traded since the break, and renews its volatility anchor. The genesis has the match numbers. The activation
stores each last price as the earlier days' price; without that, a break on that day lost the previous close.

Two designs lost by argument. A ring of recent prices at the engine fails for a sweep through more levels than it has. The newest unbroken trade as
of the request is stale once another break overtakes it.

Test: tests/cluster/test_prices_after_breaks.py. The simulator's breaks name their predecessors, and its model follows the new price.

Cost: One store for each trade at the sequencer, and none at the engine. A break reads the journal back to the previous trade. A closing price or a
band that preceded the break stays. If the previous trade is trimmed, the price returns to the previous day's.

Open, each with a test that is expected to fail, in that file or in tests/cluster/test_market_across_activation.py:

- A trade from before the activation keeps its price when it is broken, as in 0.4.0. The sequencer lacks its match number.
- A trade that was broken before the activation sets the price again when its successor is broken. The sequencer lacks that break.
- After a day's second new generation, the break of the middle generation's first trade misses the first generation's trades. The search stays in one generation.
- If a new generation inherits a trade of its day, and all of that day's trades are broken, the previous day's price is lost. The genesis has one price for each instrument.

In the last two cases the reference price is the middle of the band.
