# stale_admin_node_omits_added_engine: an admin node that missed the restart after `add-engine` reported a negative `reserved`

Status: fixed

Found by: a model tester.

Symptom: `account show` omitted the new engine's orders.

Cause: It summed the engines of its own config.

Fix: If the market has more engines than that, the total is unknown.

Test: `test_admin_node_without_an_added_engine_reports_no_partial_total`.

Cost: One more read of the stream's end for a query that asks the engines.
