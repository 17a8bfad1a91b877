# views-3: an order that waited in a running gateway's accept queue went live after it was declared dead

Status: fixed. [K2](K2.md) has what remains of its kind.

Found by: a model tester of the login fixes.

Symptom: Login, Enter and a heartbeat waited behind 3,800 connections at a gateway that lacked CPU time. The order went
live in 2 of 7 runs after another login's end marker had omitted it, in 0.3.0 too.

Cause: The heartbeat replaced the kernel's timestamp, and only a pause of the process made the gateway distrust that.

Fix: The input of a connection that waited over 50 ms for its accept counts as being as old as the connection.

Test: `LoginTest.OrderThatWaitedInTheAcceptQueueStaysDead` fails without the fix. The tester's case then had no live order
in 12 runs.

Cost: Such a login is treated like one at a paused gateway: it can be closed if its account had another login meanwhile.
