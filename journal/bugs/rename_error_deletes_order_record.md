# A failed rename deleted a file of the order record

Status: fixed.

Found by: a model tester.

Symptom: After intermittent errors of `rename`, the record had gaps that no replica could fill.

Cause: `RecordStore::retain_file` gave one answer for a full record and for an error, and the disk then removed the
file. A failed listing at the start also left an engine without the record's service, so that it removed every file.

Fix: An error leaves the file in the data directory for the next trim or checkpoint, unless the disk is nearly full. A
replica checks its directory once, and every user gets that result.

Test: `test_failed_rename_leaves_the_file_until_the_order_record_has_it`.

Cost: The log grows while the error lasts.
