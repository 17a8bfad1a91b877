# markers-2: root's backup failed while an admin node of the service user had a spool

Status: fixed

Found by: a model tester.

Symptom: `cluster backup` exited with 1: the spool "has owner 65534 and mode 0600; expected owner 0".

Cause: The fix of restores-3 read the spool with the node's own check, which accepts only the caller's files.

Fix: A backup also accepts a private spool of the cluster directory's owner. That of any other user is still an error,
because every user can create a file in /dev/shm. If root owns the directory, the service user must take that backup.

Test: `test_backup_by_root_reads_only_the_spools_of_the_cluster_owner` in tests/cluster/test_audit_record.py, which
needs root.

Cost: None.
