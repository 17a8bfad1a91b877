# archive_repeats_open_segment: a small venue's archive has the same entries many times

Status: open. It costs space only; exports are right.

Found by: a model tester, who set up a venue from the manual.

Symptom: Ten days of 300 orders left 14 overlapping files of 3.5 MB, of which the newest, of 0.66 MB, covered all.

Cause: `orders archive` copies the open log segment from its start, and never removes an archived file. Each day therefore adds up to one
segment for each engine.

Fix: None yet, and none was tried. Removing a covered file must be safe while other replicas of a shared archive read or verify it.

Test: `test_archive_has_each_entry_once` is an expected failure.
