# connectors-1: a FIX cancel waited for as long as executions kept arriving

Status: fixed. leads-17 has the same cause.

Found by: a model tester.

Symptom: At 50,000 executions a second, 350,000 shares executed after the cancel. A slow reader that sent heartbeats was
logged out for their absence.

Cause: Every request waited until no report was queued, and no input was processed while 4 MiB of output was pending,
although the timers ran.

Fix: A cancel never waits for live reports, and ends the wait of the requests before it. Input is processed up to 8 MiB
of pending output. While input waits, the only timeout is for a client that neither reads nor writes.

Test: `test_slow_readers_heartbeats_and_cancels_are_processed`. It fails on 22a83c2. In the tester's case, executions
stopped 0.03 s after the cancel (one run).

Cost: With 262,144 reports queued, orders and replaces get `overloaded`.
