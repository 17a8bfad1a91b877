# orders-5: with one engine down, orders that fitted were refused or delayed at the other

Status: fixed. The fixes of core-3 and risk-1 had introduced it, and no release had it.

Found by: a model tester of order entry, who reviewed the fixes.

Symptom: An order for an engine that had failed before the gateway's first order of the day blocked its account for
`hold_timeout`. One unanswered order there gave `unavailable` to every sell that the balance did not cover at the upper
band.

Cause: The gateway asked an engine for its day only when an order needed it. A truncated reservation waited for releases
from any engine.

Fix: The gateway asks every engine at the open, until it confirms. From 250 ms after the open, an order for an engine
that has not confirmed is refused at once. A truncated reservation does not wait for an engine that has answered nothing
for 250 ms.

Test: `DayRollTest.EngineThatFailsAfterTheOpenDelaysNoOrderForAnother`,
`OrdersForAnEngineThatDoesNotConfirmTheOpenAreRefusedUntilItDoes` and
`RequestOrderTest.SellDoesNotWaitForTheReleasesOfAStalledEngine`; without the fix the orders got no answer in time.

Cost: After such a stall a sell reserves only what is available, so it can be canceled with `K` where the missing
release would have covered it.
