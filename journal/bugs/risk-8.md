# risk-8: an order that raced a kill got `stale_epoch`

Status: fixed. history-6 is the same bug.

Found by: model testers of exposure and of client histories.

Symptom: Orders in flight at a kill were told that another session owned the account. The libraries take that for a
takeover.

Cause: A kill is a fence at the engine, which answers `stale_epoch` for both. The gateway passed the code on before it
had asked the sequencer.

Fix: `OrderTracker` withholds such a reject until the gateway knows the cause, and then sends `account_killed` or
`stale_epoch`. If it does not know after `hold_timeout`, the code is `unavailable`.

Test: `KillSwitchTest.SessionSurvivesKillThatReachesTheEngineFirst`, which had expected the wrong code, and the two
`KilledLoginTest.OrderThatRacesAKill*` tests. Without the fix each got `stale_epoch`.

Cost: Such a reject waits for one round trip to the sequencer.
