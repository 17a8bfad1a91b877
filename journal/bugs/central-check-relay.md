# central-check-relay: a test of the central check failed if its fault rules were set slowly

Status: fixed. The product was right.

Found by: a run of the tests with random delays of up to 250 ms between their steps.

Symptom: `test_retransmitted_order_is_checked_once_and_stays_refused` waited in vain for a refusal.

Cause: The test cut the engine's leader off before its backups. In between, the gateway chose a path through a backup,
and the comparison benchmark checks no order on such a path.

Fix: The leader is cut off last. A stall can still make a relayed path win, so the test then checks that order's reject
too, and repeats with another order.

Test: With 300 ms after each rule, all 6 cases failed before, and all pass now.

Cost: None.
