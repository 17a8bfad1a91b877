# `orders archive` omitted a file after a transient read error

Status: fixed.

Found by: a model tester.

Symptom: Exports failed until a restart, and `orders archive` exited with 0 without a part of the day.

Cause: A failed read marked the rest of a file as corrupt for the life of the process, and the archive took only the
unmarked parts. It could then delete the original.

Fix: The mark records the read error, and is removed once a read succeeds, which is tried every 3 s and before each
archive. The archive fails while no other file has the unreadable part.

Test: `test_unreadable_record_is_not_archived_without_its_files_and_heals`.

Cost: A file with a permanently bad sector is read up to that sector every 3 s.
