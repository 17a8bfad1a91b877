# versions-1: a pause before the open made the FIX adapter reject the opening orders

Status: fixed. The rule of [versions-3](versions-3.md) has since replaced this fix and its cost.
[Confirmed days](../fix-trading-days.md) have since replaced this fix.

Found by: a model tester.

Symptom: The adapter paused for 1.2 s, and the day started 2 s later. A client whose clock was 1 s behind then got
`stale_order` for its orders and a mass cancel.

Cause: The fix of tokens-2 dated every request by its SendingTime for 5 s after any pause.

Fix: SendingTime is not used if the day started after the pause ended. An empty socket does not end the 5 s, because
more input from the pause can wait in the client's send buffer.

Test: `test_close_that_the_client_has_confirmed_causes_no_refusal_at_the_open`.

Cost: If the day starts after the pause but before the adapter has read that input, it enters the new day, as in
[versions-3](versions-3.md). The cost of [tokens-2](tokens-2.md) remains for a pause that contains the roll.
