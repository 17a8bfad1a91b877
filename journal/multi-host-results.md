# Version 0.1.0 on separate machines

These runs predate the compact log, the new channels and self-tuned batching.

## Sizing

| Host of | Sends, for each million orders/s that it handles |
|---|---|
| An engine's leader | 48 MB/s to each backup |
| The backup that responds | 95 MB/s. Every replica can have either role |
| A gateway | 135 MB/s |
| The sequencer's leader | 53 MB/s |
| The sequencer's backups | 28 MB/s to each account service |

## Measured

The machines are virtual (AMD EPYC), and their network is a userspace tunnel: an idle round trip takes 1.6 to
5.9 ms (p99 3 to 13 ms), a link queues about 2 MB, and a machine sends 30 to 400 MB/s, varying by machine and by
minute. An order crosses five links. These figures therefore show capacity and behavior, and say nothing about the
latency of a physical network. Each is one run; [another entry](hosts-at-scale.md) has the others.

### Throughput by size

Each node has a machine: 4 cores for a gateway or engine replica, and 8 for a sequencer replica. The fastest senders
lead the engines. There are 5,000 accounts for each engine, and five load generators. The figures are from
version 0.1.0, which paced its sends at 2 ms.

```sh
kestrel bench --init exchange --profile fleet --gateways 16 --engines 8 --account-count 40000 --hosts ... \
  --mtu 32768 --rate 4e6 --duration 70 --seed 1
kestrel bench --config exchange --rate 3e6 --duration 60 --seed 1 --threads 3 --batch-delay-us 2000 --shard 0/5
```

| Gateways, engines | Orders/s | Ratio | Seconds | Round trip p50 | p99, by generator | Unavailable |
|---|---|---|---|---|---|---|
| 2, 1 | 0.8 million | | 20 | 13 to 14 ms | 200 ms | 0.01% |
| 4, 2 | 1.8 million | 2.2 | 20 | 13 to 15 ms | 43 to 48 ms | 0 |
| 8, 4 | 3.2 million | 1.8 | 20 | 11 to 15 ms | 24 to 42 ms | 0 |
| 16, 8 | 5.5 million | 1.7 | 20 | 13 to 19 ms | 34 to 236 ms | 0 |
| 16, 8 | 3.0 million | | 60 | 13 to 16 ms | 27 to 48 ms | 0 |
| 16, 8 | 4.0 million | | 60 | | 23 to 52 ms in each of the first 43 s | 0.4 to 0.9%, after one gateway's machine slowed |
| 2, 1, with 1 ms pacing | 0.25 million | | 60 | 7 to 9 ms | 14 to 18 ms | 0 |

Only the last row is [sustained](../tools/bench/README.md#figures); 0.5 million at that size and 0.8 million at the next were not.
The first four rows are the highest rates carried for 20 s, not exact limits. No check failed. With 16 gateways, the
generator that reads the whole stream did not finish checking in time, so those rows cover the others' accounts
and omit the pairing of reports. At 4.0 million a second one did not finish.

| Limit | Where it binds |
|---|---|
| The bytes that an engine's leader or responding backup can send | 0.6 to 1.2 million orders/s an engine, by machine |
| The network's latency and packet rate | p99 under 20 ms. 1 ms pacing was slower than 2 ms with 24 gateways |
| The sequencer's backups' links | An account service needs 85 MB/s at 3 million orders/s, and more to [catch up](#account-service-catch-up). Its paths from the two backups carried 54 MB/s each |
| An account at its limit | An order that does not fit waits a round trip if an earlier one is unanswered. An account whose orders alternate between fitting and not is slowed to that pace |

With 24 gateways and 8 engines, earlier builds carried 1.2 million orders/s for 6 s at MTU 1,500 (p99 51 to 71 ms). With
`unicast` that rate filled the sequencer leader's link, at 700 MB/s.

### Account service catch-up

With 8 gateways and 4 engines at 3 million orders/s for 30 s, one account service was killed for 3 s, which left it
5.3 to 5.7 million events behind. The load was shards 1 to 4 of 5 at `--rate 3.75e6`, whose checkers fetch only their own
accounts' events. No run had a refusal or a violation.

| Run | Restarted service | The other service's largest lag |
|---|---|---|
| 1 | Caught up in 12 s | 3.2 million events; it caught up under load |
| 2 | Caught up in 13 s | 0.2 million |
| 3 | 0.4 million behind after 10 s, and 1.0 million at the end of the load | 1.2 million |

The margin on these machines is small. With shard 0, whose checker also fetches the whole stream, the services ended the
load 6 and 8 million events behind. Size the backups' links for every reader of the stream, plus the catch-up rate.

### Three hosts

Six gateways and three engines on three 8-core machines, at 500,000 orders/s. The tunnels are about 80% busy
before any fault. No check failed.

| Fault | Effect |
|---|---|
| One host loses power and restarts after 4 s | No refusal. Its replicas caught up in 4 s, and led their groups again 6 s later. The worst second's p99 was 1.2 s |
| One host is cut off from the others for 5 s, but not from its clients | No refusal: its clients moved. The longest round trip was 1.9 s |
| The same, after that power loss had left three quarters of the clients on one host | That host's tunnel was full: 1.5% of the run's requests were `overloaded`, within 4 s |
| 1% loss and 1% reordering | No refusal. A second's p99 was at most 344 ms, against about 30 |

### Faults with a machine for each node

An earlier build, with 24 gateways and 8 engines, at 500,000 orders/s.
`kestrel verify` found no violation and no wrong refusal in 64 million requests. Across
hosts it checks clients and the stream, but cannot read the engines' logs.

| Fault | Effect |
|---|---|
| Power loss of an engine leader, the sequencer leader or a gateway | No refusal. The longest round trip of the whole run was 250 ms |
| An engine leader partitioned; a gateway partitioned one way | The same |
| 1% each of loss, reordering and duplication on every link | p99 from about 33 to 50 ms |
| An engine leader's disk limited to 1 MiB/s and 20 operations a second, for 10 s | p99 at most 61 ms |
| An engine leader's machine destroyed and replaced | No refusal; the new one caught up under load |

| Power loss of a whole group | Result |
|---|---|
| `fsync`, MTU 1,500, 200,000 orders/s: an engine, then the sequencer, restarted after 1 s | Both resumed by themselves, and the history verified. The longest round trip was 1.5 s |
| `replicated`: the sequencer | It stayed `blocked`. At least 29,434 published events were lost. A new generation resumed trading |

At 1 million orders/s, adding a gateway, moving an engine's leader and restarting all 56 nodes in turn caused no
refusal and no violation.

### The `scale` profile

400,000 accounts, 100 gateways and 32 engines on one 32-core machine carried 50,000 orders/s for 5 s with no
violation or wrong refusal, at a round trip of 10 ms (p99 42 ms). Peak resident memory was 177 MiB for a gateway,
190 for an engine, 369 for a sequencer and 184 for an account service.

```sh
kestrel bench --profile scale --fanout partitioned --rate 50000 --duration 5
```

## Modelled

These follow from message sizes: 64 bytes a trade report, 56 a trade, 0.4 reports an order. **No run exceeded
6 million orders/s on separate machines.**

| | 3 million orders/s, 24 gateways | 30 million orders/s, 100 gateways |
|---|---|---|
| Sequencer leader's output, `unicast` | 2.1 GB/s | 79 GB/s |
| The same, `partitioned` or `multicast` | 144 MB/s | 1.4 GB/s |
| A gateway's stream input, `unicast` or `multicast` | 77 MB/s | 770 MB/s |
| The same, `partitioned`, mean | 3 MB/s | 8 MB/s |
| An account service's input | 77 MB/s | 770 MB/s |
| A sequencer replica's disk writes | 110 MB/s | 1.1 GB/s |
| Trade journal growth | 280 GB an hour | 2.8 TB an hour |
| Time that the sequencer's one thread has for each report | 830 ns | 83 ns |

`unicast` fills a 10 Gbit/s link at 1.8 million orders/s with 24 gateways. `partitioned` removes that limit and
each gateway's need to read every report. The single sequencer remains: 30 million orders/s needs 25 Gbit/s links,
and ordering, journaling and sending a report within 83 ns, which has not been shown. On the machines above
its leader's thread was 58% busy at 2.6 million reports/s.
