# A trade break can raise a net exposure above the balance

Status: fixed under rule version 4. Executions alone can still exceed a limit after a break, which no cancel can undo.

Found by: the project's records.

Symptom: A net account buys, rests a sell that only this buy makes room for, and the buy is broken. The sell stays open, and can execute. The same holds for a position limit.

Cause: A break removes one side's credit from the other. The account then got no further order on that side, but none was canceled.

Fix: `BreakChecks` sums the engines' usage reports of the break, and cancels that side if it exceeds the balance. For a position limit, the admin node supplies the position,
and the engine compares the side's open quantity with what remains. The break's reply waits for these cancels. See [trade breaks](../trade-breaks.md#orders-that-a-break-puts-above-a-limit).

Test: tests/cluster/test_limits_after_breaks.py. The simulator checks every confirmed break against the true exposures and positions.

Cost: One more round trip to the engines for such a break. The first version [canceled orders that fit](break_cancels_orders_that_fit.md).
