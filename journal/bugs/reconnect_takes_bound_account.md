# reconnect_takes_bound_account: in a new generation, a failover took an account that was bound to its login later

Status: fixed

Found by: a model tester, after the fix of [reconnect-after-generation](reconnect-after-generation.md).

Symptom: A client logged in, and the desk then bound an account to its login that another client had traded since earlier. After `new-generation`, the first client reconnected first and took that account. The other client stopped.

Cause: A gateway took a login that followed the owner's for a takeover that the genesis lacks. That holds only for the accounts that the login had at the time.

Fix: `+login_sequence` also lists the ids of that login's accounts. A reconnect leaves any other account with its owner, unless that is its own run. Both libraries send the list, and so the FIX adapter does.

A twin: the adapter's login that [pursues cancels after a crash](fix-stop-drops-cancels.md) named no sequence, and so took a later client's account in a new generation. The saved login has that sequence and the list.

A second model tester broke a first version twice. Its list had indexes, so an account that replaced another at the same index counted as granted. And the saved login lacked the list, whose absence meant every account; it now means none.

Test: `test_reconnect_in_a_new_generation_leaves_an_account_bound_later`, `test_fix_failover_in_a_new_generation_leaves_an_account_bound_later`,
`test_cancel_after_a_crash_takes_no_account_in_a_new_generation`, `test_cancel_after_a_crash_leaves_an_account_bound_later`, `test_reconnect_leaves_an_account_that_has_replaced_another_at_its_index`,
`test_client_keeps_accounts_whose_ids_exceed_one_packet` and `NumberedLoginTest.LoginSequenceCoversOnlyTheListedAccounts`.

Cost: For each account, up to 11 bytes of a reconnect, and 4 of the adapter's key.
