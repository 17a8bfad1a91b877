# backlogs-1: an inexact SendingTime got a new day's first FIX orders rejected

Status: partly fixed (also backlogs-2). After a step back or a backlog, it remains for orders that precede the answer to a
TestRequest. A step below 250 ms causes no TestRequest. The fix of [rolls-3](rolls-3.md) had caused both.

Found by: a model tester of the FIX adapter's fixes.

Symptom: A client that sent whole seconds as `SS.000` got `stale_order` for up to 0.9 s after the open. One whose
clock was set back by 4 s shortly before the roll got it for 3.9 s (backlogs-2). A load run with whole seconds had 95 such
rejects.

Cause: The first two look like a delay in the network. The third was reproduced by a pause of the adapter for 0.4 s under
load, before a roll: for 5 s after a backlog, only SendingTime dates a request, and so up to 2 s too early. The original
run was not traced.

Fix: While every fraction is zero, the resolution is a second. If the next request could be dated before the roll, the
adapter sends a TestRequest, and dates nothing behind its answer earlier. A request before the answer stays rejected, even
if both have the same offset: so has an old order of a client whose clock stopped while it was paused.

With four sessions of whole seconds and about 2,400 orders a second, each roll after such a pause had 2,340 to 2,706 false
rejects in its first 1.2 s before the TestRequest covered backlogs. It then had 0 to 72, all in the first 50 ms; so had rolls
without a pause, for the reason in [versions-3](versions-3.md). One run each, on a busy machine.

Test: `ArrivalEstimatorTest.WholeSecondsWithAZeroFractionAreNoDelay`,
`test_clock_that_was_set_back_does_not_make_the_next_day_stale` and
`test_backlog_with_whole_seconds_does_not_make_the_next_day_stale` fail without the fix.
`KnownBugFirstMessageAfterABackwardStepIsNotDelayed` shows the remainder.

Cost: For a client that pads, up to 2 s of a wait in the network is not seen, as for any other with whole seconds.
