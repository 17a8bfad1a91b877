# ledgers-2: a replay ended at the first missing range of the current generation

Status: fixed.

Found by: a model tester, and a model that reviewed the change.

Symptom: a client got HistoryUnavailable and none of the retained executions after a trimmed range or a hole, even if
that range had no event of its account. A cursor of an earlier generation needed no fault for this.

Cause: only the ranges of earlier generations were skipped and checked against the account's chain.

Fix: every missing range is skipped. The predecessor of the next event shows whether it had events of the account, and
the engine's count whether one was a report. A first attempt walked the chain back to the hole instead; it dropped the
reports between two holes.

Test: `ExecutionLoaderTest.DayReplayContinuesAfterAHole`,
`TrimmedExecutionTest.EarlierCursorGetsTheRetainedReportsOfThisGeneration` and
`ReportsThatOnlyMemoryHasDoNotHideTheRetainedOnes`. Without the fix, each lacks the later reports.

Cost: none.
