# versions-2: after an upgrade from 22a83c2, a resent FIX order executed twice

Status: fixed

Found by: a model tester.

Symptom: An adapter crashed with an order that no gateway had received. At a second adapter, another order got the same
UserRefNum and filled. After an upgrade, its resend to the first adapter executed again.

Cause: The attempted fix of tokens-4 did not count a converted database's ambiguous execution as an unknown order.

Fix: That condition is reverted.

Test: `test_executed_order_is_not_entered_again_without_a_stored_epoch` fails without the fix.

Cost: [tokens-4](tokens-4.md) is open again: valid resends get `possible_duplicate` after such an execution.
