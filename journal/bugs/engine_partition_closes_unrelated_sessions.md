# The end of one engine's partition closed every session

Status: fixed.

Found by: a model tester.

Symptom: An account whose set lacked the engine traded through the partition. At its end the session was closed, and cancel on disconnect canceled its orders at the healthy engine.

Cause: An engine closes a silent channel after `channel.timeout`, and the gateway answered that by closing all sessions.

Fix: Each account decides. Its session ends if it has an order, an unanswered request or an incomplete restatement at that engine. Otherwise only a break can have been lost, and only if the engine is in its set.
Such an account renews its epoch, and the fence reply's count of breaks decides. A break that arrives before that reply closes the session, since a cursor would count it in place of a lost one.

The same mistake was in two other places:

- A gateway that alone lacked one engine closed all sessions. It now closes those whose accounts use that engine.
- A reset of the sequencer's channel closed each session with a renewal or a killed account's probe in flight, so any login with one killed account. These requests are conditional, and are now
  repeated. Only a refusal closes the session, because the lost request may have been granted.

An account service has no channel.

Test: `ChannelResetTest`.

Cost: Nothing on the order path. A reset visits the gateway's orders once, and holds a renewing account's orders for one grant.
