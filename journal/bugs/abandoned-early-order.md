# abandoned-early-order: the checker reported a logged order as lost

Status: fixed. The exchange's answers were right.

Found by: the simulator, in seed 915, after a change of the stream's polling.

Symptom: P4, "acked, but in no engine's committed log", for an order that the engine had committed.

Cause: A client sent an order with its login, and disconnected. Another client's restatement closed that request in the checker, and that
client then used the same id with other terms. The first login still took the account, and its order matched no known request.

Fix: The id of such an order is ambiguous at its next use, like that of any two requests in flight.

Test: `Scenario.EarlyOrderOfAnAbandonedLoginMayEnterUnderAnIdThatAnotherClientUses` fails without the fix. Later changes altered the seed's run, so it no longer
reaches this case. A [review](../test-replacements.md#changes-since-a2642da) confirmed the cause on the failing run.
