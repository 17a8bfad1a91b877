# repeated_move_is_confirmed_early: A repeated move was confirmed before the engines had the first

Status: fixed

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: After exit code 2, the same command exited with 0 at once, and the old firm got later orders of the cut-off engine.

Cause: An unchanged firm needs no record, so the request awaited no engine.

Fix: It awaits the engines while any recorded move is unconfirmed.

Test: `test_repeated_move_waits_for_the_first_ones_engines`.

Cost: An unchanged assignment also waits for another account's unconfirmed move.
