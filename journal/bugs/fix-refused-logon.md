# fix-refused-logon: a refused or aborted Logon ended the pursuit of a cancel

Status: fixed.

Found by: a model tester.

Symptom: While no gateway was reachable, a client sent a cancel, a Logout and then a Logon, which timed out. The links
returned 10 s after the Logout, but the order stayed open and traded. The log had no warning.

Cause: The adapter discarded the closed connection's gateway session when the new Logon arrived, before its
authentication.

Fix: That session is only disconnected and suspended until the Logon has an outcome. It continues if the Logon fails.

Test: `test_aborted_logon_does_not_end_a_pending_cancel`; it fails without the fix.

Cost: None. If a gateway has already granted the aborted Logon's login, that counts as another session: the adapter logs
a warning, and the cancel waits for the next logon (links-2).
