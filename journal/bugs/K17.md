# K17: the audit record could lack an action or its outcome

Status: partly fixed

Found by: a model tester.

Symptom: An applied deposit stayed `unknown` after its admin node crashed. With both admin disks full, a
confirmed kill had no record even after a clean stop.

Cause: Only the process that had sent an attempt could learn its outcome, and unsynced records were dropped at
exit.

Fix: Every admin node looks up the unknown attempts of all files at the sequencer, and appends their outcomes.
It also reserves 256 KiB, which it releases to write its last records at a clean stop. A kill's records that its
disk has not taken are also written to `/dev/shm`, from where the next process recovers them. `down` keeps that file.

Open: A kill must not wait for a disk, so its record is lost if no admin disk takes it and its host then loses power.
The kill itself is in the account's history. No rule at the admin nodes can keep the record, because the fault leaves
them no durable medium. Two changes elsewhere were examined, and neither was built:

- The sequencer could store it. Its requests and outcomes have a fixed size without the operator and the reason, and its
  log is trimmed, so that takes a new message, replicated table and checkpoint format.
- An admin node could rebuild the row from the stream. That has no operator, reason, request id or time, and the node
  cannot tell a lost row from one that only an unreachable peer has.

Test: `test_outcome_is_recorded_after_its_admin_node_crashed` and
`test_clean_stop_records_a_kill_on_a_full_disk` in tests/cluster/test_audit_record.py.
`test_kill_is_recorded_although_every_admin_node_loses_its_disk_and_crashes` fails without the file in `/dev/shm`.
`test_kill_is_recorded_although_every_admin_node_loses_its_disk_and_power` is expected to fail.

Cost: Audit format 3, two datagram kinds, and two background reads of the audit files at each start.
