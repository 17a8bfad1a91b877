# Account services that stayed behind

## Problem

With the partitioned stream, account services fell behind from about 1.3 million reports/s on separate machines, and
at 10 million on one machine. Both times the journal looked like the limit. It was not: traced in `sequencer_benchmark`,
one `disk-read` thread supplied over 20 million events a second at about half a CPU.

## The window

I ran both services in simulated time at 1.3 million events/s (83 MB/s each), starting 1.04 million behind. Each replica had
a link with a 2 MB tail-drop queue. A steady link was no problem. Stalls were: the timeout was the round trip plus 5 ms,
so a longer stall repeated every request in flight and halved the window, once for each timeout. The window of 4 MiB
then grew by 16 KiB a round trip. At its minimum, 8,192 events, a 10 ms round trip gives 0.8 million events a second,
which is the rate that had been attributed to the journal.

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
would solve both, and is not built.

The first version delayed every retry, and a small gap then waited 50 ms for a dead replica. Three existing tests failed.
The rule now applies only to a lag of more than one request.

## A lagging backup

In `sequencer_benchmark` at 10 million reports/s, a service that was paused for 1 s then caught up in 1.3 and 1.4 s, against
over 4 s. Later runs did not repeat that: 3.9 s once and over 4 s six times. The three replicas share a disk, and in two traced runs one
backup was 5 to 18 million events behind the leader. A backup holds a request until it has the events, so the service
saw few timeouts and followed it. That probably also explains the lag of 40 ms in [earlier runs](replay-isolation.md).
A service now leaves a backup whose reply shows it a window behind (866a42c).

| Alternating runs | Catch-up, s | Mean lag before the pause, thousands | Reports/s, millions |
|---|---|---|---|
| Before | 2.4, over 4, over 4 | 90, 594, 1,424 | 10.0, 6.2, 8.6 |
| All changes | 1.4, 3.4, 2.0 | 81, 49, 63 | 10.0, 10.0, 10.0 |

The host was slow in the last two runs of the old code: `disk-prefault` took over 70 ns a report, against 19 to 33 in the
others. These runs therefore do not isolate the last change. Four earlier runs of the old code, at 9.9 to 10.1 million reports/s, all exceeded 4 s.
