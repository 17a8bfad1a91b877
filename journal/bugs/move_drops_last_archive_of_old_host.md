# move_drops_last_archive_of_old_host: `move` of a 0.4.0 host dropped the last copy of an earlier generation's archive

Status: fixed for a host that runs. 0.4.0 copies no archive at all.

Found by: a model tester.

Symptom: 0.4.0 had replaced two hosts in generation 1, so only the third had generation 0's archive. After the upgrade of the two, `move` of the third exited with 0, and the archive stayed behind.

Cause: The upgraded replicas copied from each other, which ended `record_filling`. A replica of 0.4.0 does not reveal those archives.

Fix: In generation 1 or later, `move` refuses a running engine replica of 0.4.0. Once it is upgraded, its peers copy its archives. `move` does not wait for that second copy.

Test: None in the repository, which has no executable of 0.4.0. The tester's script, which has one, shows the loss without the fix and the refusal with it.

Cost: Such a host must be upgraded before its move, also if it has no archive.
