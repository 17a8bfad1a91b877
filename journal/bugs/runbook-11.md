# runbook-11: `audit list --account-id` omits the import that created the account

Status: fixed

Found by: a model tester.

Symptom: The import appears only in the unfiltered list.

Cause: Its record had the file's name and hash, not its account ids.

Fix: The record has the ids as ranges, in `account_ranges`, which the filter reads and the list omits. The records of
earlier releases cannot be completed, because the file is not kept.

Test: `test_list_of_an_account_has_the_import_that_created_it` in tests/cluster/test_audit_record.py, which fails on
452669b.

Cost: A line has up to 1.1 MB, for 100,000 ids without neighbors, so the files are read in 3 MiB instead of 1 MiB.
