# arrivals-6: a client's own finished login gets its next one closed

Status: partly fixed. The session is still closed if the previous grant preceded the login by less than the delay of the
sequencer's reply, or if the gateway has lagged for over a minute. The client can log in again.

Found by: a model tester.

Symptom: During a gateway's pause, a client logs in elsewhere, disconnects, and sends Login and Enter to the paused
gateway. That closes the session: 34 of 13,436 logins under a load with pauses.

Cause: `check_overtaken_login` compares the previous grant with the gateway's stream position at the pause's start. The
reply has that grant's age only if it is below 100 ms.

Fix: The reply has that age up to a minute, less the clocks' drift. The hour that a restart adds to the log time exceeds
that limit, so the stream position still decides then. A flag in the request selects the rule, so earlier logs replay
unchanged. The rest has no fix without wall clocks: the gateway cannot tell the request's delay from the reply's.

Test: `test_own_previous_login_does_not_close_the_next` and `LoginTest.LoginThatPrecededAWaitingOneLeavesItsOrdersValid`
fail without the fix. `SequencerTest.RestartKeepsTheLoginOrderAndReportsNoGrantAge` checks the limit.
`LoginTest.KnownBugLateReplyKeepsTheOrdersBehindAClientsNextLogin` shows the remainder.

Cost: A lagging stream no longer happens to stop a login and order that the network has delayed ([K2](K2.md)).
