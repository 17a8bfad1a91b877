# verdicts-5: the later login gets End of Session after both gateways paused

Status: open

Found by: a model tester.

Symptom: The later login uses a connection that is older than the pause, and its gateway continues first. The earlier
login then takes the account, as at 22a83c2.

Cause: A grant records only the login's earliest possible arrival.

Fix: None was tried.

Test: `test_later_login_on_an_older_connection_keeps_the_account` is expected to fail.

Cost: None.
