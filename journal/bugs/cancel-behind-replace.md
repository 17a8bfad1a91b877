# cancel-behind-replace: a Cancel waits behind a held request that names or crosses its order

Status: open. It is a delay: each request has the outcome of one at a time, and the order can execute meanwhile.

Found by: a model tester of order entry (orders-1).

Symptom: A Replace waits for another engine's release, and the Cancel of its order waits with it. That takes one round
trip normally, and at most the stall timeout (950 ms with the settings of `cluster init`) if that engine is down. In a
gap it takes 50 ms. A Cancel also waits for a held request that shares its position limit (position-later-cancel). At each engine, a Mass Cancel
likewise waits for the held orders that it selects (mass-cancel-split).

Cause: Only the Replace's outcome says which order the Cancel closes: a Cancel of the original is ignored if the Replace
succeeds, and one of the replacement if it fails. An immediate replacement can also execute before either.

Fix: None. Sending the Cancel first gave wrong outcomes (K10, leads-7). Refusing the Replace after 50 ms was tried, and
refused valid orders at every leader change (login-is-no-outage, stall-timeout). Canceling at once when both orders have a
Cancel was considered and not built: the Replace would be ignored, although one at a time it is answered and can execute.

Test: `RequestOrderTest.KnownBugCancelDoesNotWaitForAHeldReplace`.

Cost: None.
