# fix-reused-username: another account's execution was reported as a Trade of a FIX order

Status: fixed

Found by: a model tester's lead, which a developer reproduced.

Symptom: A login was created after a backup, and entered an order. After a restore, its username was created again for
another account. An old execution of that account, with the same UserRefNum and terms, became a Trade of the order.

Cause: The adapter's rows are keyed by username, and no report named the account.

Fix: The end marker has AccountId, which the adapter stores. If it changes, no execution belongs to a stored order, and
the open orders get Done for Day with `history_unavailable`.

Test: `test_username_of_another_account_gets_no_trade_for_its_old_order` gets the Trade without the fix. Its case
without a stored account id, as after an upgrade from 0.2.0, passes since [a login has an identity](reused_username_gets_other_firms_fix_messages.md).

Cost: None.
