# activation_drops_news_of_moved_account: A drop copy that was away over the activation got no News of an earlier move

Status: fixed

Found by: a model tester, in the first version of the [firm history](../firm-history.md).

Symptom: The client got neither the account's reports nor `history_unavailable`.

Cause: Pages had no account hash from rule version 4 on.

Fix: They ask for one last comparison of the stored accounts.

Test: `test_drop_copy_reports_an_account_that_left_the_firm_before_the_activation`.

Cost: That News also names an account that moved after the activation, within the same absence, although none of its events is missing.
