# cancel-behind-replace: a Cancel waits behind a held request that names or crosses its order

Status: open. It is a delay: each request has the outcome of one at a time. The wait for an order that only shares a position limit is fixed.

Found by: a model tester of order entry (orders-1).

Symptom: A Replace waits for another engine's release, and the Cancels or the Mass Cancel of its orders wait with it: for a leader change, or up to the stall timeout (950 ms with the settings
of `cluster init`). A Cancel also waited for every held order under the same position limit (position-later-cancel).

Cause: Only the Replace's outcome says which order a Cancel closes. And the position counts took a release at once, so it would have admitted an earlier order.

Fix: The position counts keep a reduction's shares until the requests that it overtook are decided, as the balance does. That conflict is gone.

Sending the Cancel first gave wrong outcomes (K10, leads-7). Refusing every blocking Replace after 50 ms refused valid orders at each leader change (login-is-no-outage, stall-timeout).
Refusing only those that the client had canceled too lost a Cancel ([canceled_replace](canceled_replace.md)).

The remaining wait follows from the promise of one request at a time. A Cancel of only the original must leave the chain open if the Replace succeeds, one of only the replacement if it fails, and a
crossing order must trade first if it is approved. Acting sooner means guessing that outcome, or refusing an order that fits and is still wanted.

Test: The two `HeldReplaceTest.KnownBug` tests are expected failures. `PositionLimitOrderTest.LaterCancelDoesNotAdmitAnEarlierOrder` shows the fixed part.

Cost: None.
