# A full order record drops events, although the archive has room

Status: fixed

Found by: a model tester.

Symptom: At its quota, every replica deletes the segments that it retires, and the export reports a gap.

Cause: Only `orders archive` moved files to the archive.

Fix: At 90% of its limit, a replica moves its oldest files to its own overflow directory in the archive, and verifies the copies. They stay
retained files, which exports, repairs and `orders archive` read. They are not put in the archive itself: that would end at an arbitrary entry
without a manifest, where a later generation could take a closed market for the whole day. While the moves succeed, the record can exceed its
quota, so a burst drops nothing.

Test: `test_full_record_loses_no_event_while_the_archive_has_room`. The test of a full record now has an unwritable archive, and the same assertions.

Cost: One copy of each such file, at a low priority. On the replica's own disk, the overflow counts in the record's quarter of the free space, so
trading never stops for the record. A full or unwritable archive still gives a gap, which the export reports. No backup or standby has the record.
