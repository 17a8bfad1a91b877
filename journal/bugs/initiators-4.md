# initiators-4: the automatic return took back an account that another login had

Status: partly fixed. A failover still takes a moved account back.

Found by: a model tester.

Symptom: A login with two accounts failed over, and another login took one of them. When the first gateway was back, the
first client returned to it with a new session, and the second client stopped.

Cause: Neither library's condition for the return considered moved accounts.

Fix: After the report of a move, the client does not return until its next new session. That includes the login's
accounts beyond `account_count`, whose reports were ignored. A failover still takes every account, as does a return in
the second before the report: the protocol has no login for a chosen subset of accounts. Stopping instead would cost
the client its other accounts, with their open orders.

Test: `FailoverTest.MovedAccountPreventsTheReturnUntilTheNextSession` and `test_moved_account_prevents_the_return`.
`test_failover_leaves_a_moved_account_with_its_new_login` shows the remainder, as an expected failure.

Cost: Such a client stays away from its first gateway.
