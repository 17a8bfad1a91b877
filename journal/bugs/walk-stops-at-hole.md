# walk-stops-at-hole: a short or cursor replay ended at a hole that had only a login of the account

Status: fixed.

Found by: a model tester of the fix of ledgers-2.

Symptom: the client got 5 of 10 retained executions, and HistoryUnavailable.

Cause: these replays walk the account's chain backwards, which cannot pass a missing event.

Fix: after a failed walk, the replay reads forwards from the start of the day or the generation, and skips what the
cursor has seen. It adds the reports that the walk identified, and sets the flag only if the engine's count is still
short.

Test: `ExecutionLoaderTest.ShortReplayContinuesBeforeAHoleThatHasOnlyALogin`. Without the fix, both replays are
unavailable.

Cost: a replay into trimmed history reads the account's retained events of the generation once, and is refused twice.
While a sequencer replica is down, that takes 2 s.
