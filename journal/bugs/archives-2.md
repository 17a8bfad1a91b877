# archives-2: a Python client in a worker thread undid a change of a signal's action

Status: fixed

Found by: a model tester of the fix of [proofs-2](proofs-2.md), which caused it.

Symptom: The main thread set SIGINT to `SIG_DFL`, and in 25 of 1,200 tries the kernel kept Python's handler.

Cause: The worker read the action, failed to set Python's handler, and wrote the old action back.

Fix: Only a thread that may set handlers writes it back.

Test: `test_worker_thread_writes_no_signal_action` fails without the fix.

Cost: None.
