# A break cancels an order that fits a limit which was raised during the break

Status: fixed. No release has this bug.

Found by: a model tester.

Symptom: The sequencer's messages to an engine take 1.5 s. After a break's events, `max_short` rises from 0 to 50, and a sell of 10 is accepted. It is then canceled with `S`.

Cause: The `BreakCancel` has the limit at the break, and the order reached the engine before it.

Fix: The sequencer answers a higher limit with `unavailable` until the engine has finished that check, and the command retries. Recording each order's stamp at the engine would avoid the wait, for another branch on the order path.

Test: `test_position_limit_is_raised_only_after_the_check_of_a_break`.

Cost: If the engine fails between a break's report and its check, that limit cannot be raised or removed until the engine returns.
