# position-reject-waits-for-dead-engine: an order above its position limit waits for an unrelated engine

Status: fixed

Found by: a model tester.

Symptom: With one unanswered order at an engine that is down, an order for another engine that exceeds its position limit gets `unavailable` after `hold_timeout`, and holds the later orders.

Cause: `Account::check_position` held the order for any unanswered request of the account.

Fix: It is held only while a request is unanswered at its own engine. No other can change the position.

Test: `PositionLimitOrderTest.RejectDoesNotWaitForAnotherEngine`. The fixture's two other tests used this wait to hold their order. They now queue it behind an order that waits for its own engine, and assert the same outcomes.

Cost: None.
