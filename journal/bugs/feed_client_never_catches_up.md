# feed_client_never_catches_up: a subscriber of a large, busy book repeated its snapshot without end

Status: fixed

Found by: a model tester.

Symptom: Each download ended over 200,000 messages behind, and was discarded.

Cause: Any such gap caused a snapshot.

Fix: It does so only if the book has been current since the last one. A gap without progress still does.

Test: `test_large_gap_behind_a_fresh_snapshot_is_requested` and `LargeGapBehindAFreshSnapshotIsRequested`.

Cost: None.
