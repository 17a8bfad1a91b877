# records-3: a request with an unknown UserRefIdx ended another login's session

Status: fixed

Found by: a model tester.

Symptom: The request got `account_not_authorized`, but took the accounts that had been bound since its login.

Cause: The session opened those accounts before it checked the index.

Fix: It checks the index first.

Test: `LoginTest.UnknownAccountIndexTakesNoBoundAccount` fails without the fix.

Cost: None.
