# cancel-label-after-failover: the drop copy misses the ClOrdID of a cancel or reduction that a gateway failover repeats

Status: fixed

Found by: a model tester, who compared every report of a FIX session with the drop copy while gateways were killed and paused.

Symptom: The drop copy had Canceled under the order's own ClOrdID, or Restated instead of Replaced. After a reduction, its later reports and a
rebuild kept the previous ClOrdID. It affected 5 of 3,037 orders in three runs.

Cause: The client library repeats a pending Cancel in each new session and after a resume, but sends a label only once. The adapter repeated only
the labels of unanswered orders and replaces.

Fix: The adapter labels each pending cancel and reduction directly before the library repeats it: at a resume, or at the order's restatement. Labels
at the start of a new session were not enough, because a gateway keeps them for 10 s, and an engine can be down for longer.

Test: `test_drop_copy_has_the_client_order_id_of_a_cancel_during_a_failover` fails without the fix.

Cost: One indexed query for each account and resume, and for each repeated Cancel.
