# proposed_moves_are_refused: `instrument move` refused the output of `instrument propose-moves`

Status: fixed

Found by: a model tester.

Symptom: From 23 moves on, the argument was too long.

Cause: It had the limit of every text argument, 200 bytes, and the body that of 8 KiB.

Fix: This parameter, and its request's body, hold a move of every instrument.

Test: `test_one_action_moves_thousands_of_instruments`.

Cost: None.
