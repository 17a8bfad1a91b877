# fix-no-rollback: An upgraded FIX adapter's database could not be given back to the previous release

Status: fixed for a rollback to 0.4.0

Found by: a model tester.

Symptom: 0.3.1 refuses a state directory that 0.4.0 has opened.

Cause: Each release raised the schema version at its first start.

Fix: This release keeps version 6, and adds only tables and queues that 0.4.0 does not read. A conversion from an
earlier version is still final.

Test: `test_previous_release_can_open_the_database_again` guards that; it does not fail on 0.4.0.

Cost: After a rollback, a mass cancel whose report was waiting gets none.
