# brokers-1: a FIX login with cancel on disconnect kept its orders after a fast Logon

Status: fixed

Found by: a model tester.

Symptom: A FIX connection ended during a partition or a gateway's crash, and the client logged on again. Its order got no
Canceled, and executed 2 s later.

Cause: As in [leads-24](leads-24.md), the new session's fence preceded the old session's cancel. That fix is within one
library object, and the adapter creates one for each FIX connection.

Fix: The adapter stores whether the login's last gateway session had cancel on disconnect, as a row of `deferred_messages`.
If so, a connection's first recovery cancels each stored order that is still open, unless PriorEpoch shows that another
client has had the account since then.

Test: `test_next_logon_completes_cancel_on_disconnect` fails without the fix. The two tests that follow it show that other
orders stay open.

Cost: These cancels have the Text `user`, and an order can execute until its cancel arrives. A session of an earlier release
has no row, so the first Logon after an upgrade cancels nothing.
