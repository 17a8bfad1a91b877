# connectors-8: one invalid order id blocked all later orders

Status: fixed.

Found by: a model tester.

Symptom: After an explicit id above 4,000,000,001, every order and mass cancel got `invalid_order_id` until the next
day.

Cause: Both libraries continued from an id that the gateway had not used up.

Fix: They refuse an id that leaves such a gap. Above 4,000,000,000, a new session continues at the gateway's next id.

Test: `RecoveryTest.OrderIdsLeaveNoGapThatTheGatewayRejects` and its Python twin; without the fix the id is sent.

Cost: The application gets a refusal instead of a Rejected.
