# market_depth_shows_canceled_order: `market depth` shows a canceled order, from a deposed leader

Status: open

Found by: a model tester.

Symptom: If only a cut-off former leader answers the admin node, its old book is returned. `market prices` has the same
path.

Cause: Any replica that serves is asked, without a `ReadIndex`.

Fix: Not attempted. The feed's status needs the leader's progress and the applied index. The order record's barrier is
no substitute, because it waits for a disk.

Test: `test_depth_has_no_order_after_its_confirmed_cancel`, which is expected to fail.
