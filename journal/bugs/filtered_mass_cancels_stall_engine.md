# One account's filtered Mass Cancels stalled an engine, and another account's kill, for 20 s

Status: fixed.

Found by: a model tester of the scan budgets, which had missed this request.

Symptom: An account with 500,000 sells repeated a Modify of its oldest one and a Mass Cancel for that side. Each pair took 20 ms.

Cause: The account's summary had only the oldest reference of each side and instrument, from which the mass cancel walked the whole book. A
cancel cannot be refused, so no budget applies.

Fix: The summary lists the orders of each side and instrument, and a mass cancel visits only those that it selects, oldest first. The output
is unchanged, so there is no rule version. The account's first filtered mass cancel still visits its whole book once, to build the summary.

Test: `ScanBudgetsTest.FilteredMassCancelVisitsOnlyItsOwnOrders`.

Cost: 16 to 32 bytes for each order of an account that sends filtered mass cancels, and a heap operation for each cancel.
