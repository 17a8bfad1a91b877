# references-2: a stopped C++ client refuses `cancel_orders` directly after `move_to_gateway`

Status: open. 0.3.0 has it too; the Python library does not.

Found by: a model tester.

Symptom: After End of Session, `move_to_gateway(); cancel_orders(); log_out();` canceled nothing. `cancel_orders` returned
`kStopped`, and `log_out` returned true.

Cause: The stop ends at the next poll. Until then `check_submit` refuses requests, and `log_out` discards the move.

Fix: None was tried. Both would have to ignore the stop while a move is requested, which also changes when `log_out` takes
an account from another login. One poll after `move_to_gateway` avoids the bug.

Test: `RecoveryTest.KnownBugMassCancelDirectlyAfterTheMoveOfAStoppedClientIsAccepted`.

Cost: None.
