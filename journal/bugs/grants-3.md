# grants-3: a library repeated its superseded login, and ended the later session

Status: fixed. No release had it.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester.

Symptom: A library's waiting login yielded to a later one. It logged in again after 50 ms, and the later client stopped
on End of Session.

Cause: The gateway closed a superseded login without End of Session.

Fix: It is treated like any session whose account has moved. So a login of several accounts also keeps the others,
instead of taking them and closing.

Test: `NumberedLoginTest.LowerNumberNeverTakesTheAccount` requires End of Session.

Cost: A client stops if its login is wrongly dated before another; docs/protocol.md gives the limits of the estimate.
