# fix-gateway-host-name: the FIX adapter never finds a gateway whose address has changed

Status: fixed.

Found by: a model tester.

Cause: The adapter resolved each name once, at its start, and all had to resolve.

Fix: Each connect uses the newest known address and starts a lookup on another thread. One name must resolve at the start. Waiting
for the lookup was rejected: a name server that is down would then stop every login.

Test: `GatewayResolverTest`.

Cost: One failed connect after a change.
