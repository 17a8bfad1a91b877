# Delisting a symbol crashed a gateway that had a waiting Mass Cancel for it

Status: fixed.

Found by: a model tester of the risk check.

Symptom: The gateway ended with `terminate called`, and all its sessions closed.

Cause: A deferred or held Mass Cancel resolved its symbol again, and assumed that it still existed.

Fix: A symbol that is gone has no order left, so the Mass Cancel is just confirmed. Keeping the first id instead would miss the orders of a symbol
that is listed again before the login's fence.

Test: `MassCancelAnswerTest.ArrivesIfItsSymbolIsDelistedWhileItWaits`.

Cost: None.
