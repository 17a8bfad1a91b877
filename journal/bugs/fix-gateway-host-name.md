# fix-gateway-host-name: the FIX adapter never finds a gateway whose address has changed

Status: open. It is a loss of service, which a restart of the adapter ends.

Found by: a model tester.

Cause: The adapter resolves each name once, at its start, and all must resolve.

Fix: Not made. It should resolve a name at each connect.

Test: None.
