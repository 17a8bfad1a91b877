# reconnect_takes_bound_account: in a new generation, a failover took an account that was bound to its login later

Status: fixed, except for the two cases under Open

Found by: a model tester, after the fix of [reconnect-after-generation](reconnect-after-generation.md).

Symptom: A client logged in, and the desk then bound an account to its login that another client had traded since earlier. After `new-generation`, the first client reconnected first and took that account. The other client stopped.

Cause: A gateway took a login that followed the owner's for a takeover that the genesis lacks. That holds only for the accounts that the login had at the time.

Fix: `+login_sequence` also lists the indexes of that login's grants. A reconnect leaves any other account with its owner, unless that is its own run. Both libraries send the list, and so the FIX adapter does.

A twin: the adapter's login that [pursues cancels after a crash](fix-stop-drops-cancels.md) named no sequence, and so took a later client's account in a new generation. The saved login now has that sequence,
but not the list, so an account that was bound later is not protected from that one login.

Open: A second model tester showed that case, and another: the list has indexes, so an account that replaces another at the same index counts as granted. No fix was tried.
`test_cancel_after_a_crash_leaves_an_account_bound_later` and `test_reconnect_leaves_an_account_that_has_replaced_another_at_its_index` are expected failures.

Test: `test_reconnect_in_a_new_generation_leaves_an_account_bound_later`, `test_fix_failover_in_a_new_generation_leaves_an_account_bound_later`,
`test_cancel_after_a_crash_takes_no_account_in_a_new_generation` and `NumberedLoginTest.LoginSequenceCoversOnlyTheListedIndexes`.

Cost: Up to 4 bytes of a reconnect for each account.
