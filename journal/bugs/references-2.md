# references-2: a stopped C++ client refuses `cancel_orders` directly after `move_to_gateway`

Status: fixed.

Found by: a model tester.

Symptom: After End of Session, `move_to_gateway(); cancel_orders(); log_out();` canceled nothing. `cancel_orders` returned
`kStopped`, and `log_out` returned true.

Cause: The stop ends at the next poll. Until then `check_submit` refuses requests, and `log_out` discards the move.

Fix: `move_to_gateway` ends the stop at once. The end of the old session, between that call and the next poll, causes no
new stop.

Test: `OtherClientTest.MassCancelDirectlyAfterTheMoveOfAStoppedClientApplies`, `LoginTest.EndOfAnEarlierSessionDoesNotEndARequestedTakeover`
and `test_mass_cancel_directly_after_the_move_of_a_stopped_client_cancels_every_order`.

Cost: None known.
