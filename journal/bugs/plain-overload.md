# plain-overload: a plain client's cancel waits behind its own unread orders

Status: open. It is a delay, and no answer is wrong.

Found by: the overload measurements of [overload](../overload.md#plain-clients).

Symptom: A client without the libraries that sends faster than an engine answers is paused by TCP. A cancel that it writes then waits behind its orders in the sockets' buffers, for seconds.

Cause: A connection is one ordered stream, so the gateway reaches the cancel only by deciding the orders before it.

Fix: None. The gateway could refuse those orders, but cannot tell this client from a bulk upload with blocking writes, all of whose orders are accepted today. That needs a login setting, which is a new feature.

The only other way past an order is to store it. A client that keeps sending faster than the engine answers fills any store, and its next cancel is then behind full socket buffers again, plus the store's pace.
So with bounded memory, only refusals bound this delay. A store would help a finite burst, and was not built.

Test: `FairnessTest.KnownBugCancelPassesTheUnreadOrdersOfAPlainClient`.

Cost: None.
