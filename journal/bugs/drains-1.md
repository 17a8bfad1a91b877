# drains-1: stopping the FIX adapter dropped the held cancel of a connected client

Status: fixed

Found by: a model tester.

Symptom: A client sent a cancel during a failover and stayed connected. On SIGTERM the adapter exited at once with 0,
and the order traded.

Cause: A held cancel is only in the input queue. Every close by the adapter disconnected the session engine, and the
queue is processed only while that engine is logged on.

Fix: If the queue has a cancel, a close sends the Logout but leaves the engine logged on. The input is then processed
through its last cancel, as after the loss of the socket.

Test: `test_stop_pursues_the_held_cancel_of_a_connected_client`, for a cancel and a mass cancel; both fail without the
fix.

Cost: Requests that precede the cancel are processed after the Logout too; see ancestors-1.md.
