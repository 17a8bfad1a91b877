# initiators-4: the automatic return and a failover took back an account that another login had

Status: partly fixed. Until the client has the report of the move, in the second after it or while it is disconnected,
its new session is the later login and takes the account.

Found by: a model tester.

Symptom: A login with two accounts failed over, and another login took one of them. When the first gateway was back, the
first client returned to it with a new session, and the second client stopped. Another failover had the same effect.

Cause: Neither library's condition for the return considered moved accounts, and every login took all of its accounts.

Fix: After the report of a move, the client does not return, and each new session names the moved accounts in the debug
packet `+exclude_accounts`. The gateway opens those as moved, without a request to the sequencer. That includes the
login's accounts beyond `account_count`. Only `move_to_gateway` takes them back.

The remainder needs a login that is conditional for each account, which was not attempted. `IFEPOCH` covers only a login's
first account, and the client cannot tell another login's epoch from that of its own unanswered one.

Test: `FailoverTest.MovedAccountPreventsTheReturnUntilTheNextSession` and `test_moved_account_prevents_the_return` check
the return. `test_failover_leaves_a_moved_account_with_its_new_login`, `LoginOrderTest.ExcludedAccountKeepsItsOwner`,
`FailoverTest.OnlyARequestedMoveTakesUnusedMovedAccountsBack` and `ExcludedAccountTest` fail without the exclusion.
`test_failover_before_the_report_leaves_a_moved_account_with_its_new_login` shows the remainder, as an expected failure.

Cost: One optional packet in the client protocol, which earlier gateways ignore. Until `move_to_gateway`, such a client
stays away from its first gateway, and gets neither resolutions nor missed executions for the moved account.
