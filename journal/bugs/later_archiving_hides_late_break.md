# later_archiving_hides_late_break: A later `orders archive` hides a trade break that followed a day's archiving

Status: open

Found by: a model tester.

Symptom: Archive day 2 and break one of its trades. Then archive day 1, or day 2 again while a replica is down, and
start a new generation. `orders export` of day 2 in generation 0 exits with 0, without the `broken` rows or a gap. 0.4.0
omits every such break.

Cause: `run_archive_job` replaces the manifest before it copies files, and for any day. `manifest.sequence` then follows
the break, which the archive lacks, so `describe_late_breaks` starts too late. Only engine 0's manifest is read.

Fix: None yet. After a break, archive its day again until the command succeeds.

Test: `test_later_archiving_does_not_hide_a_late_break` is the expected failure.
