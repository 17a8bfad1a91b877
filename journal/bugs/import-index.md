# import-index: an import gave an account another UserRefIdx than its file stated

Status: fixed

Found by: a model tester.

Symptom: A login had the accounts 1, 2 and 3, and account 1 was closed. The export had `BROKER:1` and `BROKER:2`. Its import into an empty
cluster succeeded with the indexes 0 and 1, so the client's orders for account 2 would have gone to account 3. A repeated index, and an
update with other indexes than the login had, succeeded too.

Cause: The admin node only sorted the bindings by their index, and did not send it.

Fix: The request has the index, and the sequencer refuses a row whose account would have another. So the export of such a login needs
an edit before another cluster accepts it; a login cannot have a gap, because every client library waits for each index.

Test: `test_import_refuses_an_index_that_the_account_would_not_get` in tests/cluster/test_bulk_changes.py.
