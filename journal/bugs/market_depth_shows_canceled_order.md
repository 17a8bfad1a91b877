# market_depth_shows_canceled_order: `market depth` shows a canceled order, from a deposed leader

Status: fixed

Found by: a model tester.

Symptom: If only a cut-off former leader answers the admin node, its old book is returned. `market prices` has the same
path.

Cause: Any replica that serves is asked, without a `ReadIndex`.

Fix: The admin node first reads the engine's feed position under a `ReadIndex`, and asks only a replica whose feed has reached it.

Test: `test_depth_has_no_order_after_its_confirmed_cancel`.

Cost: One confirmed heartbeat for each query. An engine without a leader for 1 s gives 503. The check needs rule version 4.
