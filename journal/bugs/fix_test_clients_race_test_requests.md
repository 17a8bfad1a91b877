# fix_test_clients_race_test_requests: Two FIX tests failed at times on a busy host

Status: fixed

Found by: a developer's test run.

Symptom: `test_held_input_above_the_limit_is_delayed_and_not_refused` got a ResendRequest. In
`test_delayed_resends_from_before_a_roll_are_rejected`, a stale cancel took effect; on 0.4.0 too.

Cause: Both clients answered TestRequests while reading. In the first, that raced the sending thread for a MsgSeqNum. In
the second, a message with a backdated SendingTime could follow the answer to a newer TestRequest, which no delay can
cause, and which looks like a step of the client's clock.

Fix: Neither client answers during those steps. Their requests, timing and expectations are unchanged.

Test: The second failed 7 of 12 concurrent runs before, and 0 of 24 after.

Cost: None.
