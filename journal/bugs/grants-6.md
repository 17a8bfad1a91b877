# grants-6: a slow link to the sequencer let the earlier login win

Status: partly fixed. A login that waits through a restart of the whole sequencer group still ends a later session: the
log time jumps by an hour, and nothing bounds the wall clocks' error across the restart. On a slow link, skewed wall
clocks can still misorder logins within one round trip. In both cases, orders that were declared dead stay dead.

Found by: a model tester.

Symptom: With 600 ms of delay from one gateway to the sequencers, its login ended the session of a client that had
logged in elsewhere 300 ms later.

Cause: The sequencer dated a login late by its request's transit time.

Fix: The request has its wall time of sending, and a lower bound of that time by the sequencer's log clock, from the
channel's acks. The sequencer subtracts the transit time that the wall clocks give, limited by that bound.

Test: `LoginTest.DelayedAcquireRequestYieldsToALaterLogin` fails without the fix.
`SequencerTest.LoginTrustsItsWallClockOnlyWithinTheRoundTrip` checks the bound.
`test_login_that_waits_through_a_sequencer_restart_yields` shows the remainder, as an expected failure.
`DayRollTest.GatewayThatLagsBehindTheRollCancelsRestatedOrdersAndUsesUpNoId` had used this bug in its set-up, and now
uses an `IFEPOCH` login.

Cost: 16 bytes of each login's request.
