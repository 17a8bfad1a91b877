# A broken trade sets the reopening price, the official close and the next day's band

Status: fixed under rule version 4.

Found by: model testers.

Symptom: After the break of an erroneous trade at 90, a close without a match is at 90, and not at the last valid trade of 100. After the first fix, it remained on the day of the activation or of a
new generation, and after a move with a new generation. Breaking an instrument's first trade after 40 million events took 6.2 s.

Cause: An engine and the sequencer kept only each instrument's last price, so they had nothing to return to. The first fix lacked the match numbers and breaks of earlier rules, searched one generation, and
carried one price in the genesis. It read the journal back to the previous trade.

Fix: A break's request names the instrument's previous unbroken trade, from the journal. That trade can only be broken later, so concurrent breaks need no retry. The
sequencer keeps each instrument's newest match number, follows these links past the broken matches, and publishes `last_price_set`. The engine
adopts the price unless it has traded since the break or the genesis, and renews its volatility anchor.

The request's `BreakContext` also says whether a match without a known number is the last one, and has the earlier day's price that earlier rules overwrote. The genesis has the match
numbers and both prices. `TradePeriods` tells the admin node which 4 million events to read, for the match and for its predecessor.

Two designs lost by argument. A ring of recent prices at the engine fails for a sweep through more levels than it has. The newest unbroken trade as
of the request is stale once another break overtakes it.

Test: tests/cluster/test_prices_after_breaks.py, test_market_across_activation.py and `TradePeriodsTest`. The simulator's breaks name their predecessors, and its model follows the new price.

Cost: One store for each trade at the sequencer, and none at the engine. The sequencer keeps 2 KB for each 4 million events of the day, at 12,000 instruments. A closing price or a
band that preceded the break stays, and so does the price of a last trade that earlier rules broke. If the previous trade is trimmed, the price returns to the previous day's.
