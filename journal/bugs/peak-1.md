# peak-1: at peak load on a busy host, one crash turns into lasting refusals and elections

Status: open until each row has five runs, with K19. In [the newest runs](../fault-table.md) no crash, pause or partition refused an order, nor did
three sequencer crashes in `fleet` with 4% of every CPU withheld. With 2% of real steal a crash refused none either, but with 4% [a disk stall did](../fault-table.md#five-runs-at-d68d7b7f), and five rows still miss a target. One of its loops was [slow-disk-handover](slow-disk-handover.md).

A leader that lacks CPU time [now hands over](../starved-replicas.md). The [catch-up](../catch-up.md), [disk stall](../disk-stalls.md) and [repair](../repair-storm.md) loops have fixes, and
[moving replicas between CPUs](../replica-placement.md) made it worse. These earlier figures are single runs of `benchmarks/fault_table.py`, with a GCC build. No run had a wrong answer.

| Row | Profile | Steal | Refused | Outage, ms | Healthy, s |
|---|---|---|---|---|---|
| With the catch-up fixes, before the repair fixes and the feed | | | | | |
| `no-fault` | `pinned` | 0.0% | 0 | | |
| `sequencer-crash` | `fleet` | 0.3%, 0.6% | 14,467, 15,639 | 152, 4,092 | 4.7, 7.3 |
| | `pinned` | 1.8% | 0 | 15 | 8.5 |
| `sequencer-crash-late` | `fleet` | 0.8% | 9,752 | 3,711 | 12.5 |
| `sequencer-pause` | `fleet`, `pinned` | 0.4%, 0.2% | 0, 0 | 176, 23 | |
| `engine-crash` | `fleet` | 0.1% | 0 | 57 | 2.2 |
| `engine-pause` | `pinned` | 0.2% | 0 | 57 | |
| With all of them and the feed, on a busy host | | | | | |
| `sequencer-crash` | `pinned` | 6.0% | 6,616 | 113 | 4.5 |
| `engine-crash` | `pinned` | 9.0% | 15,333 | 1,038 | 5.2 |
| `sequencer-pause` | `fleet`, `pinned` | 3.9%, 6.9% | 193,502, 86,727 | 3,264, 2,049 | |
| `engine-pause` | `fleet`, `pinned` | 2.4%, 8.0% | 814, 1,877 | 810, 577 | |
| `partition` | `fleet`, `pinned` | 3.6%, 14.3% | 1,590,836, 18,963 | 10,727, 2,280 | |

On that host, `no-fault`, `sequencer-crash`, `sequencer-crash-late` and `engine-crash` in `fleet`, and `cpu-contention` in `pinned`, gave no report before
a limit of 95 s. The sequencer's backups had many polls of 20 to 70 ms there. The final code has not been measured on a quiet host, except for `disk-stall`.

Found by: a model tester.

Symptom: `kestrel bench --profile fleet --rate 3e6 --duration 25 --fault sequencer-crash` often does not recover within
the bench's 60 s if the host withholds CPU time. Most orders are still accepted, and no run had a wrong answer.

The two releases alternated on 32 vCPUs. The wait is the time for which those vCPUs waited for the host's, in total.

| Series | Code | Recovery, s | View changes | Wait, s |
|---|---|---|---|---|
| Quiet host | 22a83c2 | 0.024, 0.037, 0.018 | 2, 2, 2 | 0.2, 0.2, 0.2 |
| | e6feb6b | 0.041, 0.017, 0.025 | 2, 2, 2 | 0.2, 0.1, 0.1 |
| Busy host | 22a83c2 | none, none | 60, 19 | 1,146, 214 |
| | d017a79 | none, none | 20, 17 | 630, 245 |
| Busy host and six busy loops | 22a83c2 | 26, none, 0.45 | 12, 8, 2 | 90, 127, 74 |
| | d017a79 | 42, none, none | 9, 14, 19 | 140, 172, 179 |
| Six busy loops, an earlier series | 22a83c2 | none, 31, 0.047 | 37, not noted | 170, 54, 3 |
| | c6b173c | 44, 1.0, 2.3 | 21, not noted | 129, 8, 1 |
| Six busy loops on a quiet host | 22a83c2 | 0.038, 0.037, 10.5 | 2, 2, 2 | 0.9, 0.8, 0.8 |
| | c0fc9b8 | 0.62, 0.79, 0.64 | 2, 2, 2 | 0.8, 0.4, 0.7 |

In the last series, c0fc9b8 gave `overloaded` to 3,317 to 25,360 orders in each run, and 22a83c2 to 24,750 in one.

Three later series ran on hosts that were slower even when quiet. 03d0eda did not recover in 1 of 3 runs, and
f6cb592 and 164f434 in 6 of 15. Two of those seven runs had a wait of under 2 s. In the bad run whose states were polled, the
restarted replica stayed `recovering` throughout. In the three whose seconds were listed, most seconds had no refusal, and
the longer outages began after half a minute.

Cause: By the nodes' logs and counters, the profile leaves no CPU or disk bandwidth for a replica to catch up.

1. The new sequencer leader shares its CPU with four engine replicas, and all 27 replicas share one disk.
2. The restarted replica stays behind, and often needs a checkpoint and a backfill. In the bad runs whose counters
   were read, the sequencers repeated 9 to 70 million events; good runs repeated at most 1.3 million.
3. Stalls of 50 ms start elections. Each election of a sequencer opens gaps at the gateways, whose repair adds load.
4. Engine leaders handed over for a slow disk, and the election then failed on the same disk.

Fix: Recurring stalls [now lengthen the timeout](recurring_stalls_repeat_elections.md), which limits the third loop; the peak has not run since. At 100,000 orders/s on four CPUs with bursts of
competing load, two crashes before that fix and two after it refused no order. The last loop and [one at gateways on rings](stream-starvation.md) are removed. The others need less work for each
order or more hardware, which is a matter of speed.

Test: `test_sequencer_crash_at_peak_costs_one_failover`, expected to fail on a busy host. It needs a whole host, so it runs
only with `KESTREL_TEST_PEAK` set.

Cost: None.
