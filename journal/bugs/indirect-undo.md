# indirect-undo: a delayed `set-balance` or `set-firm` undoes a later action of another kind

Status: fixed

Found by: a model tester.

Symptom: `account set-balance 1 1000000` waits for an admin node. Meanwhile `account withdraw 1 900000` is confirmed. The first command then
applies, and the account can spend the withdrawn amount. It likewise undid a deposit, a credit move, and the balance that `day start` took
from `--next-day`. A delayed `account set-firm` undid a later one of an account with the same login.

Cause: An action was ordered only against actions of the same type and account.

Fix: A transfer counts as a change of its accounts' set balance, at its commit, because it has no issue time. A market open counts as one for
all accounts, which needs one entry instead of one for each next balance. `set-firm` records its time for every linked account.

Test: `test_delayed_action_does_not_undo_an_indirect_change_of_its_setting` in tests/cluster/test_action_order.py. The simulator's check of
the issue order includes transfers and market opens.
