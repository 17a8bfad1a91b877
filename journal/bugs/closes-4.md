# closes-4: a half-close before Login Accepted lets the next login drop a cancel

Status: open

Found by: a model tester.

Symptom: After Login, Cancel and Logout in one write, and `shutdown`, the close came at once. The next login dropped the
cancel in 46 of 80 rounds, and in 53 at 452669b. In one round that login got End of Session, which was not traced.

Cause: The Logout is only queued, so the end of input closes the socket before the abandoned login runs.

Fix: None was tried. Pausing the input, as in [logouts-4](logouts-4.md), is not enough, because a login is queued again
while its peer has closed.

Test: `test_half_close_before_login_accepted_drops_no_cancel`, expected to fail.

Cost: None.
