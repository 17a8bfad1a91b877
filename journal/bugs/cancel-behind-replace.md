# cancel-behind-replace: a Cancel waited behind a held request that names or crosses its order

Status: fixed, wherever the held request cannot change what the Cancel does, or the client has canceled its order too.

Found by: a model tester of order entry (orders-1).

Symptom: A Replace waited for another engine's release, and the Cancels or the Mass Cancel of its orders waited with it: for a leader change, or up to the stall timeout (950 ms with the settings
of `cluster init`). A Cancel also waited for every held order under the same position limit (position-later-cancel).

Cause: Only the Replace's outcome says which order a Cancel closes. And the position counts took a release at once, so it would have admitted an earlier order.

Fix: The position counts keep a reduction's shares until the requests that it overtook are decided, as the balance does. That conflict is gone.
After 50 ms, a blocking Enter or Replace is refused if a held Cancel or Mass Cancel closes its order, and no later Replace continues the chain. The client then has no open order either way.

Sending the Cancel first gave wrong outcomes (K10, leads-7). Refusing every blocking Replace after 50 ms refused valid orders at each leader change (login-is-no-outage, stall-timeout).

The remaining wait follows from the promise of one request at a time. A Cancel of only the original must leave the chain open if the Replace succeeds, one of only the replacement if it fails, and a
crossing order must trade first if it is approved. Acting sooner means guessing that outcome, or refusing an order that fits and is still wanted.

Test: `HeldReplaceTest`, and `PositionLimitOrderTest.LaterCancelDoesNotAdmitAnEarlierOrder`.

Cost: Such a refused order might have executed before its cancel.
