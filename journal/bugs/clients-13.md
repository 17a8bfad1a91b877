# clients-13: cancels that were sent during a login were dropped if the connection then closed

Status: fixed.

Found by: a model tester of the client libraries.

Symptom: A client logged in, sent a Cancel and a Mass Cancel, and closed before the takeover was complete. Both orders
stayed open. Release 0.1.0 had canceled them.

Cause: A disconnect during a takeover discarded every held request. Only the orders must be discarded, because a later
login may have declared them dead.

Fix: The disconnect rejects the held Enters and Replaces in their turn, and the reductions still apply. A login that is
still waiting for its credentials is kept for the sake of its cancels (K26).

Test: `RequestOrderTest.DisconnectDuringALoginRejectsOrdersButKeepsCancels` and
`LoginTest.CancelOfAClosedConnectionTakesEffect`.

Cost: Such a login takes the accounts from a later session of the same client.
