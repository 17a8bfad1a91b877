# fix-stop-drops-cancels: stopping the FIX adapter dropped the cancels that it was pursuing

Status: partly fixed. After a crash or SIGKILL, such an order can still trade until the client's next logon. The new
process could only continue with a stored password, and the state directory has none.

Found by: a model tester.

Symptom: A client sent a cancel and a Logout while its gateway was silent. The operator restarted the adapter, and the
order traded 4 s later. The log had no warning.

Cause: The adapter ran one more round after SIGTERM.

Fix: It ends every session, refuses new ones, and runs until each pursuit has ended.

No fix exists for a crash. The cancel has reached no gateway, so only the state directory has it, and a gateway accepts a
cancel only after a login or a resume, both of which need the password. Anything stored in its place, such as a ticket or
an encrypted password with its key, would let a reader of the directory take the account or cancel its orders. The
directory is promised to hold no password, and the adapter no cluster secret. Cancel on disconnect covers a crash of the
adapter while its gateway is up.

Test: `test_stop_waits_for_a_pending_cancel` fails without the fix.
`test_pending_cancel_survives_a_crash_without_a_logon` is expected to fail.

Cost: During an outage, a stop takes up to 30 s.
