# stamps-4: on rings, an Accepted's timestamp could precede the order's send

Status: fixed.

Found by: a model tester.

Symptom: with `--transport shm`, a timestamp was 19 ms early in 1 of 2,000 pauses of 20 ms.

Cause: the event loop read the clock once for a batch, but a batch also takes the records that arrive while it runs.
Clients' rings and the queue of the background UDP receiver had the same fault.

Fix: the loop reads the clock after it has taken each datagram, and after each read of a client's ring, as it does for TCP.

Test: `RingEventLoopTest.ReadsTheClockForEachDatagramOfABatch` and `ReadsTheClockForEachClientOfABatch`, and
`EventLoopTest.ReadsTheClockForEachUdpDatagramOfABatch`.

Cost: one more reading of the time-stamp counter for each datagram or ring client after the first of a batch. The effect
on throughput was not measured.
