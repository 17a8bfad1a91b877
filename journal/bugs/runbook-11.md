# runbook-11: `audit list --account-id` omits the import that created the account

Status: open

Found by: a model tester.

Symptom: The import appears only in the unfiltered list.

Cause: Its record has the file's name and hash, not its account ids.

Fix: None was tried. Up to 100,000 ids can exceed the 1 MiB in which audit lines are read and copied, so it needs a new
record format. The manual says what the filter selects.

Test: `test_list_of_an_account_has_the_import_that_created_it` in tests/cluster/test_audit_record.py is expected to
fail.

Cost: None.
