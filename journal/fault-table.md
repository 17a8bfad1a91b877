# Faults at peak load: every run

These are single runs of the rows of `benchmarks/fault_table.py`, at 3M orders/s with the optimized build on 32 vCPUs. A script also read every node's
status twice a second. "4%" means that real-time processes took that share of every CPU, in slices of 1 to 20 ms. No run that reported had a wrong answer.
The target is the worst of five runs, which no row has had.

| Row | Profile | Steal | Refused | Outage, ms | Healthy, s |
|---|---|---|---|---|---|
| At e88c0fa | | | | | |
| `sequencer-crash` | `pinned`, `fleet` | 0.1%, 0.0% | 0, 0 | 9, 151 | 4, 4 |
| | `fleet` | 0.0% | No report in 45 s; no gap reject was sampled | | 12.5 |
| `engine-crash` | `pinned`, `fleet` | 0.0% | 0, 0 | 6, 27 | 3, 3 |
| `sequencer-pause` | `pinned`, `fleet` | 0.0% | 0, 0 | 13, 11 | |
| `engine-pause` | `fleet` | 0.0% | 0 | 68 | |
| `partition` | `pinned`, `fleet` | 0.0% | 0, 0 | 62, 231 | |
| `gateway-crash` | `pinned`, `fleet` | 0.0% | 0, 0 | 109, 48 | |
| `gateway-crash-sessions` | `fleet` | 0.0% | 0 | 3,335 | |
| With the shorter detection below | | | | | |
| `partition` | `fleet` | 0.7% | 0 | 97 | |
| `sequencer-crash-late` | `pinned` | 1.0% | No report in 40 s; no gap reject was sampled | | 11 |
| `sequencer-crash`, 4% | `pinned` | 0.6% | 0 | 61 | 4 |
| | `fleet` | 1.0% | Over 50,000; no report in 40 s | | 18 or more |
| `engine-crash`, 4% | `fleet` | 0.8% | 0 | 247 | 4 |
| `sequencer-pause`, 4% | `fleet` | 0.3% | 564 | 178 | |
| `partition`, 4% | `pinned` | 1.0% | 0 | 50 | |
| With packed stream packets, and no fetch of late ones | | | | | |
| `sequencer-crash`, 4% | `fleet` | 0.1%, 0.0% | 0, 0 | 241, 56 | 3, 3 |
| At 92b739a | | | | | |
| `sequencer-crash` | `pinned`, `fleet` | 0.1% | 0, 0 | 4, 11 | 3, 3 |
| `engine-crash` | `pinned` | 0.1% | 0 | 28 | 3 |
| `sequencer-pause` | `pinned` | 0.2% | 0 | 5 | |
| `engine-pause` | `fleet` | 0.1% | 0 | 76 | |
| `partition` | `pinned`, `fleet` | 0.1% | 0, 0 | 69, 75 | |
| `sequencer-crash`, 4% | `pinned`, `fleet` | 0.0% | 0, 0 | 74, 63 | 3, 4 |

[Moving replicas](replica-placement.md) has the runs of that design. Three runs with a probe for long polls were lost to a slow symbol lookup.

## At 87cf6ed9

One run of each, without the status script, and with 0.0 to 0.1% steal. Misses are bold. No check failed, and no session timed out. Only `engine-slow` in `fleet` had a reject for unavailability, a gap or overload.
`no-fault`, `responder-slow`, `sequencer-slow`, the overload and 6M orders/s were not run.

| Fault | Figure | Target | `pinned`, rings | `fleet`, sockets |
|---|---|---|---|---|
| `engine-crash` | Outage; healthy after | 50 ms; 10 s | 10; 3.1 | 11; 2.6 |
| `engine-crash-late` | The same | | 4; 2.6 | Not run |
| `sequencer-crash` | The same | | 2; 3.1 | **69**; 3.0 |
| `sequencer-crash-late` | The same | | 3; 6.2 | 17; 7.5 |
| `engine-pause` | Outage | 100 ms | 54 | 74 |
| `sequencer-pause` | The same | | 4 | 24 |
| `partition` | The same | | 3 | 14 |
| `gateway-crash` | Outage | 250 ms | **312** | 51 |
| The same with 40,000 sessions, at 300,000 orders/s | The same | | Not possible | **449** |
| `engine-slow` | Refused orders | 0 | 0 | **4,021** |
| `cpu-contention` | Elections | 0 | Not run | 0 |
| `disk-stall` | Worst second's p99 | 10 ms | **43** | **24** |
| `huge-books` | Bystanders' longest round trip | 10 ms | **30** | Not run |

`partition` in `fleet` had two elections, and `disk-stall` none. The misses of `sequencer-crash`, `gateway-crash` in `pinned` (109 ms before, with nine gateways instead of eight) and `disk-stall` were not diagnosed.

## The misses of 87cf6ed9

These runs had the GCC build, beside other work with a load average of 60 to 125, so their tails are upper bounds. "Half" is 16 CPUs, with a smaller cluster and the same load for each node.

| Row | Runs | Cause | Change |
|---|---|---|---|
| `gateway-crash` | Twenty crashes in `pinned`: 15 of 22 to 128 ms, and 232, 255, 271, 280 and 375. The process's exit took 5 to 13 ms | A busy account's missed executions were [read from the journal](bugs/failover_of_busy_account_reads_journal.md) | They come from memory |
| With 40,000 sessions | Half, with 8,000 sessions for each load thread: 238 to 461 ms in six crashes. With 4,000, and as many moved: 122 to 160 ms in four | The generator. Its threads spend 83% in system calls, and the send delay's p99 exceeds 200 ms in seconds without a fault | The row `gateway-crash-half-sessions` |
| `disk-stall` | `pinned`: worst p99 129 ms, all of it send delay; then 30 ms, in a second of the stall in which the load threads took at most 10 page faults, which was not explained. Half, during the fault: 0.7 and 1.7 ms | The drain takes the checker's CPUs. Its backlog then grew by 4,000 page faults a second on each load thread | Memory for 10 s of lag is reserved |
| `huge-books` | `pinned`: 544 ms, all of it send delay; then 15 ms. Seconds without an event reached 4 to 6 ms | The same. The rest is the pages' queue at the large accounts' gateways: a profile shows no long step | The same |
| `engine-slow` | `fleet`, and half: no refusal | A gateway refuses after 200 ms of backlog, and the leader needed 0.5 s to notice its starvation | It [needs 0.2 to 0.3 s](starved-replicas.md#thresholds) |
| `sequencer-crash` | Half of `fleet`: the elections took 2, 6, 9, 21 and 27 ms, and the first four outages 25 to 43. In the fifth recovery the generator fell 2.9 s behind | The view's sync on the shared disk. The new leader also shares its CPU with standbys, which makes each later second's longest round trip 25 to 35 ms instead of 6, and the outage is that maximum | None. [Moving it](replica-placement.md) lost |

Two guesses were wrong. No 250 ms timer was involved in the gateway's failover. And reading a failing-over session at each tick of the generator, ahead of the others, loaded it further: 466 to 645 ms
instead of 284 to 461, in alternating runs. That is 16dd329a, reverted in f6e550c8.

## Five runs at d68d7b7f

The optimized build, on a machine that ran nothing else. It precedes the replay from memory. No check failed. The first two runs had 0.2 to 6.4% steal time, and the others at most 0.4%. Misses are bold.

| Row | Figure | Target | Runs |
|---|---|---|---|
| `gateway-crash`, `pinned` | Outage, ms | 250 | 99 (**23 sessions timed out**), 106, 59, 81, 67 |
| `gateway-crash`, `fleet` | The same | 250 | 126, 130, 63, 128, 45 |
| `gateway-crash-sessions` | The same | 250 | **1,179, 1,076, 1,583, 1,631, 1,130** |
| `disk-stall`, `pinned` | Worst second's p99, ms | 10 | **416**, 2.4, 0.2, **22**, 0.2 |
| `disk-stall`, `fleet` | The same | 10 | **344, 12, 11, 102**, 4.8 |
| `engine-slow`, `fleet` | Refused orders | 0 | 0, 0, 0, 0, 0 |
| `sequencer-crash`, `fleet` | Outage, ms | 50 | **117, 61**, 21, 42, 8 |
| `huge-books`, `pinned` | Bystanders' longest round trip, ms | 10 | **40, 26, 30, 36, 26** |

The first runs of `disk-stall`, with 3.8 and 3.6% steal, refused 4.5 million and 29,175 orders, mostly for `stream_gap`, and had 1 and 4 elections. No other run refused one.
One run each of the rows that had none: `cpu-contention` in both profiles had no election, `engine-crash-late` in `fleet` an outage of 17 ms, and `huge-books` in `fleet` **173 ms**.

Later, with the replay from memory and alternating with 4b5ebc73, without steal time:

| Outage, ms | 4b5ebc73 | e9e66c62 |
|---|---|---|
| `gateway-crash`, `pinned` | 60, 50, 58 | 74, 56, 51 |
| `gateway-crash-sessions` | **1,604, 1,174, 574** | **1,874, 539, 348** |
| The generator's send delay p99 in those | 1,468, 931, 485 | 1,625, 492, 249 |
| `gateway-crash-half-sessions`, which has half the load | 136, 113, 115 | 118, 121, 118 |

## Causes

- **`partition`, 231 ms.** The bench drops the leader's input first, and its output only once every other node has the rule. A leader that receives
  nothing waited 210 ms before its backups' timeouts began, so that a lossy link would cause no election. Total silence now counts after three heartbeats.
- **Refusals in `fleet` with 4%.** All were `stream_gap`. The new leader shares a saturated CPU with four engine backups, and published late. Gateways fetched what
  a backup had named, and those repairs took more of the same two CPUs.
- **No report.** Every node was healthy in two of those runs. Probably the checker, which gets only idle CPU time, had yet to finish.
- **`sequencer-crash-late`.** The journal's backfill took 8.5 s: 3.5 s of fetched events, and then closed files at about 130 MB/s.
- **40,000 sessions.** The generator's five threads are the limit: it sent up to 100 ms late even at 100,000 orders/s. It also ran a session's timers, and so its
  reconnect, only once in a pass over 8,000. At that rate the outage was 2,036 ms before that was fixed (steal 0.3%), and 424 ms afterwards (0.0%). No other session timed out.
  Later, the generator sent only six times between two reads, and so 600 ms late at that rate even without a fault, and 1.8 s late at 300,000 orders/s. The outages were then 781 ms, and 2,680 and, with ten
  threads, 4,226 ms (steal 0.5 to 0.7%). By the gateways' logs, the last moved session was accepted 173, 218 and 287 ms after the fault began. The limit now grows with the sessions: with 8,000 on four loaded CPUs,
  the send delay's p99 fell from 1,271 and 675 ms to 180 and 213. With ten threads on the load's and the background CPUs, the first logins did not complete in 60 s; that was not diagnosed.

## Thirty minutes at 300,000 orders/s

Both runs had four CPUs of a host with a load average of 50 to 130, which also ran builds, tests and a leftover cluster, so their delays say little. Faults began after ten minutes.

| Run | Result |
|---|---|
| At e88c0fa; steal 1.3% | Stopped after 28 minutes and 55 faults, at its limit of 24 GB of disk, and so without a verdict |
| With paged books, and no order record; steal 0.07% | No violation, wrong refusal or unanswered request. 0.26% of the 360M measured requests were refused, and the median round trip was 0.7 s. 34 faults recovered. After the next four, which ran together, a sequencer with an empty disk needed about two minutes for 2.9 GB of journal, so the run failed and injected no more |

No node's memory exceeded 380 MB. With its 237M events, the cluster restarted in 3.9 s, and a backup of 6.5 GB took 23 s. No second size was timed.
