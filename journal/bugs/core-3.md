# core-3: orders sent on System Event `S` got `market_closed`

Status: fixed.

Found by: a model tester of the core.

Symptom: About one in ten opening orders was rejected, with a code that is not temporary.

Cause: The stream publishes the open while the engines' commands are still in transit, so an order could reach its
engine first.

Fix: A gateway sends a day's first order to an engine only once that engine has reported the day, in a fence reply or in
answer to a `DayRequest`. Publishing the open later instead would let one unreachable engine keep the whole market
closed.

Test: `DayRollTest.OrderAfterTheStartOfDayWaitsUntilItsEngineHasOpened`; without the fix the order got `market_closed`.

Cost: One more round trip for each gateway and engine at the open, and two new message types.
