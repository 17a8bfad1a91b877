# overtaken-login: a delayed login that the gateway closed still sent its held orders

Status: fixed.

Found by: the audit, after a model had made one of its rules stricter.

Symptom: After a gateway pause, six orders were accepted and two executed, 10 ms before the session was closed as
overtaken. A later login may have declared them dead.

Cause: The held orders were rejected only when the session closed, which waits for its turn in a flush. The takeover
could complete first.

Fix: They are abandoned when the grant shows that the login was overtaken.

Test: `TakeoverTest.OvertakenLoginSendsNoOrderWhileItsSessionWaitsForAFlush`; without the fix the order was approved.

Cost: None.
