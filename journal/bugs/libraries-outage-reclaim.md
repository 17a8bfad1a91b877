# libraries-outage-reclaim: after a sequencer outage, a client took its account back from a later login

Status: fixed. The fix of desk-2 had caused it.

Found by: a model tester.

Symptom: A client started during a sequencer outage. A second client logged in 3 s after the outage, and was the one
that stopped.

Cause: Logins now wait in an outage, so each timed out, counted as abandoned, and permitted one new session after End of
Session.

Fix: The libraries send the debug packet `report_waits` behind their Login Request, and get heartbeats while it waits. A
gateway that sent one within `silence_timeout` is running and drops the login at the close, so the libraries do not
count it. If the close is lost, the sequencer refuses that login after the client's next one (waiting-login). The first
attempt sent heartbeats to every waiting login. The released libraries skip them, but a plain client may take the first
packet for the answer to its login.

[Numbered logins](../library-logins.md) have since replaced the count, so the libraries no longer send that packet.

Test: `LoginTest.EndOfSessionStopsANewestSessionDespiteAbandonedLogins` of the C++ client, and
`test_abandoned_login_does_not_end_a_later_session`.

Cost: One more extension of the protocol, and 15 bytes for each login.
