# desk-11: a session survived the disabling of its login

Status: fixed.

Found by: a model tester.

Symptom: A gateway skipped a long gap in which a login was disabled, given a new password and enabled. The session of
the leaked password kept trading.

Cause: A rejoin gets only each login's newest credential event.

Fix: A rejoin closes the sessions of every login that changed in the skipped range, without End of Session, so a client
with a valid password logs in again.

Test: `LoginTest.RejoinClosesTheSessionsOfALoginThatChangedInTheGap`; without the fix the session stays.

Cost: A mere password reset in a skipped range also closes the login's sessions on that gateway.
