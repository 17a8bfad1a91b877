# firm_export_pages_use_old_members: A firm's trade export used an old list of accounts

Status: fixed

Found by: a model tester.

Symptom: If a second admin node served later pages, the old firm got a moved account's rows, and the new firm lacked
them.

Cause: `FirmMemberCache` was refreshed only by a first page, or by one that contained the move.

Fix: That cache is deleted. Each page uses `FirmDirectory` at the stream's newest sequence, which now follows the stream
instead of copying the ledgers for each change.

Test: `test_no_query_of_any_admin_node_has_an_account_that_has_left`.

Cost: See [request outcomes](../request-outcomes.md).
