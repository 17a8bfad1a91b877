# waiting-login: a login that waited for its credentials took the account from a later login

Status: fixed. The fix of desk-2 had introduced it, and no release had it. grants-1 to grants-6 revise this fix.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: two model testers. The unchanged outside audit also failed, with single faults.

Symptom: A login waited in a gap, and then ended the session of a client that had logged in a second later. A library
whose close was late or lost stopped for good on its own earlier login. During a change of the sequencer's leader, any
fill or deposit closed a waiting login and refused its orders, although no other login existed.

Cause: The sequencer ordered logins by their requests, which now follow the wait. The guard against late takeovers (K2)
took any event of the account for another login.

Fix: The sequencer keeps each account's last login. A request says how long its login has waited, and is refused if a
login that arrived later has the account; the gateway closes that session. Only durations are compared, so no clocks
need to agree. The guard compares with the last login's grant. A login with a cancel behind it still takes the account,
for the sake of that cancel. After a restart of the whole sequencer group the log time jumps, so a waiting login then
wins as before; the guard uses sequences, and still holds.

Test: `LoginTest.LoginThatWaitsForItsBarrierTakesTheAccountUnlessItHasClosed`, `TradeDuringAWaitingLoginKeepsItsOrders`,
and for stored logs `LegacyLoginTest.LoginThatHasWaitedYieldsToALaterOne`.

Cost: 20 bytes for each account in the sequencer's checkpoint, in a section that logs of earlier releases never produce.
