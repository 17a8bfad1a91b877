# full_sequencer_ring_blocks_kill: With a full sequencer ring, a killed account traded on

Status: fixed

Found by: a model tester.

Symptom: `account kill` exited with 2, and the account had about 390 executions in the next 40 s.

Cause: Trade reports could fill the whole ring. The leader then logged nothing, but still confirmed the stream's end.

Fix: Orders and trades stop while the rings still have room for controls. If a control cannot apply in time all the
same, the sequencer stops trading. See [the journal](../controls-under-slow-disks.md).

Test: `test_kill_passes_the_trades_for_which_the_sequencer_has_no_room`,
`test_trading_stops_while_the_sequencer_cannot_commit_a_kill`, and `SlowDiskTest` in `replication_test`. The reported
kill now takes effect after 0.1 s.

Cost: At a low rate, a ring grows to 72 MiB instead of 32. In `fsync` mode, a sequencer commit of over 0.5 s now refuses
orders. Heartbeats and status replies each use a byte of padding.
