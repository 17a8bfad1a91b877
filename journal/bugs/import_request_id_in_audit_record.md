# import_request_id_in_audit_record: The audit record showed the id of an import that returns passwords

Status: fixed

Found by: a model tester.

Symptom: An attempt that failed before it had a batch was recorded with its id, which a viewer could read.

Cause: The id was removed only once the batch showed a login.

Fix: An account import's id is omitted if it has the random form that passwords need, until it is used for a batch
without a login.

Test: `test_audit_record_hides_the_id_of_an_import_that_fails_before_it_has_a_batch`.

Cost: A dry run's or invalid file's row has only `request_key`, by which `audit list --request-id` finds it.
