# One account's unfillable fill-or-kill orders stalled an engine, and its own kill, for 40 s

Status: fixed under rule version 4.

Found by: a model tester of the system's limits.

Symptom: 3,000 fill-or-kill sells against 900,000 resting buys delayed every other account of the engine, and the kill, by 20 to 44 s.

Cause: Each order visited the whole book and consumed nothing, while both admission limits count messages.

Fix: [Scan budgets](../scan-budgets.md). In the same case, the kill now returns after 0.1 s. Two other requests could repeat a scan:
any order while a paged job exists, which the budget covers too, and a mass cancel during a cross, which no longer visits the account's whole book.
A tester then found [a third](filtered_mass_cancels_stall_engine.md).

Test: `ScanBudgetsTest`.

Cost: One branch for each order. `match_requests/standard/batch:20` took 110, 137 and 110 ns a request, and 123, 173 and 118 ns with 0.4.0, alternately
on a busy host. An account above its budget gets `overloaded` for orders that might have filled.
