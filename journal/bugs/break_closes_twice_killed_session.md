# A trade break closes the session of an account that was killed twice

Status: fixed under rule version 4.

Found by: a model tester.

Symptom: After two kills of an account, a break that precedes the gateway's next kill probe closes the session without a Broken Trade.

Cause: Each kill raises the epoch, and `may_be_killed_with` accepted only the next epoch or the kill fence's. The gateway
dropped the break, and `check_break_count` aborted the session.

Fix: A kill leaves the engine's epoch tag at the last owner's, so the break can say how many epochs have had no owner. The gateway reports it
if no owner has followed its session at that engine.

Test: `test_killed_account_gets_its_break_after_each_kill_count`.

Cost: None; the count was padding.
