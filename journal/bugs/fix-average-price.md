# fix-average-price: a restated order's AvgPx included an execution of an earlier generation

Status: fixed.

Found by: a model tester, from the code.

Symptom: After a new generation, an `OUCH-N` order had the AvgPx 0 if its UserRefNum had executed earlier that day.

Cause: The adapter summed the day's unknown executions by UserRefNum alone.

Fix: It sums only those of the current generation.

Test: `OrderTrackerTest.ImportedOrderGetsNoAveragePriceFromItsUserRefNumInAnEarlierGeneration`; it fails without the fix. In
`test_restated_order_gets_no_average_price_from_an_earlier_generation`, the new generation no longer reuses the UserRefNum.

Cost: None.
