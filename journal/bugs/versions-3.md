# versions-3: an order that waits in a paused FIX adapter's socket can enter the next day

Status: open

Found by: a model tester.

Symptom: An order sent to a paused adapter before a day roll executes on the new day in two cases. The pause is below
1 s, or the client connects during the pause and sends the order without awaiting the answer to its Logon.

Cause: The fix of tokens-2 applies only to pauses of at least 1 s, and only to connections that were already accepted.

Fix: None. Two rules were considered, and neither was implemented. Wider use of SendingTime rejects valid opening orders
of clients with slow clocks, as in versions-1, and a new connection has no earlier message that shows its clock's
offset. The kernel's receive timestamp is that of a read's last segment, so any later message hides the wait.

Test: `test_order_that_waits_in_the_socket_does_not_enter_the_next_day` is expected to fail in both cases.

Cost: None.
