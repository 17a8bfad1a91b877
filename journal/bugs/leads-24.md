# leads-24: a failover kept the orders of a login with cancel on disconnect

Status: fixed for both libraries. A plain client's later login keeps the orders, as the protocol says.

Found by: a model tester.

Symptom: After a gateway crash the client failed over, and its order executed 3 s later.

Cause: The new session's fence reaches an engine before the engine notices the lost gateway. An engine cannot tell that
from the takeover of a connected session, which keeps the orders.

Fix: If the previous session had cancel on disconnect, the libraries cancel each known order that a new session
restates, unless another login had ended that session.

Test: `RecoveryTest.NewSessionCompletesCancelOnDisconnect` and its Python twin; without the fix no cancel is sent.

Cost: These cancels have reason `U`, not `Z`.
