# break_closes_twice_killed_session: A trade break closes the session of an account that was killed twice

Status: open

Found by: a model tester.

Symptom: After two kills of an account, a break that precedes the gateway's next kill probe closes the session without a
Broken Trade. Cancel on disconnect should then cancel the orders of the login's other accounts; that part was not run.
0.4.0 closes the session after one kill too.

Cause: Each kill raises the epoch, and `may_be_killed_with` accepts only the next epoch or the kill fence's. The gateway
drops the break, and `check_break_count` aborts the session.

Fix: None yet.

Test: `test_killed_account_gets_its_break_after_each_kill_count` is the expected failure.
