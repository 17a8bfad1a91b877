# stream-1: the balance in an end marker included trades after its StreamSequence

Status: fixed. history-7 is the same bug.

Found by: two model testers, of the trade stream and of client histories.

Symptom: One query with Restated, ExecutionCursor and BalanceQuery, while the account traded in bursts, gave a Filled
that was ahead of its StreamSequence.

Cause: One poll of the stream applies deferred trade reports and then completes replays. The answer took its sequence
from the `GapTracker`, which is updated only after that poll.

Fix: `Account::get_ledger_sequence` is never below the ledger's own last event.

Test: `AccountQueryTest.BalanceAtTheEndOfAReplayIsExactAtItsSequence`; without the fix Filled rose by 10,000 at an
unchanged sequence.

Cost: None.
