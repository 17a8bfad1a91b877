# restores-3: a backup omitted a kill's audit record that was only in the spool

Status: fixed
The [sequencer now keeps such rows](../kill-audit-rows.md); only earlier releases wrote spools.

Found by: a model tester.

Symptom: Every admin node lost its disk, confirmed a kill and crashed. After the disks had returned, `backup` exited with 0
without the record.

Cause: `backup` read the admin nodes' files, but not their spools in /dev/shm.

Fix: It adds the spooled records of this host as a further audit file. A running node of another host serves them from
memory, and a stopped one already counts as unread.

Test: `test_kill_record_of_an_earlier_release_is_kept` and `test_backup_has_the_kill_that_only_the_sequencer_records`.

Cost: None.
