# An order whose only match was forbidden started a volatility call

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: An account with `cancel_newest` met its own order outside the volatility band. The instrument paused, and the account traded with
itself in the auction.

Cause: The sweep tested the band before self-trade prevention, and likewise before the reserve price of a sell.

Fix: Only a match that would execute can leave the band. The simulator's model had the same mistake.

Test: `AuctionTest.PreventedMatchOutsideTheVolatilityBandStartsNoCall`.

Cost: None for plain orders.
