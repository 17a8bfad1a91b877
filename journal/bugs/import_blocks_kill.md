# import_blocks_kill: An import delayed kills and limits while trading continued

Status: open in part: all trading stops, but the control itself still waits.

Found by: a model, in the measurements of [imports](../bulk-changes.md).

Symptom: Behind an update of 199,000 rows, an account's orders were accepted for 1.4 to 1.9 s after its kill or new
limit.

Cause: The sequencer applies an import as one command.

Fix: Once a control has waited for 0.3 s, the sequencer stops trading until half a second after it has applied. Its reading of the
action clock does not wait, so the control is in the log before trading resumes. See [the journal](../controls-under-slow-disks.md).

Test: `LongCommandTest.BlocksTheGroupOnlyWhileAControlWaitsBehindIt`. `test_trading_stops_until_a_control_behind_an_import_applies` trades beside an update of 190,000 rows, and requires that no order that
is sent 1 s after a limit or restriction reached the sequencer is accepted.

Cost: The control itself still waits. Every account's orders are held or refused meanwhile, for up to 2 s at the
import's limit. An import beside which no control waits refuses nothing.
