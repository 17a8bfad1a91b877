# interrupt_corrupts_python_book: a KeyboardInterrupt in `poll_events` left a wrong book that was current

Status: fixed

Found by: a model tester.

Symptom: The levels no longer equaled the orders.

Cause: The exception could split a change of the book.

Fix: Input is applied under `defer_signals`, as in `Client`.

Test: `test_interrupt_does_not_split_a_change_of_the_book`.

Cost: Each poll swaps two signal handlers, and an interrupt waits for the batch.
