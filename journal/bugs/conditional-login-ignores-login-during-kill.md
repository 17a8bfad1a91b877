# conditional-login-ignores-login-during-kill: `IFEPOCH` succeeds although a session intervened

Status: fixed

Found by: a model tester.

Symptom: A session begins and ends while its account is killed. After the reinstatement, `IFEPOCH` with an earlier session's Epoch succeeds at that session's gateway.

Cause: A session that begins during a kill has no epoch, so the sequencer identified it only by its gateway. That could not tell two sessions of one gateway apart, nor see one whose gateway is gone.

Fix: From rule version 4, the sequencer refuses every `IFEPOCH` while the account's newest session has had no epoch.

Test: `LoginOrderTest.ConditionalLoginSeesASessionThatBeganAndEndedDuringAKill`.

Cost: None.
