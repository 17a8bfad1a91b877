# initiators-7: a balance query during a day roll kept explicit order ids from restarting

Status: fixed.

Found by: a model tester.

Symptom: A client with one open order queried its balance across `day end` and `day start`, while an engine's reports
were delayed by 200 ms. Order id 1 was refused 5 s later, and also in a new session.

Cause: The query's answer makes the gateway send System Event `S` before the order's expiry. Both libraries took every
order that they had at `S` for an unanswered request, which may have used its id on the new day.

Fix: If no numbered request is unanswered at `S`, the ids restart when the last order closes, or at the next end marker.
A numbered request in between cancels the restart. Until the expiry, the old order still occupies its id.

Test: `ClientTradingDayTest.ExplicitIdsMayRestartAfterAnExpiryThatFollowsTheOpen`,
`ClientTradingDayTest.ExplicitIdsMayRestartIfANewSessionResolvesTheExpiry` and
`test_ids_may_restart_after_an_expiry_that_follows_the_open`. `test_ids_may_restart_only_if_no_request_crosses_the_open`
had asserted the bug, with an answered order; it now has an unanswered one.

Cost: None known.
