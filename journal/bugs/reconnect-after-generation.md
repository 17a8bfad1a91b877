# reconnect-after-generation: a reconnect took another client's account in a new generation

Status: fixed

Found by: a model tester, before the release of 0.4.0.

Symptom: A library lost one of its login's accounts to another client. After `new-generation` or `restore`, it reconnected first and got that account back. The other client stopped.

Cause: Only the sequencer's record of the last login refused a reconnect, and a new generation started without those records.

Fix: A library names the accounts that it knows it has lost in `+exclude_accounts`. For the others, a genesis of rule version 4 has each account's last login: its run and its sequence.
Those records alone would be wrong after a restore, since an outdated one would refuse the client that has the account. So each grant names a sequence that precedes its login, and a reconnect returns it.
A gateway refuses the account only if another run's login follows that sequence. A library of 0.4.0 returns none, and behaves as before.

A debug packet of its own for that sequence was built first. The project's audit and two tests took it for an error, as other programs might, so it became a field of the grant.

Test: `test_client_that_missed_its_loss_stops_in_a_new_generation`, `test_client_that_took_its_account_after_the_backup_keeps_it`,
`NumberedLoginTest.ReconnectLeavesAnAccountThatItLostBeforeTheGeneration` and `test_reconnect_in_a_new_generation_leaves_a_moved_account_with_its_client`.

Cost: 24 bytes of the genesis for each account that has had a login. If a restore loses the takeover itself, both clients may reconnect, and the first keeps the account.
