# A break cancels orders that are far below a position limit

Status: fixed under rule version 4. A regression of the fix of [break-exceeds-limit](break-exceeds-limit.md).

Found by: two model testers.

Symptom: An account with `--max-short 1000000` rests a sell of 1 share. Its buys are broken concurrently, or it has a trade, a login or a deposit during one break, or it has had over 2^20 events in the day.
The sell is canceled with `S`.

Cause: No group keeps positions. The admin node read one from the journal, and the sequencer and the engine permitted no open quantity if any event of the account had followed that read.

Fix: Each change since the read is [counted](../trade-breaks.md#an-exact-position). The read starts from an account service's snapshot, and has no limit of events.
If the account has a limit that the admin node did not see, the break is `unavailable` until its repeat has read the position.

A break that was ordered before the activation checks no position. A new limit [waits for a pending break](limit_during_break_leaves_order.md). If no account service has the position and every copy of the journal has lost some of the day's executions, nothing has it, and the side is canceled.

Test: tests/cluster/test_limits_after_breaks.py, `BreakCheckTest`, and the mutant `omit_trades_during_break`. The simulator's model engine decides each such cancel from the true position, and checks the limit that the sequencer sends.

Cost: One more commit for a break of an account with a position limit. One branch for each match at the engine, and for each batch of trades at the sequencer. While a count runs, each match costs two searches of a small map;
after a command that was abandoned before its break, the sequencer's count runs until the next `day start`.
