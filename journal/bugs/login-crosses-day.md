# login-crosses-day: requests behind a waiting login took effect on the next trading day

Status: fixed. The fix of desk-2 had introduced it, and no release had it.

Found by: a model tester of the core.

Symptom: A client sent a login and a request to a gateway that was paused, or in a gap, during `day start`. Yesterday's
order traded on the new day, and yesterday's Cancel canceled the new day's order with that number.

Cause: The day roll reached only sessions, and such requests wait in a pending login.

Fix: A login with requests behind it is dropped if the gateway's stream had not reached the newest open when it arrived.
A connected client gets the cause in a debug packet. The first attempt missed a starting gateway, whose first join
reports no event. There the rule applies to a login that has waited for over 100 ms.

Test: `LoginTest.RequestsAtAStartingGatewayDoNotCrossADayRoll` and
`LoginTest.RequestsBehindAWaitingLoginDoNotCrossADayRoll`; without the fix both requests took effect.

Cost: A lagging or starting gateway cannot tell on which day such requests were sent, so it also drops those of the new
day. Their client has to log in again.
