# fix-stop-drops-cancels: Stopping the FIX adapter dropped the cancels that it was pursuing

Status: fixed, unless the host reboots or forbids the kernel's keyring

Found by: a model tester.

Symptom: A client sent a cancel and a Logout while its gateway was silent. The operator restarted the adapter, and the
order traded 4 s later. After a crash, the cancel waited for the client's next logon.

Cause: The adapter ran one more round after SIGTERM. And a gateway accepts a cancel only after a login, whose password died with the process.

Fix: A stop ends every session, refuses new ones, and runs until each pursuit has ended. For a crash, the password, run and login number are in the kernel's keyring while a
cancel depends on the process alone. The next process logs in as a reconnect of that run, so it takes no account from a later client, and only repeats the stored cancels.

The state directory must not have the password or anything that replaces it, since its copies travel. A ticket that only cancels would need a new kind of login at the gateways.

So no fix for a reboot is possible within the protocol. A gateway takes a cancel only in a session, and both a login and a resume need the password. After a reboot, the adapter has only its disk. If that sufficed
to log in, then so would a copy of the disk, for orders too; a key to decrypt the password would have to be on it as well. Cancel on disconnect covers a reboot, because the gateway then needs no request.

Test: `test_stop_waits_for_a_pending_cancel`, `test_pending_cancel_survives_a_crash_without_a_logon` and
`test_cancel_after_a_crash_does_not_take_the_account_from_a_later_login`. The second is an expected failure where `keyctl` is forbidden.

Cost: During an outage, a stop takes up to 30 s, and other processes of the adapter's user can read those passwords, until 5 minutes after a crash. A connected client's cancel is not covered for the first
100 ms after it was written to a ready gateway.
