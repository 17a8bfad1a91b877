# Account services that stayed behind

## Problem

With the partitioned stream, account services fell behind from about 1.3 million reports/s on separate machines, and
at 10 million on one machine. Both times the journal looked like the limit. It was not: traced in `sequencer_benchmark`,
one `disk-read` thread supplied over 20 million events a second at about half a CPU.

## The window

I ran both services in simulated time at 1.3 million events/s (83 MB/s each), starting 1.04 million behind. Each replica had
a link with a 2 MB tail-drop queue. A steady link was no problem. Stalls were: the timeout was the round trip plus 5 ms,
so a longer stall repeated every request in flight and halved the window, once for each timeout. The window of 4 MiB
then grew by 16 KiB a round trip. At its minimum, 8,192 events, a 10 ms round trip gives 0.8 million events a second.
That matched the rate on separate machines, so I took it for the cause there. [It was not](#one-path-is-too-slow).

The table gives the slower service's lag in thousands of events after 2 s, from one run each. The round trip is 4 ms and
the link 150 MB/s unless stated. A link stalls about every 100 ms, and the disk once in 64 reads.

| Conditions | Before | Early retry only after a later reply | Growth of 128 KiB | Both (8b64d21) | Both, 256 KiB |
|---|---|---|---|---|---|
| Steady | 10 | 10 | 10 | 10 | 10 |
| Link stalls of 20 ms | 1,149 | 473 | 406 | 592 | 455 |
| Disk stalls of 15 ms | 1,199 | 1,305 | 10 | 11 | 10 |
| Those, link stalls of 10 ms, 6 ms round trip | 1,542 | 868 | 315 | 13 | 13 |
| 400 MB/s, link stalls of 10 ms, 10 ms round trip | 1,348 | 28 | 29 | 28 | 28 |
| 100 MB/s, link stalls of 10 ms | 1,763 | 1,237 | 1,141 | 961 | 1,019 |
| 1% loss | 375 | 270 | 535 | 566 | 23 |
| 1% loss at MTU 1,500 | 400 | 703 | 765 | 1,000 | 739 |

Growth of 256 KiB dropped up to twice as many datagrams at the queue, which gateways' gap repair shares, so I chose 128.
Random loss got worse. A lost retry now waits longer, and in those runs one backup sent most of the bytes: a service
follows the backup that answered its last retry, so both often use one link. Pinning each to its own backup was rejected by
reasoning, because a service could then not leave a slow link. Spreading requests over both by their queue lengths
came later, and these conditions were not repeated with it.

The first version delayed every retry, and a small gap then waited 50 ms for a dead replica. Three existing tests failed.
The rule now applies only to a lag of more than one request.

## A lagging backup

In `sequencer_benchmark` at 10 million reports/s, a service that was paused for 1 s then caught up in 1.3 and 1.4 s, against
over 4 s. Later runs did not repeat that: 3.9 s once and over 4 s six times. The three replicas share a disk, and in two traced runs one
backup was 5 to 18 million events behind the leader. A backup holds a request until it has the events, so the service
saw few timeouts and followed it. That probably also explains the lag of 40 ms in [earlier runs](replay-isolation.md).
In 866a42c a service leaves a backup whose reply shows it a window behind.

| Alternating runs | Catch-up, s | Mean lag before the pause, thousands | Reports/s, millions |
|---|---|---|---|
| Before | 2.4, over 4, over 4 | 90, 594, 1,424 | 10.0, 6.2, 8.6 |
| 866a42c | 1.4, 3.4, 2.0 | 81, 49, 63 | 10.0, 10.0, 10.0 |

The host was slow in the last two runs of the old code: `disk-prefault` took over 70 ns a report, against 19 to 33 in the
others. These runs therefore do not isolate the last change. Four earlier runs of the old code, at 9.9 to 10.1 million reports/s, all exceeded 4 s.

## One path is too slow

On separate machines at 3 million orders/s, 866a42c raised the services from 0.6 and 0.8 to about 1.1 and 0.9 million
events a second, of 1.33 million. Plain UDP from one backup to a service carried 54 MB/s, which is 0.85 million events a
second, and from both backups at once 108 MB/s. I should have measured that first. A service with a backlog now sends each
request to the backup with fewer in flight, and tracks loss, silence and lag for each backup (b9faf9b).

Each run had 8 gateways, 4 engines and 30 s of load, and killed one service for 3 s. Lags are in millions of events
at the end of the load, the restarted service's first.

| Checkers | Before | 866a42c | b9faf9b |
|---|---|---|---|
| One fetches the whole stream | 23.6, 22.8 | 15.9, 8.0 | 7.7, 6.0. That checker did not finish within the run's 55 s, and had in the other two |
| Each fetches its own accounts; alternating runs | 17.1, 20.0; 17.8, 23.3 | | 0.2, 0.5; 0.03, 0.2; 1.0, 1.2 |

In the second row a second's round-trip p99 was 20 to 92 ms before and 18 to 95 ms after. Gateways' gap repair under
loss was not measured during a catch-up; it has priority at the replica, but shares the link.

At 10 million reports/s on one machine, b9faf9b caught up in 1.5 s, 2.2 s and twice not within 4 s. Two runs of the old
code between them exceeded 4 s. I did not trace the slow runs. `kestrel bench --profile fleet --fanout partitioned
--rate 3e6 --fault account-service-crash` never showed the problem: it reported a recovery of 73 ms before, and 63 ms at 866a42c.
