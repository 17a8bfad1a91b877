# poll_runs_256_slices: an import kept the sequencer in one poll for 307 ms

Status: fixed

Found by: a model, in [a sweep at the design size](../design-size.md).

Symptom: During an `account import --update` of 390,000 rows, one poll took six times the `leader_timeout` of polling nodes.

Cause: With a log backlog, the applier counted a slice of an unfinished command as 4 KiB of a poll's 1 MiB. A poll thus ran up to 256 slices:
65,536 rows in the sequencer, or 32,768 orders in an engine.

Fix: A poll resumes commands at most 16 times, and the sequencer's slice has 64 rows: 1,024 rows, or 2,048 orders. Results do not depend on either number.
The limit alone would leave 4,096 rows, or 19 ms at the measured 4.7 us a row. A far smaller slice alone would add a poll for every few rows without a backlog.

Test: `ResponderTest.PollRunsAtMost16StepsOfACommandWithAnyBacklog` and `ImportTest.SliceAppliesAtMost64Rows`. Each counted 256 without the fix.

Cost: More polls for a long command. An import and a `day end` [took no longer](../design-size.md#at-most-16-slices-in-a-poll); a catch-up was not timed.
