# resends-3: a FIX order that waited for its connection's first recovery entered the next day

Status: fixed

Found by: a model tester.

Symptom: The account services paused from before a logon until after a day roll. An order from before the roll got New.

Cause: The first recovery dated the roll no later than the connection, as in [versions-3](versions-3.md).

Fix: That of versions-3.

Test: The `logon_during_pause` cases of `test_order_that_waits_in_the_socket_does_not_enter_the_next_day`.

Cost: None beyond that of versions-3.
