# ITCH `I` gave paired shares at a reference price at which nothing paired

Status: fixed under rule version 4.

Found by: a model tester of the specifications.

Symptom: A buy and a sell at 105 were published as paired at 100.

Cause: The quantities were the indicative auction's, and the price the last trade's.

Fix: If shares are paired, the field has the indicative auction's price.

Test: `AuctionTest.FeedHasThePricesAtWhichAVolatilityCallPairsAndCanReopen`.

Cost: Meanwhile, `I` no longer has the last trade's price.
