# While an engine is down, `account top` omits an account that has no session

Status: fixed for the ranking and the warnings. Open for `reserved`, which is null although the silent engine is outside the account's set. 0.4.0 has both.

Found by: a model tester.

Symptom: An account without a session has orders for 99% of its balance at engine 0, its only engine. While engine 1 is down, `account top` omits it, and it has no warning.

Cause: Without a gateway's view, the admin node sums the engines' counters. It discarded all of them unless every engine had answered.

Fix: The open orders at the engines that answer give a lower bound of the use, which ranks and warns. For a net account that bound is half of their value, because its position needs every engine.

`reserved` includes the trades that the ledger lacks yet, so it is the sum of all engines' lifetime counters, less the ledger's. Those of an engine that has left the set are final, but only the sequencer has them, and no query returns them.
The open orders alone would overstate `available` while an engine's trades are delayed. Such a query was not built.

Test: `test_silent_engine_hides_no_account_without_an_owner_that_is_near_its_limit`. `test_engine_outside_its_set_hides_no_reservation_of_an_account_without_an_owner` is expected to fail.

Cost: None.
