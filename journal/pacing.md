# Who answers, and how often each link sends

Figures are accept p50 / p99 in microseconds, from single runs of 3 to 5 s on a 32-vCPU virtual
machine that was often busy with other work. The same configuration varied by up to 2x between runs,
so only large differences mean anything. [The figures of 0.1.0](performance-0.1.0.md) have the repeated measurements.

## Problem

The first working system answered from the leader and sent on every link after every batch. It
saturated near 2.5M orders/s on `pinned` and at 1.4M to 2.4M on `fleet`, with latencies of seconds.

The first guess was that system calls alone were the cause. That was half wrong: pacing by itself
left the limit where it was (2.2M to 2.7M), because an engine took about 1 us a request in cache
misses (`memory-access.md`), the load generator 3.3 us (`load-thread-cost.md`), and journals faulted
in fresh pages (`storage-cost.md`).

## Options

| Change | Setting | Result | Kept |
|---|---|---|---|
| Leader answers, nothing paced | `pinned`, 2 engines, 1M/s | 659 / 8,294 | As `respond_from_backup = false` |
| Backup answers, nothing paced | The same | Saturated: the backup now sends an ack and every response for each entry | |
| That, with only acks paced (200 us) | The same | 208 / 1,254 | Yes |
| That, with only responses paced (200 us) | The same | 144 / 1,037 | Yes |
| That, with only client writes paced (400 us) | The same | 221 / 1,638 | Yes |
| Orders paced (300 us) | `fleet`, 3M/s | 454 / 2,586, against 301 / 1,843 with two more gateway CPUs instead | Off; for hosts bound by packet rate |
| Partitioned stream | `fleet`, 3M/s | 640 / 15,565 against 544 / 168,755: both saturated, no verdict | Only across hosts |
| Egress thread: 8 gateways and 4 egress CPUs (commit a5a0c39) | `pinned`, 2M/s, twice | 158 / 762 and 131 / 595, against 92 / 787 and 96 / 563 for 12 one-thread gateways. The egress runs had longer intervals by mistake, so the comparison is rough | No |
| Leader applies one entry a poll; or only when idle | `pinned`, 3M/s | 256 / 1,216; 262 / 5,581. Unchanged code gave 266 / 2,022 and 158 / 960 | No: within the noise |
| `pause` while spinning; one client write a poll | The same | 230 / 1,126; 202 / 973 | No: within the noise |
| Flush after every two client reads | The same | Saturated the leader with datagrams | No |

One multicast from a gateway to all engines was estimated to save 2.4 of the cores below. It was
[built later, and lost](ingress-priority.md). AF_XDP and AF_UNIX were not tried.

A paced response would carry a late commit time, so each datagram lists when its parts were applied.
Where that list overflows, the time errs late.

## What went wrong

- Gap reports and a peer's new leader arrived at the leader, but the backup was the one sending. The
  simulator found the second within 24 seeds, as an admin request with no reply. Both now pass
  through the log.
- Under 1% stream loss, the busiest gateway refused orders for 9 s. Each round read up to 1.5 MB
  from clients but only 64 datagrams, so its sockets overflowed and the repairs were lost too.
  Datagrams now drain before a client backlog. All three sequencer replicas also shared one
  saturated CPU; with two, the same fault left p99 at 922.
- A 4 MiB backlog limit let accepted orders wait 3 s in overload. A backlog that lasts 200 ms now
  rejects. At 100 ms, catching up after a leader pause caused 220,000 rejects.

## What remains

A profile of `fleet` at 3M orders/s, in cores:

| | Sending | Receiving | Outside system calls |
|---|---|---|---|
| Gateways, 10 CPUs | 3.8 | 2.5 | 3.2 |
| Leaders and responders, 8 CPUs | 2.4 | 1.0 | 3.9 |
| Second backups and sequencer, 3 CPUs | 0.2 | 0.3 | 1.8 |
| Load threads, 9 CPUs, no batch delay | 3.6 | 0.3 | 4.5 |

No kernel function exceeds 3%. The cost is spread over cold cache lines, at about 190 ns a miss on
this host. The floor probe has neither the 168 TCP connections, whose two ends cost about 30 us for
each exchange of a request batch and its acks, nor any state. With every core busy, a microburst of
three times the rate has to queue, and bursts hold 3% of the orders, so they set p99. Longer
intervals free cores but spend the 2 ms that a sustained round trip may take. Closing the gap needs
kernel bypass, clients on other machines, or faster memory.
