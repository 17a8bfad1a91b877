# grants-1: an order that an `IFEPOCH` login had declared dead went live

Status: fixed. No release had it.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester.

Symptom: A login and an order waited at a paused gateway. An `IFEPOCH` session elsewhere got its end marker without that
order. The gateway continued, and accepted it.

Cause: The sequencer could not tell a conditional login from a reacquire, and recorded neither.

Fix: Every login sends a `LoginAcquireRequest` with its true age, and is recorded. One rule then covers grants-1 to
grants-6: the later arrival gets the account, and for the other login it has moved. A conditional login supersedes only
a login with early requests, so that the FIX adapter's drain of cancels does not end a standby's waiting logon.

Test: `LoginOrderTest.ConditionalLoginYieldsToAWaitingLogin`, where the order gets `unavailable`.

Cost: A new message type in the sequencer's log, of 48 bytes instead of 24, and 54 bytes for each account in its
checkpoint.
