# desk-12: one action under a clock that was ahead made every later generated request id "expired"

Status: fixed

Found by: a model tester.

Symptom: After the clock was corrected from 40 days ahead, every command but a kill exited with 1 and
`request_id_expired`.

Cause: The newest date of any completed id expired all older ids for good, and dropped them.

Fix: The sequencer keeps the newest 65,536 dated ids whatever their dates, and raises its expiry date only
when it drops one. An id that is recent by the admin node's clock is refused only if it may have been dropped.
A new generation keeps ids from the future as undated. The rule starts with the first request that has an
attempt id, so old logs replay as before; a cluster whose expiry date an earlier release has already raised
keeps it.

Test: `RequestLogTest.ClockThatWasAheadNeitherDropsNorExpiresCurrentIds` and
`SequencerTest.RecentIdIsAcceptedAfterARequestUnderAClockThatWasAhead`. The old rule gives
`kRequestIdExpired`, as `ExpiredIdIsRefusedUnlessItIsAKill` still shows for old entries.

Cost: Up to 3.7 MB more in a checkpoint, and five bytes of padding in `AdminRequest`.
