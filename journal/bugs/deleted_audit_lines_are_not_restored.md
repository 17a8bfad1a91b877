# deleted_audit_lines_are_not_restored: `audit list` silently omits an action whose lines were removed from that node's file

Status: open

Found by: a model tester.

Symptom: Five rows of six, with status 200, although the peer has them all.

Cause: Peers compare only file sizes, and a line's checksum covers neither its offset nor its predecessor.

Fix: None yet.

Test: `test_audit_list_does_not_silently_omit_deleted_lines`, an expected failure.

Cost: None.
