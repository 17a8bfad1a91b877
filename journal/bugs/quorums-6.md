# quorums-6: `IFEPOCH` is refused after a withdrawal or a kill

Status: fixed, for sessions that began in version 0.3.0 or later

Found by: a model tester.

Symptom: A gateway crashed, and the risk desk withdrew from the account, or killed and reinstated it. `IFEPOCH` then got
End of Session, although no other session had had the account.

Cause: The sequencer applied the rule for the renewal of a running session, which must not pass a withdrawal's epoch or
another gateway's suspended session. A gateway that held the account for a withdrawal refused the login too.

Fix: The sequencer records the epoch of each account's newest session (`SessionEpochs`), and compares a conditional
login with that. A gateway refuses one only for another session.

Test: `test_conditional_login_ignores_epochs_without_a_session` and
`ConditionalLoginTest.OnlyAnotherSessionFailsTheEpochCondition` fail without the fix.

Cost: 12 bytes of the sequencer's checkpoint for each account that has logged in.
