# leads-2: both libraries dropped a deferred `cancel_orders` at an end marker without a cursor

Status: fixed.

Found by: a model tester.

Symptom: An application called `cancel_orders` before it was ready, and an abandoned login took the account during the
recovery. The next session restated the order, sent no cancel, and the order executed.

Cause: Every end marker cleared the deferred filters, also one that restated nothing.

Fix: Only a complete recovery clears them. They now apply only to orders that the library does not know, so they spare
an order that was entered after the call.

Test: `RecoveryTest.DeferredMassCancelOutlastsAMarkerWithoutCursorAndSparesLaterOrders` and its Python twin in
test_account.py; without the fix no cancel is sent.

Cost: None known.
