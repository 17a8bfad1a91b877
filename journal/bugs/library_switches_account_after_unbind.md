# library_switches_account_after_unbind: after a login's account is replaced, a library continues on the other account

Status: open

Found by: a model tester.

Symptom: It resolves an open order of the old account as Not live, and sends the next order to the new one.

Cause: A grant names its account, but only the FIX adapter compares it.

Fix: None yet. Both libraries need a stop reason for it, which the FIX adapter must take for its own check.

Test: `test_library_does_not_continue_on_another_account`, an expected failure.

Cost: None.
