# bench-feed-loss: the bench's subscriber missed live feed messages at 3M orders/s

Status: fixed at 3M orders/s for a bench that runs as root: three runs of 60 s missed no message. Any other reports its own drops. Open in an overload: at 6M orders/s on
[a host that could not carry them](../scaling.md#the-briefs-fleet-with-the-speed-work-of-041), 0.7 million messages were missed without a drop at the subscriber, and [up to 1.9 million](../written-bytes.md#at-6m-orderss) on a faster one. Messages are missed only when the publisher changes; one cause is fixed, and retransmissions cover the others. Those runs were not repeated.

Found by: the project's own measurements.

Symptom: Three runs of 60 s with 8 gateways and 6 engines missed 63,886, 45,947 and 32,785 live messages. The runs had no violation.

Cause: The subscriber's own sockets overflowed. They held a tenth of a second, and its thread shares 4 CPUs with the nodes' background threads. In a run of
30 s on a busy host, it missed 1.9 million messages, and the kernel counted 39,301 dropped packets on its six sockets, of about 50 messages each.
No replica had a failed send. Pauses of the standby or the responder, of 30 to 250 ms, lost nothing, also while the leader's feed thread shared its CPU with 12 busy processes.

Fix: The subscriber forces buffers of 256 MiB. The kernel stamps each packet on arrival, so the delays mean what they did. The report has
`dropped_packet_count`, which tells the subscriber's loss from the feed's.

Test: `test_feed_subscriber_drops_no_packet_while_it_gets_no_cpu`. Its pause of 5 s lost 109,338 messages before, and none after.

Cost: Kernel memory while the subscriber is behind.

## In an overload

A subscriber recorded each packet's source during floods of 5 to 9 million messages, with starved feed threads and paused backups. Without a change of the publisher it missed none. All the gaps whose sources it recorded were at such a change:

| Change | Cause | Messages | Status |
|---|---|---|---|
| From the leader to a standby | The leader's feed thread applied its new role to its backlog, which the standby was already past | 1,237 never sent | Fixed: each queued record has the role of its time. `ServingThreadTest.PublishesItsBacklogAfterAnotherReplicaHasTakenOver` |
| The same | That backlog arrives after the standby's first packet, and the bench counts a late message as missed | 26,368 late | Open. No test asserts the timing of two hosts' threads; `kestrel bench` reports the missed messages |
| From one backup to the other | The backup that becomes the responder skips its unsent batch. That probably caused the measured gaps | 3 to 2,294 never sent | Open. `FeedSwapTest.KnownBugBackupsThatSwapRolesSendEveryMessage` is expected to fail |
