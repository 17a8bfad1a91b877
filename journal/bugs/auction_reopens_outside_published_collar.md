# A paused instrument reopened outside the collar that ITCH `J` had published

Status: fixed under rule version 4.

Found by: a model tester of the specifications.

Symptom: `J` had 98 to 102, and the auction was at 107.

Cause: `J` had the volatility band that was exceeded, which the auction ignores.

Fix: `J` has the price band. After a tester widened it during the call, each change publishes another `J`.

Test: `AuctionTest.FeedHasThePricesAtWhichAVolatilityCallPairsAndCanReopen`.

Cost: The feed no longer shows the volatility band.
