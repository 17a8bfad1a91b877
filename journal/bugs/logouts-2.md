# logouts-2: orders written after the open got `market_closed` without a time limit

Status: fixed. The fix of [records-2](records-2.md) caused it; no release has it.

Found by: a model tester.

Symptom: a client wrote blocks of 1,448 bytes across `day start`, none of which ended at a packet boundary. It got no
System Event `S`, and all 13,400 orders of the next 5 s were rejected.

Cause: the previous day's input ended only when a read both drained the transport and ended at a packet boundary.

Fix: it ends with the packet at which the transport first drains, or after 16 MiB if the client writes as fast as the
gateway reads. Counting the bytes that are unread at the open would omit a backlog in the client's send buffer, whose
orders would then go live on the next day.

Test: `EndsAlthoughNoReadEndsAtAPacketBoundary` and `EndsAfter16MiBIfTheTransportNeverDrains` of `UnreadInputTest`.

Cost: one branch per packet. An order that joins the backlog before it drains is still rejected, ahead of `S`.
