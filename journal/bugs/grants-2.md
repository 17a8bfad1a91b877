# grants-2: two waiting logins at one gateway took the account from a later login

Status: fixed.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester.

Symptom: Two logins of an account waited at one gateway. A third, one second later at another gateway, got End of
Session when their wait ended.

Cause: The gateway dated the first by the end of its wait, so it took the second for the earlier one, and sent that with
an age of 0.

Fix: Each claim keeps its arrival time. A gateway orders its own logins by it, and the sequencer those of different
gateways.

Test: `LoginOrderTest.OnlyTheHighestEpochOfOverlappingLoginsSurvives` and
`NumberedLoginTest.LowerNumberNeverTakesTheAccount`. A plain login that still waits may now win.

Cost: None.
