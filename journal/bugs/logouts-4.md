# logouts-4: verdicts-3 remained for a client that half-closes

Status: fixed after Login Accepted; [closes-4](closes-4.md) has the rest.

Found by: a model tester.

Symptom: After Cancel, Logout and `shutdown`, the close came at once, and the next login dropped the cancel.

Cause: The end of input released the socket.

Fix: The connection is not read after its Logout.

Test: `test_half_close_does_not_end_the_wait_of_a_logout` fails without the fix.

Cost: In an outage, a socket whose client has left stays open for up to `login_timeout`.
