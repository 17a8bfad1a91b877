# A Mass Cancel was confirmed and canceled nothing, at a gateway that had yet to learn of an instrument's move

Status: fixed.

Found by: a model tester of work that takes several steps.

Symptom: The client got `X` at once, and its restated order later executed.

Cause: The gateway took each instrument's engine from the reference data, which lagged behind the engine that had restated the order.

Fix: It takes the engines from the account's orders. Cancels and Replaces already did.

Test: `MassCancelAnswerTest.FollowsTheCancelsAtAnEngineThatTheStreamHasYetToShow`.

Cost: 8 more bytes for each instrument of an account that has sent a Mass Cancel or has a large book.
