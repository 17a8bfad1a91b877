# import_blocks_kill: An import delayed kills and limits while trading continued

Status: open in part: no order is accepted 1 s after the control, but that is because all trading stops. The control itself still waits.

Found by: a model, in the measurements of [imports](../bulk-changes.md).

Symptom: Behind an update of 199,000 rows, an account's orders were accepted for 1.4 to 1.9 s after its kill or new
limit.

Cause: The sequencer applies an import as one command.

Fix: Once a control has waited for 0.3 s, the sequencer stops trading until half a second after it has applied. Its reading of the
action clock does not wait, so the control is in the log before trading resumes. See [the journal](../controls-under-slow-disks.md).

Test: `LongCommandTest.BlocksTheGroupOnlyWhileAControlWaitsBehindIt`. `test_trading_stops_until_a_control_behind_an_import_applies` trades beside an update of 190,000 rows, and requires that no order that
is sent 1 s after a limit or restriction reached the sequencer is accepted. It fails if no request is urgent.
`LongCommandTest.KnownBugControlAppliesWithinASecondDuringALongCommand` shows the wait, and is expected to fail.

A control that names a symbol resolved it behind a read barrier, so it reached the sequencer only after the import, and trading could resume first. A cached
symbol could name a delisted instrument, so under rule version 4 the sequencer resolves it (`SymbolRequest`). `test_no_urgent_control_needs_a_read_barrier` runs each control without barriers.

An import beside which no control waited also refused orders on a busy host, which the test hid with `silence_timeout=30s`. There were three causes:

| Cause | Fix | Test |
|---|---|---|
| A backup ran up to 120,000 events ahead of the leader, and its status made each gateway fetch them as a gap | A backup [confirms no end](backup_confirms_stale_balance.md) during a long command. A gateway fetches what the leader has yet to publish in parts of 8,192 events, and decides its orders between them | `FastBackupTest` |
| A poll applied up to 1 MiB of the engines' usage reports, which follow the import. Each costs as much as a row, so heartbeats waited | They apply in slices of 64, like rows | `FirmTest.SliceHasAtMost64UsageReportsAcrossCommands` |
| The leader took its own long polls for a slow CPU and handed over, although a successor serves only after the import | A slow leader first finishes its command | `SlowLeaderTest.SlowLeaderHandsOverOnlyAfterItsLongCommand` |

`test_queries_and_refused_controls_during_an_import_refuse_no_order` now also runs with the timeouts of a small host, 1 s each. With a `gap_timeout` of 200 ms, beside 6 to 12 busy processes, each in its own session, on three CPUs, 2 of 4 such updates refused orders before, and 0 of 4 after.
Fetching in parts alone failed: a backup in an import serves one window for each poll, so the gateway's confirmation expired.

Cost: The control itself still waits. Every account's orders are held or refused meanwhile, for up to 2 s at the
import's limit. An import beside which no control waits refuses nothing.
 A firm's control of its own account stops the other firms too, because otherwise their orders would
still execute against that account's.

If the leader fails during an import, trading stops until its successor has finished that import.

Measured: 16 kills and limits at eight points of an update of 199,000 rows, through the admin node that uploads it, on four CPUs of a busy host. The last accepted
order was sent at most 0.78 s after the control, which was confirmed after at most 3.1 s.

With a `gap_timeout` of 200 ms, that test failed on a host with six runnable threads for each CPU. At twelve, commits took over 0.5 s, also after the import, which stops trading.

Not built:

| Option | Against |
|---|---|
| A shorter import | Such an update takes the sequencer 1.4 to 2.7 s of CPU, and no function has over 14% of it, so no single change would reach 0.3 s |
| Validation in steps between log entries | Parsing, upload and validation together were about a third of an update's time. The atomic step would still exceed 0.3 s, and each action in between would restart the validation |
| Stopping only the control's firm | A gateway's confirmation is not for one firm, the import can move the account, and a kill's resting orders would still execute |
