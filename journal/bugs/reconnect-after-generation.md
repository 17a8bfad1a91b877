# reconnect-after-generation: a reconnect took another client's account in a new generation

Status: partly fixed

Found by: a model tester, before the release of 0.4.0.

Symptom: A library lost one of its login's accounts to another client, and kept trading on the others. After `new-generation`
or `restore`, it reconnected first and got that account back. The other client stopped.

Cause: Only the sequencer's record of the last login refused a reconnect, and a new generation starts without those records.

Fix: Both libraries remember the accounts that they have lost since their last takeover, and name them in
`+exclude_accounts` with each reconnect. Carrying the records over would be wrong after a restore: an outdated one would
refuse the client that has the account.

Test: `test_reconnect_in_a_new_generation_leaves_a_moved_account_with_its_client`, and
`MovedAccountTest.OnlyAReconnectExcludesTheMovedAccountsWhetherUsedOrNot`.

Cost: A client that had not learned of its loss before the old generation ended can still get the account. `test_client_that_missed_its_loss_stops_in_a_new_generation`, an expected failure, shows that.
