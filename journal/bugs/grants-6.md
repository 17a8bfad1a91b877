# grants-6: a slow link to the sequencer let the earlier login win

Status: partly fixed. Skew can misorder logins within one round trip, and across a restart of the whole sequencer group.
A leader change can misorder them by the time that it adds to the log time, about a round trip between the replicas. In
each case, orders that were declared dead stay dead.

Found by: a model tester.

Symptom: With 600 ms of delay from one gateway to the sequencers, its login ended the session of a client that had
logged in elsewhere 300 ms later.

Cause: The sequencer dated a login late by its request's transit time.

Fix: The request has its wall time of sending, and a lower bound of that time by the sequencer's log clock, from the
channel's acks. The sequencer subtracts the transit time that the wall clocks give, limited by that bound. The log time
jumps by an hour at a restart of the group, which let a login that waited through it win. The recorded arrivals now
advance by the part of the jump that did not pass, as in [rate-after-group-restart](rate-after-group-restart.md).

No fix of the remainder was built. Only the wall clocks measure the time between two leaders' clocks at the sequencer.
A gateway that ran throughout could date its login by the old leader's clock, but the request has no field for that.

Test: `LoginTest.DelayedAcquireRequestYieldsToALaterLogin` fails without the fix.
`SequencerTest.LoginTrustsItsWallClockOnlyWithinTheRoundTrip` checks the bound.
`test_login_that_waits_through_a_sequencer_restart_yields` fails without the advance.
`DayRollTest.GatewayThatLagsBehindTheRollCancelsRestatedOrdersAndUsesUpNoId` had used this bug in its set-up, and now
uses an `IFEPOCH` login. `LoginAgeTest.KnownBugEarlierLoginYieldsAfterARestartWithAWallClockAhead` and
`KnownBugEarlierLoginYieldsAfterALeaderChangeAdvancesTheLogTime` show the remainder.

Cost: 16 bytes of each login's request. If the new leader's wall clock is behind, a login that waits through a restart
gets End of Session if it followed the previous login by less than that error.
