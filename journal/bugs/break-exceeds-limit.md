# A trade break can raise a net exposure above the balance

Status: open. No fix was tried. The guarantees state this exception.

Found by: the project's records.

Symptom: A net account buys, rests a sell that only this buy makes room for, and the buy is broken. The sell stays open.

Cause: A break removes one side's credit from the other. The account then gets no further order on that side, but none is canceled.

Fix: Canceling the account's open orders would narrow it. It cannot end it, because executions alone can exceed the balance after a break.

Test: `test_break_leaves_no_open_order_above_a_net_balance`, expected to fail.
