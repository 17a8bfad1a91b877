# crash_while_connected: a connected FIX client's pending cancel was not pursued after the adapter's crash

Status: fixed, except for the case under Open

Found by: a model tester.

Symptom: A cancel was pending, because its engine was down or cut off. The adapter crashed and restarted, the client did not log on, and the gateway then lost the cancel. The order stayed live.

Cause: The adapter [saved a login](fix-stop-drops-cancels.md) only after its connection's end, or without a ready gateway.

Fix: It also saves it while a cancel or reduction has been pending for 100 ms. Without that delay, every active login's password would always be in the keyring, which holds 200.

Open: A cancel still waits for the next logon if the adapter crashes within those 100 ms, and its gateway then loses it too. No test shows that.

Test: `test_overdue_cancel_of_a_connected_client_survives_a_crash`.

Cost: A queue entry and a lookup for each cancel.
