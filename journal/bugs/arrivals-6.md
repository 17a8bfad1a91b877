# arrivals-6: a client's own finished login gets its next one closed

Status: open. 22a83c2 does not have it. The client can log in again.

Found by: a model tester.

Symptom: During a gateway's pause, a client logs in elsewhere, disconnects, and sends Login and Enter to the paused
gateway. That closes the session: 34 of 13,436 logins under a load with pauses. If the previous session was
still open, it ends too.

Cause: `check_overtaken_login` compares the previous grant with the gateway's stream position at the pause's start. The
reply has that grant's age only if it is below 100 ms.

Fix: None. Reporting that age up to a minute was undone: a leader change overstates it, which let a dead order go live
([departures-5](departures-5.md)).

Test: `test_own_previous_login_does_not_close_the_next`,
`LoginTest.KnownBugLoginThatPrecededAWaitingOneLeavesItsOrdersValid` and
`KnownBugLateReplyKeepsTheOrdersBehindAClientsNextLogin`, as expected failures.

Cost: None.
