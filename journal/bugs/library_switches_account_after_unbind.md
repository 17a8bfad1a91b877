# library_switches_account_after_unbind: after a login's account is replaced, a library continues on the other account

Status: fixed

Found by: a model tester.

Symptom: It resolves an open order of the old account as Not live, and sends the next order to the new one.

Cause: A grant names its account, but only the FIX adapter compares it.

Fix: Both libraries keep the account id of each index, and stop with `ACCOUNT_CHANGED` (`kAccountChanged`) before they send or resolve anything in a
session that names another. The FIX adapter's own check is deleted.

Test: `test_library_does_not_continue_on_another_account`.

Cost: The application needs a new client object after such a change.
