# resends-5: a Logout's close has no debug packet after an account has moved

Status: fixed

Found by: a model tester.

Symptom: A plain session had lost one of two accounts, and sent a Cancel for it and a Logout. The close was silent, and
the order stayed open.

Cause: A Logout without unanswered requests closed the connection before the check for moved accounts.

Fix: It takes that shortcut only if no account has moved.

Test: `LoginTest.LogoutReportsThatOneAccountHasMoved` fails without the fix.

Cost: None.
