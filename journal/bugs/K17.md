# K17: the audit record could lack an action or its outcome

Status: partly fixed. A kill's row is lost if a power loss precedes its first copy on any disk.

Found by: a model tester.

Symptom: An applied deposit stayed `unknown` after its admin node crashed. With both admin disks full, a
confirmed kill had no record even after a clean stop.

Cause: Only the process that had sent an attempt could learn its outcome, and unsynced records were dropped at
exit.

Fix: Every admin node looks up the unknown attempts of all files at the sequencer, and appends their outcomes.
It also reserves 256 KiB, which it releases to write its last records at a clean stop. A kill's records that its
disk has not taken are also written to `/dev/shm`, from where the next process recovers them. `down` keeps that file.

That file does not outlast a power loss. A confirmed kill shows that two sequencer disks work, so a record that no admin
disk takes is also sent to each sequencer replica over HTTP. The replica appends it to an audit file of its own, which
admin nodes, backups and new generations copy. Storing it in the replicated state would have needed a new message, table
and checkpoint format, and a row rebuilt from the stream would have no operator, reason or request id.

A kill must not wait for a disk, so it waits only 100 ms for that copy too. The row is still lost if no disk of any admin
node or sequencer replica has taken it when their hosts lose power. A longer wait would only narrow that case. To close
it, a kill would have to fail without a disk, or its row would have to be in the replicated state.

Test: `test_outcome_is_recorded_after_its_admin_node_crashed` and
`test_clean_stop_records_a_kill_on_a_full_disk` in tests/cluster/test_audit_record.py.
`test_kill_is_recorded_although_every_admin_node_loses_its_disk_and_crashes` fails without the file in `/dev/shm`.
`test_kill_is_recorded_although_every_admin_node_loses_its_disk_and_power` fails without the sequencers' copy.
`test_kill_is_recorded_although_no_disk_takes_its_record_before_a_power_loss` is the expected failure.

Cost: Audit format 3, two datagram kinds, and two background reads of the audit files at each start. Each admin
node asks each sequencer replica for its files every 2 s, and `audit list` waits up to 1 s for one that hangs.
