# fix-logon-after-close: a FIX Logon directly after a close was refused

Status: fixed.

Found by: a model tester.

Symptom: The Logon got `the login has another FIX connection`.

Cause: The old connection's close was behind input that the adapter had yet to read.

Fix: The Logon waits until the old connection ends, or until its socket is empty 250 ms later.

Test: `test_logon_directly_after_a_close_waits_for_the_old_sockets_backlog`.

Cost: A real second connection is refused 250 ms later.
