# closes-4: a half-close before Login Accepted lets the next login drop a cancel

Status: fixed

Found by: a model tester.

Symptom: After Login, Cancel and Logout in one write, and `shutdown`, the close came at once. The next login dropped the
cancel in 46 of 80 rounds, and in 53 at 452669b. In one round that login got End of Session, which was not traced.

Cause: The Logout is only queued, so the end of input closes the socket before the abandoned login runs.

Fix: A queued Logout behind a cancel pauses the connection's input, and its login proceeds although the peer has closed.
The close then waits for the cancel, as in [logouts-4](logouts-4.md).

Test: `test_half_close_before_login_accepted_drops_no_cancel` and
`LoginTest.HalfCloseBehindAQueuedLogoutWaitsForItsCancel` fail without the fix.

Cost: In an outage, such a socket stays open for up to `client_timeout` and `login_timeout`, although its client has
left.
