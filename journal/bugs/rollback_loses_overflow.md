# A rollback before the activation lost the oldest order record

Status: fixed before its release.

Found by: a model tester.

Symptom: A record above 90% of its limit was restarted with this release, and then with 0.4.0. `orders export` lacked the start of the day, and `orders archive` omitted it.

Cause: A replica moved its oldest files to `overflow-NODE` under any rule version, and 0.4.0 does not read that directory.

Fix: It moves them only once rule version 4 is active.

Test: `test_full_record_has_only_files_of_the_previous_release_until_the_activation`.

Cost: Until the activation, a record can exceed its quota, up to its share of the disk.
