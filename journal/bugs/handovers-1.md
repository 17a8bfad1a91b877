# handovers-1: a login that was sent after a gateway's pause was dated by its connect

Status: fixed. No release had it.
[Logins in log order](../gateway-logins.md) have since replaced this fix.

Found by: a model tester of the fix of [views-3](views-3.md), which caused it.

Symptom: A client connected during a pause of 80 ms, and sent Login and Enter after it. The session was closed in 10 of 14
runs, although its account's previous login had preceded the connect.

Cause: Every late accept counted as a wait of the login, even with an empty socket.

Fix: No input is older than an accept that found none.

Test: `LoginTest.LoginOnAnIdleConnectionKeepsItsOrder`.

Cost: One system call for each connection.
