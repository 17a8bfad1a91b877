# quorums-3: the previous day's Mass Cancel was rejected after System Event `S`

Status: fixed.

Found by: a model tester.

Symptom: a Mass Cancel was delayed on its way to an engine across a day roll. Its reject followed `S` and the Accepted of
a new order with the same number, so the client saw a live order rejected.

Cause: `S` waited only for the previous day's orders. A reject that was withheld for a stale epoch could follow it too.

Fix: `S` and the new day's orders also wait for the answer to each earlier Mass Cancel. A stale epoch of the previous day
is reported at once, as `market_closed`. A rejected Mass Cancel stays registered until every engine has answered, so a
late reject cannot answer a new one with the same number.

Test: `MassCancelAnswerTest.PrecedesTheStartOfTheNextDay`, `PrecedesTheStartOfTheNextDayAfterAKill` and
`IgnoresALateRejectOfTheSameNumberOnThePreviousDay`.

Cost: the session's new day waits for an unreachable engine that has its Mass Cancel, as it does for one with its order.
