# records-2: orders that were unread at a paused gateway went live on the next day

Status: fixed.

Found by: a model tester.

Symptom: a gateway was paused across `day end` and `day start`, with one unread order on each of 90 sessions. It accepted
26 after System Event `S`. They executed, and their ids counted for the new day. One session with a backlog sufficed too.

Cause: the market open refused only the requests that an account held or that flow control had paused. The event loop
reads a bounded share of the clients' input before it reads the stream.

Fix: at the open, the gateway asks the transport which connections have unread input, and includes partly read packets.
Their `S` waits until that input has drained, and each Enter, Replace and Mass Cancel in it gets `market_closed`. A
possible resend closes the session instead, as does a request behind an `S` that a login or an answer has required.
Closing every such session would have been simpler, but an unread heartbeat would then close an idle one.

Test: `UnreadInputTest`, and `ReportsUnreadInputUntilItIsDelivered` for TCP and rings.

Cost: one system call per TCP connection at the open; one branch and one store per numbered request.
