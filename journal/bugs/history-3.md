# history-3: a Modify sent during a login was applied again, and undid a later one

Status: fixed.

Found by: a model tester of client histories.

Symptom: Modify to `T` and then to `E` gave Modified `T`, `E`, `T`.

Cause: Every engine's first fence reply applied all deferred reductions, and removed none.

Fix: A deferred reduction is removed when it is applied, and later reductions of a restated order wait for its engine's
reply.

Test: `RequestOrderTest.ModifyDuringALoginIsAppliedOnce`; without the fix a second Modified `T` arrived.

Cost: None.
