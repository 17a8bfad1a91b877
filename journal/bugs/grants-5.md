# grants-5: an earlier login with a cancel made the sequencer refuse a later login

Status: fixed. No release had it.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester.

Symptom: A login with a Cancel and a later login waited at a paused gateway. Both were closed.

Cause: A login with a cancel claimed an age of 0 in order to win, and was recorded with that age.

Fix: The age is always true, and the exemption is a flag. Only a login whose connection has closed gets it. A connected
client learns from End of Session that its account has moved, so it no longer matters whether its cancel is beyond the 4
KiB that the gateway has read.

Test: `LoginOrderTest.OnlyTheHighestEpochOfOverlappingLoginsSurvives` and
`CancelBeforeADisconnectOrALogoutPassesALaterLogin`.

Cost: A superseded, connected login's cancel has no effect. The later session's restatement shows the order.
