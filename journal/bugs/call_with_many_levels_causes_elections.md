# A call with millions of prices caused elections without a fault

Status: fixed. The engine's other instruments still wait for each computation; see [K21](K21.md).

Found by: a model tester of the system's limits.

Symptom: With crossed orders at 2 million prices, there were 3 to 5 elections in 8 idle seconds.

Cause: Each second's imbalance, and the auction's price, visited all prices in one call, during which no replica polled.

Fix: `CrossPlanner` visits a bounded number of prices in each step, so replication runs between its slices. A heap replaces the sort
of the sells that may be uncovered. The results and the count of units are unchanged, so there is no rule version. The same case had no election.

Test: `AuctionTest.NoSliceOfAnImbalanceOrAPricingVisitsAllPrices`; `AuctionPriceTest` compares 50,000 plans with a naive auction, one price at a time.

Cost: Each plan is a step, with one more allocation.
