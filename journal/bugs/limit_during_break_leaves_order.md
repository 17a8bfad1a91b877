# A position limit that is set while a break is pending lets an order exceed it

Status: fixed. No release has this bug.

Found by: a model tester.

Symptom: While the break of its buy of 10 shares waits for an engine, an account gets `--max-short 0`. Its sell of 10 is accepted, stays open after the break, and executes.

Cause: The break had read no position, because the account had no limit then. But the limit's event preceded the break's, so the gateway applied it to the unbroken position.

Fix: The sequencer answers such a limit with `unavailable` until the engine has reported the break, and the command retries. Canceling the side instead would cancel orders that fit.

Test: `test_position_limit_does_not_apply_to_the_position_before_a_pending_break`.

Cost: While the engine of a pending break is down, its two accounts cannot get a first limit of that side in that instrument, or in all instruments. Other limits and a kill do not wait.
