# A Replace that fitted got `replace_not_allowed` if it raced the end of an auction

Status: fixed.

Found by: a model tester of the risk check.

Symptom: An account with a balance of 10^13 could not replace a sell directly after `uncross`.

Cause: The gateway reused what the waiting sell reserved above its limit. The engine had released that when it displayed the order.

Fix: The gateway counts on that surplus only if the balance does not cover the Replace without it. If the engine then refuses, the client gets the
temporary `stale_control`. The order record keeps the engine's own reason.

Test: `RequestOrderTest.ReplaceThatRacesTheEndOfAnAuctionIsRefusedOnlyAtTheLimitAndTemporarily`.

Cost: In a call, a Replace of a sell reserves its surplus twice until the engine's answer.
