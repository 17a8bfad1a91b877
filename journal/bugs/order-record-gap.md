# A full order record drops events, although the archive has room

Status: open

Found by: a model tester.

Symptom: At its quota, every replica deletes the segments that it retires, and the export reports a gap. No backup or standby has the record.

Cause: Only `orders archive` moves files to the archive.

Fix: None, and none was tried. A replica could archive by itself, but the default archive is on the same disk as the record, so it would also need a
limit.

Test: `test_full_record_loses_no_event_while_the_archive_has_room`, an expected failure.

Cost: None.
