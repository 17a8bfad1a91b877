# Why gateways refused orders for `stream_gap`

A sequencer failover at 3 million orders/s refused up to 102,000 orders, with 7,200 repair requests, and some runs without a fault refused
32,000. I expected the failover to be the cause, and logged each poll of over 15 ms and each gap. The failover itself cost a few
milliseconds. The refusals came 0.5 s later, and again every 3.1 to 3.6 s.

1. That is the sequencer's checkpoint interval. Its ledgers are copied in steps, but three `std::map`s with an entry for each of 40,000
   accounts were saved in one poll: 26 to 58 ms on the backups, and then 15 to 46 ms on the leader.
2. Together that exceeds `leader_timeout`, so the leader counted as unconfirmed and stopped publishing.
3. Confirmed again, it behaved as a new leader. It waited 2 ms for the subscribers, of which 19 to 24 of 24 answered later in `fleet`, and
   skipped what they lacked.
4. Each gateway repaired the same range, and repeated its whole window of 32 requests at each timeout. Up to 71% were retries.
5. A replica served six partitioned requests a poll, however rare its polls, and dropped the rest after 50 ms.

| Step | Change | Effect alone |
|---|---|---|
| 1 | Neighboring accounts share an array. The checkpoint's bytes are unchanged | On a busy host, 30 to 70 ms became 1.2 to 3.0, and once 10.6 |
| 3 | In the same view, the leader continues where it stopped. A new leader repeats 8,192 events of its predecessor's if an answer is late | No repair request in `PublisherTest` |
| 4 | Only the first request's worth of sequences probes. The others are repeated after a later reply, or after 50 ms | 30 requests to replicas that take 20 ms got 120 retries, and get under 40 |
| 5 | A poll may repair for as long as has passed since the last, up to 1 ms | |

Copy-on-write vectors would make step 1 free, but they store entries in the order of insertion. Replicas that start from
different old checkpoints would then disagree on the hash. One sorted array makes a login of every account quadratic.
Waiting 25 ms for the answers and repeating 524,288 events had been tried: it gained nothing, and delays current gateways ([K22](bugs/K22.md)).
