# backlogs-5: a backup waited silently during a change of the admin token

Status: fixed

Found by: a model tester of the fix of [upgrades-8](upgrades-8.md).

Symptom: `cluster backup` had printed nothing after 80 s.

Cause: A replica that refused the token counted as one that had yet to elect a leader.

Fix: The command first checks the token at each healthy replica, and fails with the remedy.

Test: `test_backup_names_a_replica_with_another_admin_token` fails without the fix.

Cost: Two more requests to each replica. There is no backup until every replica has the new token.
