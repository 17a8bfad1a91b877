# exclusions-3: a plain session's order for an excluded account without an owner got no reply

Status: fixed. No release had it.

Found by: a model tester.

Symptom: A plain login excluded an account that had had no login in this generation. Its order got no reply, and the
gateway added an entry to each engine's log every 50 ms.

Cause: The lookup of [arrivals-5](arrivals-5.md) waits until every engine has the account's epoch. No fence ever carries
a generation's initial epoch.

Fix: With that epoch no session can have an order in flight, so the lookup accepts the engines' first replies. After any
login, it still waits for a fence at every engine.

Test: `LoginTest.OrderForAnExcludedAccountWithoutAnOwnerIsRejected`; without the fix the order has no reply.

Cost: None known.
