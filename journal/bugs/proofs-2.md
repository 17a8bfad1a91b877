# proofs-2: the Python client could not log in from a subinterpreter

Status: fixed. No release had it.

Found by: a model tester of the fix of [refills-1](refills-1.md).

Symptom: `ValueError: signal only works in main thread of the main interpreter`.

Cause: That fix tested for the main thread, which a subinterpreter has too.

Fix: That error means that this thread runs no handlers.

Test: `test_subinterpreter_has_no_signal_to_defer` fails without the fix.

Cost: None.
