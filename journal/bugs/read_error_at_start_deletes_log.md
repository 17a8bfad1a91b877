# One failed read at each replica's start deleted a group's log

Status: fixed.

Found by: a model tester.

Symptom: Three replicas on one disk each got one EIO, and each truncated its intact log.

Cause: `LogStore::scan` took the error for corruption, and the replica rewrote its files before any peer had shown that
it had the entries. Unreadable checkpoints and `replica.state` had the same effect. In `fsync` mode, an unreadable
header of the only segment did not even count as damage.

Fix: A replica that would lose data through a failed read writes nothing, not even its marker, and reads again. It
discards the data only once both peers' statuses pass the group's restart rule (`PeerCopyCheck`).

Test: `IoErrorTest.*`, of which `NoFailedCallLosesACommit` fails each call of a start on all three disks; and the
simulator's fault `group_read_failure`.

Cost: A replica with a bad sector starts its recovery 100 ms later, and reads its log twice.
