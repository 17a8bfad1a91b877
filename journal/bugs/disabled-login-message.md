# disabled-login-message: a disabled login was told that another login had taken its accounts

Status: fixed.

Found by: a model tester.

Symptom: After `login update --enabled false`, both libraries' stop and the FIX Logout named a takeover.

Cause: End of Session has no reason.

Fix: The gateway sends the debug packet `+login_disabled` before it, and the libraries stop with a reason of their own.

Test: `test_disabled_login_is_not_reported_as_a_takeover`, and `LoginTest.DisabledLoginIsNotReportedAsATakeover`.

Cost: One more stop reason for applications.
