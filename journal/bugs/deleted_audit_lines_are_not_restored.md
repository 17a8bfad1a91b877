# deleted_audit_lines_are_not_restored: `audit list` silently omits an action whose lines were removed from that node's file

Status: fixed

Found by: a model tester.

Symptom: Five rows of six, with status 200, although the peer has them all.

Cause: Peers compare only file sizes, and a line's checksum covers neither its offset nor its predecessor.

Fix: Under rule version 4, each line states its offset. A line at another offset is corrupt, so the node repairs the file from a peer, or fails the list.

Test: `test_removed_lines_are_restored_from_a_peer` and `test_removed_lines_are_an_error_without_a_peer`.

Cost: About 15 bytes a line. Earlier lines have no offset, and the loss of a file's last lines shows only against a peer.
