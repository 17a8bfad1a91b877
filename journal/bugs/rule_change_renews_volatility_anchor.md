# A change of the market collar renewed the volatility anchor

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: After a change of `--market-collar-bps`, a match 400 bps from the anchor executed under a limit of 300.

Cause: Any change of an instrument's rules replaced its whole entry, with the anchor.

Fix: A change of the rules keeps the anchor, unless it turns the volatility band off.

Test: `AuctionTest.ChangeOfARuleKeepsTheVolatilityAnchor`.

Cost: None.
