# forward-clock-step: a forward step of a FIX client's clock hid a wait across a day roll

Status: fixed

Found by: a model, by reading.

Symptom: The client's clock stepped forward, and its next order waited in the network across a roll. It entered the new day.

Cause: The order was dated by the offset from before the step. A later order of a client with a constant clock has the
same timestamps, so no rule on them is right for both.

Fix: An order that precedes the answer to the day's TestRequest is stale, whatever its SendingTime. See
[fix-trading-days.md](../fix-trading-days.md).

Failed attempt: Sending the TestRequest only if the offset had changed missed a step within 250 ms of the wait.

Test: `test_only_the_heartbeat_separates_the_orders_of_two_days` fails without the fix.

Cost: A client must answer TestRequests.
