# K23: the sequencer disks filled together without any report of free space

Status: fixed as far as monitoring goes. Equal disks still fill together, because three copies of the day are the
design.

Found by: a model that read the project's records.

Symptom: two replicas failed at once and new orders stopped. No metric or alert came first.

Cause: the three replicas store the same journal, and nodes did not report free space.

Fix: `/metrics` has `kestrel_disk_free_bytes` and `kestrel_disk_size_bytes`, and the alert `KestrelDiskFilling` fires
under 10% or two hours. Full disks lose nothing (stream-6), and a retention limit frees them (stream-8).

Test: `test_retention_limit_frees_a_full_disk` in tests/cluster/test_journal_retention.py, which finds no such metric
without the fix, and a case in tests/cluster/alert_cases.yml.

Cost: none.
