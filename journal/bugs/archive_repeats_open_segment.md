# archive_repeats_open_segment: a small venue's archive has the same entries many times

Status: fixed for new archives. The files that an earlier release has written stay.

Found by: a model tester, who set up a venue from the manual.

Symptom: Ten days of 300 orders left 14 overlapping files of 3.5 MB, of which the newest, of 0.66 MB, covered all. Exports were right.

Cause: `orders archive` copied the open log segment from its start, and never removes an archived file. Each day therefore added up to one
segment for each engine.

Fix: It writes only the entries that follow the archive's verified ones, as a segment of their own, and reads that back like any copy. It still removes no archived file.
Removing a covered file was rejected: another replica that lists a shared archive meanwhile could miss both files.

Test: `test_archive_has_each_entry_once`, under both rule versions. It also compares each day's export from the archive alone.

Cost: Up to one segment is encoded again for each day and engine.
