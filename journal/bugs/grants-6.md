# grants-6: a slow link to the sequencer let the earlier login win

Status: fixed, within the error of the wall clocks. Skew can misorder logins within one round trip, and across a restart
of the whole sequencer group. In both cases, orders that were declared dead stay dead.

Found by: a model tester.

Symptom: With 600 ms of delay from one gateway to the sequencers, its login ended the session of a client that had
logged in elsewhere 300 ms later.

Cause: The sequencer dated a login late by its request's transit time.

Fix: The request has its wall time of sending, and a lower bound of that time by the sequencer's log clock, from the
channel's acks. The sequencer subtracts the transit time that the wall clocks give, limited by that bound. The log time
jumps by an hour at a restart of the group, which let a login that waited through it win. The recorded arrivals now
advance by the part of the jump that did not pass, as in [rate-after-group-restart](rate-after-group-restart.md).

Test: `LoginTest.DelayedAcquireRequestYieldsToALaterLogin` fails without the fix.
`SequencerTest.LoginTrustsItsWallClockOnlyWithinTheRoundTrip` checks the bound.
`test_login_that_waits_through_a_sequencer_restart_yields` fails without the advance.
`DayRollTest.GatewayThatLagsBehindTheRollCancelsRestatedOrdersAndUsesUpNoId` had used this bug in its set-up, and now
uses an `IFEPOCH` login.

Cost: 16 bytes of each login's request. If the new leader's wall clock is behind, a login that waits through a restart
gets End of Session if it followed the previous login by less than that error.
