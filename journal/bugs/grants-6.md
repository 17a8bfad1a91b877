# grants-6: a slow link to the sequencer let the earlier login win

Status: closed by a contract: of two logins that overlap, either can win. It is fixed for a login whose client has left, or has a higher number.

Found by: a model tester.

Symptom: With 600 ms of delay from one gateway to the sequencers, its login ended the session of a client that had
logged in elsewhere 300 ms later.

Cause: The sequencer dated a login late by its request's transit time.

Fix: With [conditional logins](../gateway-logins.md), no clock orders logins, and Login Accepted follows the grant.

Earlier attempt, now deleted: The request has its wall time of sending, and a lower bound of that time by the sequencer's log clock, from the
channel's acks. The sequencer subtracts the transit time that the wall clocks give, limited by that bound. The log time
jumps by an hour at a restart of the group, which let a login that waited through it win. The recorded arrivals now
advance by the part of the jump that did not pass, as in [rate-after-group-restart](rate-after-group-restart.md).

No fix of the remainder was built. Only the wall clocks measure the time between two leaders' clocks at the sequencer.
A gateway that ran throughout could date its login by the old leader's clock, but the request has no field for that.

Test: `LoginTest.DelayedRequestOfAClientThatHasLeftYieldsToALaterLogin`,
`NumberedLoginTest.DelayedRequestWithALostCloseSparesTheClientsNextSession` and
`test_lower_numbered_login_that_waits_through_a_sequencer_restart_yields`.

Cost: A plain login that still waits can take the account from a later one.
