# clients-2: cancels that preceded a logout were discarded

Status: fixed.

Found by: a model tester.

Symptom: An application canceled 5,000 orders and logged out. Between 900 and 3,500 stayed open, with both libraries,
over TCP and rings.

Cause: Above 128 unanswered requests the gateway pauses a connection, and both servers dropped the unread input of a
paused connection that closed or was reset. The libraries also closed at once, which discards unwritten output and every
cancel that waits for a reconnect.

Fix: Both servers stop polling such a connection until it is unpaused, and deliver the disconnect after its last input,
so flow control still applies. Both `log_out` functions wait until the pending reductions have taken effect, and report
a failure after 5 s. A half-close in the libraries was not used: it covers neither a failover nor cancels that the next
login fences in flight.

Test: `TcpServerTest.ResetOfPausedConnectionKeepsItsInput` and `RingServerTest.CloseOfPausedConnectionKeepsItsInput`,
which saw the disconnect and no input; `ClientTest.LogoutWaitsForPendingCancels`;
`test_logout_waits_for_pending_cancels`, which left the order open, and `test_logout_reports_a_cancel_without_effect`.

Cost: `log_out` can block for 5 s, and in Python raise TimeoutError. Cancel on disconnect follows the last input of a
paused connection.
